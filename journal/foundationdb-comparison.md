# The built-in store against FoundationDB

A store of our own had to give twice the payments per core of the same layer on FoundationDB. At
saturation it gives 2.9 to 3.4 times as many for `peak` and `uniform`. The target asked for that inside
the gates and with a disk per node, and neither was shown: there was one disk, and FoundationDB held the
gates at no rate tried. The [manual](../docs/operate/foundationdb.md#comparison) has the summary.

## Configuring FoundationDB

These are single runs at a load average of 35 to 123, with up to 12 of the 18 cores taken by other work.
Only large differences mean anything.

| Trial | Result |
|---|---|
| Load a new cluster at once | Three of six storage processes did all the work: at most 11,600 calls/s. Data distribution starts about 30 s after the cluster. |
| Wait for data distribution first (chosen) | All six worked: 14,600 calls/s, with the small shards below. |
| `min_shard_bytes` of 500 kB | 72 shards instead of 4, but up to 83 queued moves during the run. The final runs set no knob. |
| Redwood (chosen) or `ssd` | 11,600 and 11,300 calls/s; 151 and 140 payments per CPU-second. |
| Nine storage and six API processes, with no wait | 11,200 calls/s, still on three storage processes. Not repeated with the wait: six and four already use 14 of the 18 cores. |
| `GOMAXPROCS=1` for API processes instead of 2, with small shards | 9,300 instead of 11,300 calls/s, at 149 instead of 140 payments per CPU-second. |
| One commit proxy (chosen) | No stateless process exceeded 0.6 cores at 10,000 calls/s. |

Wrong guess: that the scans for the oldest pending payments saturated the storage processes. Their
counters showed under 1,000 engine scans a second beside 10,000 mutations.

## The adapter

An API process spends 36% of its CPU in the client library's network thread, and 14% in the adapter's
calls into the bindings. The one waste found was memory: the bindings free a transaction only in a
finalizer, and an API node collects garbage rarely. The adapter now resets and reuses transactions. With
two old and two new processes serving one run, resident memory was 1,035–1,050 MiB against 445–447 MiB.
CPU per call did not change.

## Runs

Commit d81f772, before `lamina cluster` pinned each node to its own cores. Each cell is payments a second /
payments per server CPU-second / write p99 / read p99, in ms. ✓ marks a step inside the gates. Rows are in
time order, and each built-in row ran just before the same FoundationDB row, beside that idle cluster.

Built-in store:

| Workload | Load average | 2,000 calls/s | 8,000 calls/s | 24,000 calls/s | 40,000 calls/s | 56,000 calls/s |
|---|---|---|---|---|---|---|
| `peak` | 48 | 263 / 30 / 17 / 10 | 1058 / 99 / 26 / 14 | 3201 / 315 / 48 / 27 | 4899 / 454 / 639 / 606 | 5447 / 484 / 2163 / 2158 |
| `uniform` | 64 | 282 / 32 / 21 / 10 ✓ | 1069 / 108 / 30 / 12 | 3195 / 319 / 94 / 52 | 5081 / 478 / 557 / 516 | 5600 / 502 / 2097 / 2032 |
| `hot-account` | 66 | 269 / 31 / 25 / 11 | 1071 / 106 / 27 / 14 | 3246 / 321 / 55 / 36 | 4889 / 452 / 754 / 721 | 5828 / 511 / 1999 / 1966 |
| `peak`, tmpfs | 31 | 268 / 38 / 10 / 7 ✓ | 1054 / 106 / 17 / 12 | 3289 / 323 / 32 / 20 | 5209 / 463 / 246 / 201 | 5963 / 496 / 1475 / 1442 |
| `uniform`, tmpfs | 21 | 264 / 33 / 13 / 8 ✓ | 1066 / 102 / 18 / 13 | 3254 / 318 / 26 / 17 | 5335 / 474 / 80 / 62 | 6365 / 538 / 1032 / 999 |
| `hot-account`, tmpfs | 18 | 259 / 34 / 12 / 7 ✓ | 1060 / 104 / 17 / 13 | 3218 / 308 / 32 / 22 | 5392 / 471 / 78 / 55 | 6026 / 504 / 1278 / 1245 |
| `peak` | 20 | 258 / 29 / 19 / 10 | 1094 / 102 / 28 / 16 | 3237 / 300 / 66 / 44 | 5326 / 471 / 254 / 209 | 5680 / 473 / 1737 / 1704 |
| `uniform` | 20 | 276 / 30 / 18 / 10 ✓ | 1059 / 98 / 27 / 15 | 3213 / 296 / 56 / 38 | 5043 / 451 / 442 / 377 | 5714 / 485 / 1868 / 1835 |
| `hot-account` | 19 | 266 / 31 / 20 / 10 | 1070 / 99 / 26 / 15 | 3270 / 300 / 279 / 279 | 5247 / 457 / 311 / 262 | 5964 / 489 / 1475 / 1442 |
| `peak` | 19 | 282 / 31 / 17 / 8 ✓ | 1095 / 101 / 27 / 14 | 3251 / 301 / 60 / 42 | 5166 / 457 / 246 / 188 | 5916 / 502 / 1606 / 1573 |
| `uniform` | 21 | 270 / 30 / 17 / 9 ✓ | 1101 / 102 / 25 / 14 | 3216 / 304 / 38 / 24 | 5298 / 470 / 328 / 287 | 5817 / 489 / 1540 / 1507 |
| `hot-account` | 20 | 274 / 32 / 17 / 10 ✓ | 1073 / 99 / 30 / 16 | 3251 / 301 / 47 / 30 | 5314 / 462 / 213 / 168 | 6296 / 527 / 1114 / 1081 |

FoundationDB:

| Workload | Load average | 2,000 calls/s | 8,000 calls/s | 13,000 calls/s | 18,000 calls/s |
|---|---|---|---|---|---|
| `peak` | 51 | 256 / 26 / 98 / 80 | 1090 / 90 / 66 / 32 | 1694 / 130 / 180 / 115 | 1925 / 149 / 2753 / 1212 |
| `uniform` | 60 | 268 / 28 / 92 / 80 | 1075 / 87 / 42 / 24 | 1753 / 135 / 156 / 125 | 2208 / 168 / 967 / 770 |
| `hot-account` | 49 | 270 / 29 / 119 / 68 | 1056 / 96 / 86 / 23 | 1741 / 147 / 209 / 59 | 1732 / 138 / 3736 / 541 |
| `peak`, tmpfs | 25 | 262 / 27 / 147 / 127 | 1059 / 83 / 42 / 25 | 1754 / 126 / 197 / 111 | 2046 / 146 / 2818 / 770 |
| `uniform`, tmpfs | 19 | 273 / 29 / 121 / 111 | 1109 / 86 / 37 / 26 | 1758 / 128 / 78 / 63 | 2382 / 167 / 442 / 401 |
| `hot-account`, tmpfs | 16 | 269 / 29 / 172 / 106 | 1067 / 89 / 58 / 18 | 1673 / 128 / 270 / 104 | 1560 / 125 / 3670 / 1016 |
| `peak` | 18 | 276 / 28 / 94 / 80 | 1067 / 81 / 51 / 19 | 1736 / 123 / 176 / 92 | 2334 / 166 / 410 / 229 |
| `uniform` | 18 | 284 / 30 / 84 / 72 | 1042 / 82 / 33 / 18 | 1683 / 122 / 242 / 225 | 2384 / 169 / 721 / 590 |
| `hot-account` | 16 | 274 / 29 / 104 / 76 | 1050 / 87 / 61 / 18 | 1658 / 129 / 229 / 76 | 1568 / 126 / 3473 / 1180 |
| `peak` | 17 | 264 / 26 / 92 / 76 | 1078 / 84 / 45 / 20 | 1736 / 126 / 111 / 78 | 2252 / 162 / 623 / 377 |
| `uniform` | 19 | 264 / 25 / 88 / 76 | 1081 / 81 / 45 / 25 | 1777 / 126 / 160 / 123 | 2158 / 157 / 1114 / 950 |
| `hot-account` | 17 | 244 / 25 / 152 / 74 | 1067 / 88 / 68 / 17 | 1715 / 130 / 258 / 63 | 1634 / 127 / 3736 / 1114 |

Both stores use 9 to 10 cores at only 2,000 calls a second, and 12 to 14 at saturation. So payments per
CPU-second mostly follow the rate, and a common rate shows little difference. At the highest steps the
generator also ran late, since it shared the cores. FoundationDB's first step is slower than its second,
probably because it directly follows the loading of the accounts.

To give FoundationDB its best case at low load, a second series used three storage and three API
processes, so that no data moves:

| Workload | Load average | 2,000 calls/s | 4,000 calls/s | 8,000 calls/s |
|---|---|---|---|---|
| `peak` | 17 | 277 / 32 / 88 / 76 | 549 / 55 / 30 / 16 | 1084 / 92 / 55 / 35 |
| `peak` | 20 | 271 / 31 / 90 / 78 | 539 / 53 / 27 / 14 | 1078 / 90 / 51 / 36 |
| `peak` | 25 | 268 / 32 / 86 / 72 | 529 / 60 / 29 / 14 | 1076 / 100 / 68 / 44 |

The built-in store, configured as before, alternated with it, with no idle cluster beside it:

| Workload | Load average | 2,000 calls/s | 4,000 calls/s | 8,000 calls/s |
|---|---|---|---|---|
| `peak` | 17 | 264 / 31 / 15 / 8 ✓ | 528 / 50 / 16 / 8 ✓ | 1092 / 95 / 20 / 9 ✓ |
| `peak` | 25 | 259 / 30 / 18 / 8 ✓ | 525 / 50 / 19 / 10 | 1066 / 138 / 94 / 74 |
| `peak` | 20 | 259 / 30 / 14 / 7 ✓ | 528 / 53 / 18 / 11 | 1043 / 99 / 16 / 8 ✓ |

## Stalls

Longest commit stall in ms, under `uniform` at 1,000 calls a second with default failure detection, with 10,000 accounts and three API processes. The two stores ran at the same
time. Each run paused a process (FoundationDB 25 s, built-in 6 s), resumed it, and later killed one. The
built-in nodes also held storage and sequencer roles.

| Process | Killed | Paused |
|---|---|---|
| Built-in: a log node that is not the leader | 28; 25; 24 | 28; 27; 29 |
| Built-in: the sequencer's leader | 387; 393; 374 | 422; 399; 412 |
| FoundationDB: a log process | 4,585; 4,809; 4,581 | 17,392; 18,918; 17,926 |

## History check

On the same commit, the `kv`, `table` and `api` tests passed on a triple-redundancy `ssd` cluster.
`lamina-check` then ran for 75 s while a log, a commit proxy, a storage process, the master, the cluster
controller and finally all processes were killed, each for 3 s. It recorded 65,688 attempts, 2 of which
failed with a retryable error, and found no violation. The longest commit stall was 4.7 s.

## A later run

One run per workload of commit 8ae90cc, on tmpfs and 32 cores, gave a ratio at saturation of 4.7 for `peak`
and 4.2 for `uniform`. The last section has three alternating runs of b221e00, whose medians give 5.2 and 4.6.
FoundationDB's process counts were not tuned again for the extra cores.

## The figures that 0.1.0 published

These runs of b221e00 gave a ratio of 5.2 at saturation. It was not reproducible: an independent rerun of
345d2ec gave 4.1 there, and 1.1 to 1.4 at a common rate. Saturation compares the stores at rates seven
times apart, and the built-in store's cost per payment falls with its rate.

Payments per server CPU-second in each of three alternating runs. "None" means that no step passed.

| Step | `peak`: built-in | FoundationDB | `uniform`: built-in | FoundationDB |
|---|---|---|---|---|
| 8,000 calls a second | 109, 115, 107 | 90, 89, 91 | 112, 119, 118 | 84, 91, 90 |
| Highest inside the one-machine [gates](../docs/develop/benchmark.md#gates) | 597, 592, 458 | none, none, 62 | 568, 590, 592 | none |
| Highest inside the many-machine gates | 653, 677, 552 | none, 61, 91 | 688, 676, 667 | none |
| Best, near or beyond saturation | 792, 783, 773 | 167, 150, 147 | 779, 782, 796 | 169, 168, 176 |
| Most calls answered per second, in thousands | 118, 118, 113 | 16, 15, 15 | 115, 119, 116 | 20, 17, 21 |

## Method of the published comparison

```sh
lamina bench --endpoints "$ENDPOINTS" --nodes nodes.json --workload "$WORKLOAD" --accounts 100000 \
  --warmup 5s --schedule "$STEPS"
```

| | Built-in store | FoundationDB 7.3.77 |
|---|---|---|
| Replication | Three fsynced copies | `triple` |
| Store processes | 6, with default settings | 6 storage (Redwood, 512 MiB cache), 3 log and 2 standby, 7 stateless (one commit proxy) |
| TLS to and within the store | Yes | No |
| API processes | 3 | 4 |
| Steps, 5 s each, in thousands | 8, 40, 60, 80, 100, 120 | 2, 4, 8, 12, 16, 20, 26 |

Servers and the generator shared a 32-core AMD EPYC virtual machine, over loopback. CPU time covers all API
and store processes. No run had a wrong answer.

- **No disk per node.** Both stores kept their files on tmpfs, so that one shared disk was not the limit.
- **A shared host.** It withheld 0.3 to 3.2 cores during the built-in runs, and 0.4 to 1.3 during FoundationDB's.
- **Short runs on data that fits in memory.** They reach neither token expiry nor steady compaction.
  FoundationDB cannot pre-split, so its storage load was often uneven. A long-running cluster may do better.
- **FoundationDB was built from source** with Clang. Apple's packages may perform differently.
