# A transaction on wide items took gigabytes

**Found by** a model testing the store. [Reads](wide-item-read-memory.md) had been fixed for this.

**Symptom.** One client repeated a transaction that added to 100 items with 101,000 top-level attributes each. The API node reached 2,212 MiB, and the calls failed after 12 to 22 s on a loaded machine. With 1,000 clients on one item of 45,000 attributes and `ALL_NEW`, 5 calls succeeded in 15 s and 2,901 got `OutcomeUnknown`.

**Cause.** A write was charged for stored bytes, but held up to four arrays of 40 bytes for each attribute. Groups and queues were bounded by bytes too, and counted nothing for an update of the head, although each call copies the array.

**Fix.** An image keeps one array, so a write holds two. It pays for them after it has read the chunks, which give the count, and before it decodes them; so does a replay. Groups and queues are bounded by attributes, and [attempts with over 3 million](wide-transaction-starves.md) run one at a time. Decoding and deriving mutations stop at the deadline.

On the loaded machine, with two threads and a soft limit of 1,536 MiB (one run each):

| Load | Outcomes | Peak |
|---|---|---|
| The transaction | 10 of 10 succeeded, in at most 2.8 s | 1,511 MiB |
| Two clients, 80 items each | 16 of 16 succeeded | 1,421 MiB |
| 100 items of 136,000 attributes | 4 of 5 succeeded, and one reached its 5 s deadline | 1,739 MiB |
| The hot item with `ALL_NEW` | 3,133 succeeded, 1,318 were throttled, 4 timed out and 13 were unknown | 1,420 MiB |

**Tests.** `wide_item_test.go` in `internal/table`.

**Cost.** A write to an item with over about [2,300](counter-items-are-paced.md) top-level attributes is a bulk call. A queue of more than about 530 calls on one item of 45,000 attributes is throttled, also without `ReturnValues`: 71 of 4,891 calls in the load above.

**Not bounded.** A group's result holds its array while it waits for the memory of its JSON, for about 2 s at most. Only the rate of the groups limits those.
