# On FoundationDB, one fast clock or dead machines' samples stop all writes (open)

**Found by** a model testing the store.

**State.** Open. No fix was attempted.

**Symptom.** In 0.2.0, with two live API machines and one clock an hour ahead, the correct machine refused 20 of 20 writes. New machines that started 16 minutes after all API nodes had stopped refused every write for 10 s.

**Cause.** With two machines, a request's date is compared only with the later clock. A [sample](foundationdb-adapter.md#wall-time) is live for 10 s of store time, which stops while no API node runs, so the dead machines decide the median.

**Possible fix.** Count a sample as live only once it changes, and check again that no late request can outlive its token's record.

**Test.** None.
