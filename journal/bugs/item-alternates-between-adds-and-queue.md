# Hot items alternated between adds and a queue

No answer was wrong.

**Cause.** A queue ends soon after its calls could all be adds. If they then conflict again, several queues form, abort each other and merge. Two loads did that: [rare puts](../attribute-conflicts.md#puts-among-adds), and adds that write more fields of one item, between a call's read and its commit, than fit in the sequencer's 1 KiB, which is about 40 counters. Before conflicts by path, both stayed in one queue.

**Fix.** The queue sees all those calls, so it can tell whether they would conflict outside it.

- While all its items are exclusive, a put of one that has had only adds counts as the abort that it would have caused, and renews that state.
- A group counts the fields of an item that it and the groups in flight write, in a mask of 64 bits. From about 42, the item stays exclusive.

Calls a second in the [simulation](../attribute-conflicts.md#simulated-time) at 10 ms, in runs of 10 s. Plain adds reach 2,660. The last two columns come from a rewritten load, whose 200 counters are attributes, with a quarter of the actions on one account. Its rate was back within 1 s of the last such write in those six runs.

| Load | Before paths (`05845af9`) | With paths | Rewritten load, before its fix | Fixed (`1d44edad`) |
|---|---|---|---|---|
| Separate totals and 1% puts | 2,011; 2,205 | 1,414; 1,597; 1,673 | 1,946 | 2,198; 2,197; 2,300 |
| Adds on random counters of 200 | 2,155; 2,203 | 1,565; 1,506; 1,657 | 1,439 | 2,116; 2,134; 2,122 |

**What remains.** At 0.3% puts, half a second often passes with none, so the queue still dissolves and forms again: 1,931, 1,902 and 2,052, beside 1,760 before. One of those runs needed 1.5 s to recover. A longer hold would delay every return to adds.

**What failed.** Escalating after two conflicts, starting with 2 s, or pausing only after 4 s of adds: with puts, four such settings gave 1,250 to 2,119, and with the counters two gave 1,377 to 1,756.

**Tests.** `TestEscalationLastsWhileItPreventsConflicts` in `internal/table/hotkey`, and `TestItemWithHundredsOfBusyCountersStaysInItsQueue` in `internal/table`.
