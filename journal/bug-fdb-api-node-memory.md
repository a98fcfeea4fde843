# On FoundationDB, an outage or a slow cluster exhausts an API node's memory (open)

**Found by** a model testing the store.

**State.** Open. No fix was attempted.

**Symptom.** With 4,000 connections that sent writes, an API node of 0.2.0 passed 2 GiB about 160 s into an outage. With batch reads on a slow cluster, it reached 2,590 to 2,881 MiB.

**Cause.** Nothing bounds the client library's requests, and admission counts no native memory. The library keeps a cancelled request until the cluster answers, and the bindings free futures and transactions only in finalizers. This is from reading the code, not from a profile.

**Possible fix.** Bound the outstanding native requests.

**Test.** None.
