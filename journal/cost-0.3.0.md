# The cost of 0.3.0

## Problem

The [event loops](event-loop.md) were meant to halve the CPU of a payment without raising p99. These runs compare the result with 0.2.0 (1574be4).

| Target | Result | |
|---|---|---|
| Twice the payments per CPU-second at 60,000 calls a second | 1,002 against 645 by the medians: 1.55 times | Missed |
| p99 no worse | Reads 7.8 to 10.8 ms against 5.6 to 6.1 on a quiet host; writes 17 to 22 against 15 to 16 | Missed |
| HTTPS costs at most 10% more | 3% by the medians, 9% by the means; 14, 11 and 1% in the three rounds | Met, within the noise |
| 7,100 payments a second inside the gates on 8 cores | 2,684 and 4,419, and no step on a busy host | Missed |
| At 3,000 calls a second, no more CPU than PostgreSQL | 1.77 cores against 1.41 | Missed |
| Idle, under 0.1 core | 0.14 | Missed |
| No case of `breadth` over 10% slower | 18 repeated cases are, and 7 that run once, of 75 | Missed |
| A PartiQL payment costs at most 1.25 times | 1.10 times | Met |

`baseline` did 387 to 415 payments per CPU-second in [earlier runs](one-machine-speed.md#total), so the total is about 2.5 times that. It was not run again, and those runs were longer.

## After the changes to loops, pacing and metadata reads

The server code of 259abfa ran alternately with 0.2.0, three times. The sections below this one are of earlier commits. `breadth` ran on 12 other cores and the same disk during the 8-core steps, which may explain 0.2.0's worse p99 here.

| | 0.2.0 | 259abfa |
|---|---|---|
| Payments per CPU-second at 60,000 calls a second; 8 s after 8 s of warm-up | 616, 631, 642 | 856, 873, 1,024 |
| Write p99 | 16, 16, 15 | 19, 19, 15 |
| Read p99 | 6.4, 6.3, 6.0 | 7.9, 7.8, 6.8 |
| Read p99 on 8 cores at 5,400 payments a second | 32, 11, 8.7 | 9.0, 10.8, 11.8 |
| At 7,050 | 36, 47, 84 | 13, 15, 13 |

Of the `breadth` cases that had been slower, the metadata calls are at 0.99 to 1.34 times 0.2.0's rate, calls with 10 large items at 0.90 to 0.95, 1 MiB pages of small items at 0.76 to 0.88, BatchGetItem of 100 at 0.68 and TransactGetItems of 100 at 0.58. The other cases were not run again.

## Method

Each section had a new virtual machine with 32 AMD EPYC cores, with 28 to 40 GiB of memory touched beforehand. The builds ran alternately, three times each, with the newer build's generator and verified signatures. [The docs](../docs/performance.md#one-machine) have the commands. No run had a violation. Latency is p50 / p99 in ms. Steal time is summed over all cores and all of a build's runs in one round.

## 60,000 calls a second

| Build | Round | Steal (s) | Case | Payments per CPU-second | API cores | All cores | Write | Read |
|---|---|---|---|---|---|---|---|---|
| 0.2.0 | 1 | 140 | HTTP | 621 | 6.70 | 13.09 | 14.6 / 32.3 | 4.4 / 12.0 |
| | | | HTTPS | 608 | 7.01 | 13.34 | 11.8 / 29.2 | 3.6 / 11.0 |
| | 2 | 9 | HTTP | 645 | 6.51 | 12.58 | 10.2 / 15.9 | 3.0 / 6.1 |
| | | | HTTPS | 663 | 6.42 | 12.26 | 9.5 / 15.6 | 2.9 / 6.0 |
| | 3 | 2 | HTTP | 693 | 6.05 | 11.71 | 9.5 / 14.6 | 2.9 / 5.6 |
| | | | HTTPS | 647 | 6.57 | 12.54 | 9.5 / 15.9 | 2.9 / 6.1 |
| 1f1ac9c | 1 | 2 | HTTP | 1,002 | 3.96 | 8.08 | 10.2 / 21.5 | 3.4 / 10.8 |
| | | | HTTPS | 880 | 4.55 | 9.23 | 12.3 / 24.1 | 4.2 / 12.5 |
| | | | Backup | 903 | 4.65 | 8.97 | 10.5 / 25.1 | 3.5 / 12.3 |
| | 2 | 1 | HTTP | 1,081 | 3.74 | 7.48 | 9.2 / 16.9 | 3.1 / 7.8 |
| | | | HTTPS | 972 | 4.07 | 8.35 | 10.8 / 19.5 | 3.5 / 9.7 |
| | | | Backup | 935 | 4.46 | 8.68 | 10.8 / 27.6 | 3.6 / 13.6 |
| | 3 | 1 | HTTP | 985 | 3.95 | 8.22 | 10.5 / 21.5 | 3.3 / 10.5 |
| | | | HTTPS | 971 | 4.02 | 8.33 | 10.2 / 19.5 | 3.3 / 9.2 |
| | | | Backup | 969 | 4.35 | 8.39 | 9.7 / 27.6 | 3.2 / 11.0 |

## Eight cores

A cell has payments a second, server cores, and the p99 of writes and of reads. Bold cells are inside the gates.

| cbfc0a6, calls/s offered | Round 1 (steal 0 s) | Round 2 (211 s) | Round 3 (0 s) |
|---|---|---|---|
| Idle cores | 0.138 | 0.188 | 0.136 |
| 3,000 | **409; 1.77; 12; 4.4** | 416; 2.31; 51; 16 | **407; 1.72; 10; 4.4** |
| 15,000 | **2,042; 3.09; 16; 6.0** | 2,038; 3.64; 38; 20 | **2,022; 3.04; 14; 5.9** |
| 20,000 | **2,684; 2.71; 17; 7.4** | 2,698; 3.68; 41; 23 | **2,745; 2.81; 16; 8.7** |
| 26,000 | 3,522; 3.13; 31; 23 | 3,518; 3.89; 40; 21 | **3,527; 3.17; 17; 9.5** |
| 33,000 | 4,478; 3.86; 19; 10.5 | 4,469; 4.85; 78; 55 | **4,419; 3.82; 18; 9.2** |
| 40,000 | 5,378; 4.54; 29; 17 | 5,328; 5.39; 164; 129 | 5,397; 4.45; 32; 19 |
| 46,000 | 6,228; 4.86; 38; 25 | 5,972; 5.74; 287; 238 | 6,234; 4.79; 39; 25 |
| 53,000 | 7,084; 6.30; 66; 41 | 6,056; 6.49; 1,147; 1,114 | 7,232; 6.21; 53; 34 |
| 100,000 | 9,551; 7.26; 2,097; 2,097 | 6,737; 6.33; 2,228; 2,163 | 9,667; 7.23; 2,097; 2,097 |

| 0.2.0 | Round 1 (steal 1 s) | Round 2 (10 s) | Round 3 (70 s) |
|---|---|---|---|
| Idle cores | 0.184 | 0.172 | 0.212 |
| 3,000 | **399; 3.55; 15; 6.0** | **396; 3.43; 14; 5.6** | **400; 3.11; 22; 7.8** |
| 15,000 | 1,994; 4.58; 49; 9.5 | 2,019; 5.04; 45; 9.7 | 2,017; 4.50; 33; 16 |
| 20,000 | **2,717; 4.40; 18; 7.8** | **2,698; 4.32; 23; 9.2** | 2,723; 4.94; 54; 25 |
| 26,000 | **3,535; 4.92; 17; 7.3** | **3,550; 4.97; 17; 7.8** | 3,522; 5.08; 49; 24 |
| 33,000 | 4,494; 5.57; 26; 12 | **4,481; 5.18; 19; 8.7** | 4,447; 5.30; 25; 13 |
| 40,000 | 5,442; 6.14; 42; 30 | 5,379; 5.70; 23; 11 | 5,421; 5.72; 53; 35 |
| 46,000 | 6,248; 6.52; 76; 50 | 6,270; 6.18; 47; 31 | 6,266; 5.88; 50; 34 |
| 53,000 | 7,005; 6.51; 143; 94 | 7,076; 6.48; 86; 51 | 7,157; 6.13; 78; 52 |
| 100,000 | 7,278; 6.50; 2,228; 2,163 | 8,078; 6.32; 2,163; 2,163 | 6,997; 6.54; 2,228; 2,163 |

| PostgreSQL 18.6 (its steal time is part of 0.2.0's) | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| 3,000 | **417; 1.41; 4.4; 1.7** | **413; 1.41; 4.7; 1.8** | **410; 1.54; 4.9; 1.8** |
| 20,000 | **2,734; 5.61; 20; 2.6** | **2,652; 5.45; 19; 2.4** | **2,685; 5.52; 22; 2.4** |
| 26,000 | 2,996; 6.24; 1,311; 2.2 | 3,227; 6.25; 868; 1.9 | 2,831; 6.22; 1,475; 2.2 |
| Closed loop | 3,206; 6.16; 143; 1.8 | 2,410; 6.21; 197; 2.2 | 3,071; 5.95; 172; 1.6 |
| Closed loop, 16 rows for each of the 16 hottest balances (not committed) | **3,998; 6.62; 16; 2.4** | 2,855; 6.07; 25.3; 3.6 | **3,997; 6.38; 17; 2.3** |

On a quiet host, Lamina's p99 now leaves the gates with 3 to 4.5 of the 8 cores busy. These runs did not look for the cause.

## PartiQL

Pay calls alone, about 8,100 a second for 6 s after 5 s of warm-up, with 200,000 accounts on 3 API and 6 store nodes. The CPU includes the stream consumers' calls, which are the same for both.

| Payments per CPU-second | TransactWriteItems | ExecuteTransaction |
|---|---|---|
| 659d386 | 1,785, 1,847, 1,803 | 1,672, 1,634, 1,643 |
| 0.2.0 | 923, 927, 941 | 792, 817, 849 |

On the API nodes alone, PartiQL costs 1.15 to 1.18 times as much, and 1.3 times in 0.2.0.

## Breadth

The same cluster size, with `--items 20000 --duration 500ms` and 8 clients. Steal time was under 3 s in each round. Cases this short inherit the bulk pacing of the case before them, because a node's report of small calls lasts 2.5 s. That probably explains the slowest bulk cases, but no longer run has confirmed it. It does not explain the metadata calls. Table operations and whole-stream reads run once, and are noisy.

| Case, calls a second | 0.2.0 | 659d386 | Ratio of medians |
|---|---|---|---|
| 300 B: CreateTable | 47.02, 41.99, 24.91 | 29.7, 20.26, 43.06 | 0.71 |
| 300 B: BatchWriteItem of 25 | 1595, 1627, 1645 | 1548, 1638, 1708 | 1.01 |
| 300 B: GetRecords, whole stream | 10.32, 11.56, 14.16 | 12.55, 12.62, 12.23 | 1.09 |
| 300 B: PutItem | 1960, 2114, 2273 | 2550, 2518, 2431 | 1.19 |
| 300 B: UpdateItem | 2014, 2150, 2361 | 2603, 2405, 2089 | 1.12 |
| 300 B: TransactWriteItems of 3 × Put | 1887, 1958, 2175 | 2386, 2254, 2006 | 1.15 |
| 300 B: TransactWriteItems of 3 × Update | 1939, 1983, 2132 | 2253, 2409, 2481 | 1.21 |
| 300 B: TransactWriteItems of 100 × Put | 127, 14.83, 34.21 | 140, 159, 139 | 4.09 |
| 300 B: TransactWriteItems of 100 × Update | 607, 118, 153 | 123, 146, 151 | 0.95 |
| 300 B: GetItem | 11997, 11992, 13230 | 13893, 14148, 15281 | 1.18 |
| 300 B: GetItem of one attribute | 12627, 12738, 12926 | 15265, 15079, 15500 | 1.20 |
| 300 B: BatchGetItem of 3 | 11568, 11379, 12154 | 12928, 13247, 13521 | 1.15 |
| 300 B: TransactGetItems of 3 | 11605, 11413, 11981 | 13530, 14114, 14512 | 1.22 |
| 300 B: BatchGetItem of 100 | 1426, 944, 923 | 496, 525, 520 | 0.55 |
| 300 B: TransactGetItems of 100 | 3745, 2817, 2888 | 509, 536, 527 | 0.18 |
| 300 B: Query with limit 10 | 11432, 11311, 11829 | 13656, 12602, 14171 | 1.19 |
| 300 B: Scan with limit 10 | 8167, 8550, 8991 | 11479, 10360, 11461 | 1.34 |
| 300 B: Query of a 1 MiB page | 244, 257, 101 | 30.43, 38.01, 30.77 | 0.13 |
| 300 B: Scan of a 1 MiB page | 503, 520, 446 | 270, 241, 209 | 0.48 |
| 300 B: Query of a 1 MiB page, counted | 723, 802, 830 | 629, 637, 723 | 0.79 |
| 300 B: Scan of a 1 MiB page, counted | 741, 749, 760 | 575, 611, 653 | 0.82 |
| 300 B: Query of a 1 MiB page, filtered out | 764, 791, 841 | 619, 650, 716 | 0.82 |
| 300 B: Scan of a 1 MiB page, filtered out | 732, 687, 745 | 519, 583, 610 | 0.80 |
| 300 B: UpdateTable, GSI backfill | 0.68, 1.36, 1.89 | 1.88, 1.72, 1.58 | 1.26 |
| DescribeTable | 6009, 6427, 6934 | 5009, 5060, 5114 | 0.79 |
| DescribeTimeToLive | 8979, 8669, 9083 | 6813, 6595, 6676 | 0.74 |
| DescribeContinuousBackups | 6743, 7000, 7133 | 5312, 5355, 5573 | 0.77 |
| ListStreams | 8159, 8357, 8562 | 5781, 5545, 5739 | 0.69 |
| ListTables | 8705, 8706, 8921 | 5989, 5753, 5699 | 0.66 |
| DescribeLimits | 32562, 32308, 32918 | 38486, 36531, 37423 | 1.15 |
| DescribeEndpoints | 29354, 32433, 33573 | 38873, 37614, 37910 | 1.17 |
| DescribeStream | 5693, 5875, 5956 | 4161, 4046, 4194 | 0.71 |
| GetShardIterator | 6115, 6225, 6455 | 5245, 5169, 5159 | 0.83 |
| GetRecords, empty page | 7680, 7945, 7633 | 8142, 7657, 7922 | 1.03 |
| TagResource | 264, 297, 258 | 305, 286, 279 | 1.08 |
| ListTagsOfResource | 6371, 6491, 6395 | 5124, 5069, 5117 | 0.80 |
| UntagResource | 257, 265, 246 | 298, 293, 299 | 1.16 |
| 300 B: DeleteItem | 2037, 2126, 1967 | 2539, 2591, 2689 | 1.27 |
| 300 B: UpdateTimeToLive, all items expire | 0.59, 0.65, 0.53 | 0.65, 0.7, 0.6 | 1.10 |
| 300 B: DeleteTable | 71.25, 46.45, 91.83 | 39.74, 36.26, 75.88 | 0.56 |
| 350 kB: CreateTable | 49.63, 66.68, 51.72 | 66.54, 43.15, 56.43 | 1.09 |
| 350 kB: BatchWriteItem of 10 | 14.97, 17.42, 24.89 | 22.78, 70.44, 20.03 | 1.31 |
| 350 kB: GetRecords, whole stream | 10.97, 13.4, 15.87 | 13.25, 11.92, 11.49 | 0.89 |
| 350 kB: PutItem | 94.44, 279, 324 | 630, 74.07, 652 | 2.26 |
| 350 kB: UpdateItem | 1923, 1990, 2077 | 2595, 2508, 2593 | 1.30 |
| 350 kB: TransactWriteItems of 10 × Put | 45.14, 53.23, 44.5 | 7.1, 6.87, 7.14 | 0.16 |
| 350 kB: TransactWriteItems of 10 × Update | 246, 197, 303 | 233, 209, 235 | 0.95 |
| 350 kB: GetItem | 71.64, 33.73, 48.49 | 51.94, 51.92, 51.98 | 1.07 |
| 350 kB: GetItem of one attribute | 11315, 12080, 12641 | 13648, 13999, 13594 | 1.13 |
| 350 kB: BatchGetItem of 10 | 15.15, 15.8, 14.69 | 6.77, 7.27, 6.72 | 0.45 |
| 350 kB: TransactGetItems of 10 | 26.39, 24.71, 21.27 | 321, 287, 321 | 12.99 |
| 350 kB: Query with limit 10 | 135, 137, 126 | 1312, 1378, 1231 | 9.72 |
| 350 kB: Scan with limit 10 | 224, 216, 204 | 1216, 1350, 1292 | 5.98 |
| 350 kB: Query of a 1 MiB page | 331, 319, 304 | 1232, 1345, 1250 | 3.92 |
| 350 kB: Scan of a 1 MiB page | 485, 470, 452 | 996, 1367, 1200 | 2.55 |
| 350 kB: Query of a 1 MiB page, counted | 10044, 11313, 11448 | 11080, 14099, 12943 | 1.14 |
| 350 kB: Scan of a 1 MiB page, counted | 6906, 7318, 7647 | 8841, 9885, 8947 | 1.22 |
| 350 kB: Query of a 1 MiB page, filtered out | 10221, 11556, 11384 | 11909, 13832, 13453 | 1.18 |
| 350 kB: Scan of a 1 MiB page, filtered out | 6596, 7499, 7389 | 7972, 9820, 8844 | 1.20 |
| 350 kB: UpdateTable, GSI backfill | 6.05, 6.11, 3.14 | 3.09, 2.7, 8.88 | 0.51 |
| 350 kB: DeleteItem | 637, 660, 680 | 681, 804, 677 | 1.03 |
| 350 kB: UpdateTimeToLive, all items expire | 1.11, 1.72, 0.62 | 1.35, 1.01, 1.2 | 1.08 |
| 350 kB: DeleteTable | 103, 117, 118 | 104, 116, 99.33 | 0.89 |
| hot item: CreateTable | 13.53, 16.26, 18.44 | 17.86, 22.57, 20.48 | 1.26 |
| hot item: add | 1975, 2049, 2024 | 2513, 2854, 2700 | 1.33 |
| hot item: add, projected | 2005, 2193, 2089 | 2548, 2697, 2605 | 1.25 |
| hot item: add, ReturnValues | 1936, 2096, 2039 | 2496, 2663, 2518 | 1.23 |
| hot item: add, ReturnConsumedCapacity | 2004, 2074, 2033 | 2572, 2753, 2521 | 1.27 |
| hot item: add, new attribute | 2012, 2110, 2073 | 2551, 2779, 2523 | 1.23 |
| hot item: other update | 1677, 1874, 1789 | 1808, 1978, 1766 | 1.01 |
| hot item: adds to 2 of 5 items | 1950, 2170, 1990 | 2381, 2591, 2553 | 1.28 |
| hot item: other updates of 2 of 5 items | 1584, 1517, 1515 | 1580, 1552, 1673 | 1.04 |
| hot item: GetRecords, one shard | 16.47, 17.29, 22.89 | 15.74, 14.22, 12.53 | 0.82 |
| hot item: check of the balances | 649, 719, 860 | 589, 978, 749 | 1.04 |
| hot item: DeleteTable | 105, 119, 117 | 103, 105, 112 | 0.90 |

### Later changes

[Pacing now ends with the small calls](admission-control.md#the-end-of-pacing). Metadata reads stay on the event loop, overlap their first read with the read version, and scan short lists over the ordinary connections. These were measured only together: one run of each build, not alternating, with 3 API and 3 store nodes on four cores of a busy machine. Cases that the changes should not affect varied up to threefold, so only the bulk gains are clearly above the noise.

| Calls a second | 0.2.0 | Before | After |
|---|---|---|---|
| 300 B: BatchGetItem of 100 | 394 | 527 | 2,179 |
| 300 B: TransactGetItems of 100 | 2,490 | 527 | 2,450 |
| 300 B: Query of a 1 MiB page | 241 | 33 | 252 |
| 300 B: Scan of a 1 MiB page | 308 | 159 | 262 |
| 350 kB: TransactWriteItems of 10 × Put | 30 | 4 | 18 |
| 350 kB: BatchGetItem of 10 | 9 | 7 | 145 |
| DescribeTable | 6,544 | 5,263 | 12,661 |
| ListTables | 8,979 | 5,052 | 8,504 |
| DescribeStream | 7,257 | 4,024 | 4,786 |
| GetShardIterator | 9,197 | 5,426 | 7,645 |
| GetRecords, empty page | 10,982 | 6,809 | 4,591 |
| TagResource | 525 | 291 | 197 |

### Longer cases

With 1.5 s for each case, d956f1c and 0.2.0 ran alternately, three times. These repeated cases were more than 5% slower. Of those that run once, so were two creations of a table, an expiry of 50 items and a check of five balances, each inside the spread of its runs.

| Case, calls a second | 0.2.0 | d956f1c | Ratio of medians |
|---|---|---|---|
| 300 B: BatchGetItem of 3 | 12802, 12081, 10005 | 11452, 11285, 9992 | 0.93 |
| 300 B: TransactGetItems of 100 | 3953, 4166, 3781 | 3330, 3344, 3456 | 0.85 |
| 300 B: Scan of a 1 MiB page | 598, 592, 618 | 531, 523, 513 | 0.88 |
| 300 B: Query of a 1 MiB page, counted | 901, 876, 912 | 765, 779, 768 | 0.85 |
| 300 B: Scan of a 1 MiB page, counted | 475, 830, 822 | 692, 686, 670 | 0.83 |
| 300 B: Query of a 1 MiB page, filtered out | 878, 594, 869 | 746, 769, 715 | 0.86 |
| 300 B: Scan of a 1 MiB page, filtered out | 832, 814, 822 | 698, 716, 620 | 0.85 |
| GetRecords, empty page | 8003, 7712, 7867 | 7308, 7059, 6991 | 0.90 |

When only the gets of 100 items and four of the pages ran, on 5c3e3a5, the ratios were 0.88 to 1.00, at 0.63 to 0.80 times the server CPU for a call. None of these changed the rates beyond the noise of three runs:

- Sending 64 or more reads without waiting for the tick; no tick at all; no deferral of requests.
- Executing messages of 24 or more reads on a storage node's workers.
- Decoding counted and filtered pages into an arena, which was therefore removed.
