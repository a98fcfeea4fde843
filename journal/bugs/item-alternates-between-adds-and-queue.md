# Hot items alternate between adds and a queue

**Open.** No answer is wrong. It has no test, since the rate varies from run to run.

**Cause.** A queue ends soon after its calls could all be adds. If they then conflict again, several queues form, abort each other and merge. Two loads do that: [rare puts](../attribute-conflicts.md#puts-among-adds), and adds that write more fields of one item, between a call's read and its commit, than fit in the sequencer's 1 KiB, which is about 40 counters. Before conflicts by path, both stayed in one queue.

Calls a second in the [simulation](../attribute-conflicts.md#simulated-time) at 10 ms, in runs of 10 s. Plain adds reach 2,670.

| Load | Before paths (`05845af9`) | With paths |
|---|---|---|
| Separate totals and 1% puts | 2,011; 2,205 | 1,414; 1,597; 1,673 |
| Adds on random entries of a map of 200 | 2,155; 2,203 | 1,565; 1,506; 1,657 |

**What failed.** Escalating after two conflicts, starting with 2 s, or pausing only after 4 s of adds: with puts, four such settings gave 1,250 to 2,119, and with the map two gave 1,377 to 1,756.
