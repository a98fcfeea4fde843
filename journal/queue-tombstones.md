# Scans over the deleted head of a queue

## Problem

Every payment enters the `status=PENDING` index and leaves it seconds later. "The oldest 25" starts in the deleted part, and an LSM iterator steps over every tombstone there. Snapshots pin the last 5 s of them, and flushed tombstones stay until they reach the bottom level.

`BenchmarkQueueHead` reads the head after 10 s of store time at 50,000 inserts and clears a second. Three runs each, on a shared and overloaded 32-core EPYC machine:

| | Time per scan |
|---|---|
| Plain iterator | 43, 63, 53 ms |
| With known empty spans | 43, 40, 36 µs |

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Compact the head | Cannot drop what snapshots pin, and most tombstones are in the memtable. |
| `SingleDelete` | Undefined if a key was set twice, which the store cannot know. Snapshots still pin the pair. |
| Write a range tombstone over the dead run | Each one makes readers refragment the memtable's range tombstones, and points in the same memtable are still stepped over. |
| The table layer remembers the head | A late commit can land before the remembered head, and each API node would learn separately. |
| Each scan records where it found its first row | Needs validation against later writes, and a rare query still pays for its whole interval. |
| **The applier maintains a set of empty spans** | Chosen. |

## How it works

A scan that steps over many dead entries asks for a background search, which finds the runs between live rows. The applier adds them to an immutable set, less any key set since the search's snapshot. Each snapshot carries the set of its time, so readers need no lock and no version check. A set inside a span cuts it. One clear in 61 extends the span below it, so the span follows the head even if nobody reads it. A stuck payment at the head just gives two spans.

Splitting a span at every set would fragment it without bound when an emptied queue refills. After eight splits per search, a set truncates the span instead.

The set is in memory only. The first scan after a restart or a move still steps over the older tombstones. Clears [also start a search](saturation-on-four-cores.md#diverted-scans-met-every-tombstone), so a replica that is never scanned knows the head too.
