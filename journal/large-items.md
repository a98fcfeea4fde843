# Large items

## Problem
An item, five ALL projections and two stream images are eight copies. The store allows 100 kB in a value and 10 MB in a transaction, while the API allows 400 kB items and a transaction of 100 small updates to them.

## Result
Bytes of keys and values in the commit, with five ALL projections and both images. The naive column is the same code with the chunk thresholds raised out of reach. `go test -v -run Large ./internal/table` prints the other.

| Write | Whole copies | Chunks |
|---|---|---|
| Put of a new 10 kB item | 70,349 | 10,279 |
| Put of a 50 kB item | 350,356 if new; refused over an old one (a stream record of 100,072 bytes) | 50,469 |
| Put of a 409 kB item | refused | 410,735 |
| Transaction of ten such puts | not run | 4,100,802 |
| 100 updates of a small attribute of such items | not run | 86,764 |
| 100 appends to a 409 kB list | not run | 1,734,122 |
| 100 edits in the middle of such a list | not run | 3,370,785 |
| 100 deletes | not run | 63,522 |

## Finding the chunks that changed
| Option | Verdict |
|---|---|
| Fixed offsets | One inserted byte rewrites every later chunk, so 100 small edits could write 40 MB. |
| Chunks per attribute | Fails in the same way for one large map or list. |
| Content-defined boundaries | Hashes every byte of every write, and finds no boundary in repetitive data. |
| Search the new bytes for each old chunk | Chosen. The write has read the old chunks anyway. |

Each old chunk is tried at the offset that the earlier matches imply, at its offset from the end, and within 2 KiB of the former. Chunks under a quarter of the full size are rewritten when the length changes; otherwise each append would add a tiny chunk.

Chunks are 16 KiB because a nested edit rewrites at least two (its own and the one with the length prefix), and 100 such edits must fit in 10 MB. Up to 1 KiB of small attributes stay in the head, so a status change touches no chunk. At first such an update still encoded and compared the bulk: 63 µs and 404 kB allocated, against 0.3 µs once the attributes are compared first.

## Costs
- An item over 8 KiB takes a second read, and so does an index entry whose projection exceeds 2 KiB.
- An update at first read all of an item's chunks, even if its expression named only attributes in the head. [operation-breadth.md](operation-breadth.md) has the fix.
- Dropped chunks stay until the stream's retention has passed.
