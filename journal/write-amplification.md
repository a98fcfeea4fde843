# Disk writes of a large node

## Problem

A scale model said that a 300 GB node writes 22 kB per payment, 12 times what it flushes. The goal was 7 kB.

## Method

`BenchmarkScaleModel` runs the real write buffer and engine on rows shaped like those of `peak`, with every size divided by 128 or 256. Compactions finish before each flush. The two scales agreed to within 1%. Each figure is one run, and successive eighths of a run vary by about 5%.

```sh
go test ./internal/store/storage -run '^$' -bench ScaleModel -benchtime 1x -v -model.payments 320000000
```

## Each change

kB written per payment and replica, between 210 and 280 million payments unless stated. The rows marked * are from the model's prototype, which omits tokens and stream files; add about 0.4 kB to compare them.

| Change, on top of the row above | kB |
|---|---|
| 0.1.0 | 22.3 |
| [Stream records in their own files](stream-files.md) * | 16.7 |
| A flush every 20 s instead of 10 * | 9.3 |
| Level ratio 5 instead of 10, a 1 GiB base level and 16 MiB files below level 0 * | 7.5 |
| The same with tokens and stream files | 7.9 |
| No compactions for dense tombstones | 7.3 |
| A flush every 30 s, and a 1.5 GiB base level | 6.5 |
| **The same between 240 and 320 million payments, ending at 298 GB** | **6.8** |
| The last row with a flush every 10 s | 9.7 |

Pebble rewrote files for being dense in tombstones, which every settled payment leaves in the status index. Scans already [seek past those](queue-tombstones.md).

## What did not help

| Tried | kB, against the same without it |
|---|---|
| Flushed tables of 32 MiB instead of 8 * | 11.4 against 7.0. Each then overlaps too much of the base level |
| Flushed tables of 4 MiB | 6.4 against 6.6, at 139 million payments |
| Ending flushed tables at each table's or index's prefix | 7.0 against 6.9, at 174 million |
| Ending the tables of all levels there | 7.1 against 7.1, at 209 million |
| No compactions of several levels at once | 7.2 against 6.9, at 174 million |
| Level ratio 8 and a 3 GiB base level * | 7.8 against 7.0 |
| A flush every 40 s * | 6.4 against 7.0 at 30 s. It lengthens every restart |

The first row was the surprise, and is why flushed tables now shrink with the write buffer. The cuts at prefixes were expected to imitate a database per table, and did not. The remaining cost is flat in the level ratio: four levels each write about 1.3 kB.

## What a larger flush costs

- **Restarts.** A crashed node replays up to 30 s. A clean stop flushes first, at about 23 µs per payment, or nearly 4 s for a full buffer. That flush therefore runs on two cores, one for the streams. Doing so always would take half of a small machine for 2 s in every 30.
- **Memory.** Snapshots keep 5 s of buffers, whatever their size. A bulk load of 100 MB/s got all three nodes killed at a 1 GiB limit within seconds. Stalling the applier cannot help, since snapshots expire by version. So the oldest now end early, and the same load peaks at 820 MiB.
- **Small clusters** gain nothing, so they still flush every 10 s.
