# Performance on many machines (release 0.1.0)

The full peak runs on 8-core and on 4-core machines, with correct answers and with stream consumers keeping up. **It misses the write and read latency [gates](../../docs/develop/benchmark.md)** (p99 of 45 and 20 ms). [One machine](one-machine.md) is measured separately.

Each node had its own shared AMD EPYC virtual machine, with 4 GiB per core and 8 cores unless stated. The machines differ by up to a factor of 2, and their hosts withheld up to 4 cores. Their traffic passes through user-space tunnels. A bare TCP round trip takes 2 ms when idle, and at the peak 3 to 4 ms with a p99 of 15 to 34 ms. A read needs two round trips, or three if its key was just written, and a write five.

Except under [Data size](#data-size), every figure is from one run of `peak`, with three replicas, fsync, TLS between nodes, verified signatures, and stream retention shortened to 60 s. None had a violation. The [journal](../many-machines.md#runs) has each run's commit, and the other runs.

## Full size

40 API nodes, 5 sequencers, 15 log nodes and 40 storage nodes, with 30 million accounts and up to 16 GB of items. Each of 40 generators used four of the API nodes, because a tunnel slows down with its number of peers.

```sh
lamina bench --endpoints FOUR_API_NODES --generator-count 40 --generator-index I --run-id RUN --gates many-machines \
  --accounts 30000000 --max-in-flight 8192 --warmup 30s --timeline timeline.csv \
  --schedule 550000:60s,137500:8s,275000:8s,412500:8s,550000:12s,550000:12s,550000:12s,550000:12s,700000:8s,850000:8s
```

| Offered calls/s | Payments/s | Write p50 / p99 / p99.9 (ms) | Read p50 / p99 (ms) | Stream lag p99 (ms) |
|---|---|---|---|---|
| 137,500 | 18,999 | 36 / 78 / 160 | 13 / 38 | 242 |
| 275,000 | 37,095 | 37 / 76 / 184 | 14 / 36 | 254 |
| 412,500 | 55,610 | 39 / 80 / 193 | 15 / 40 | 270 |
| **550,000** | 74,385 | 47 / 98 / 279 | 18 / 51 | 336 |
| 700,000 | 94,295 | 53 / 115 / 303 | 20 / 60 | 360 |
| 850,000 | 114,572 | 68 / 139 / 434 | 27 / 80 | 590 |

![Latency against load](latency-full-size.svg)

The peak rate was measured for 108 s, which is too short for token expiry and steady compaction. The steps above it ran after the four kills below. No attempt was refused in any row.

### Failover

Each node was killed at 550,000 calls a second, in a window of 12 s. No call failed after its retries.

| Killed | Longest commit stall | Write p99.9 | Read p99.9 |
|---|---|---|---|
| API node | under 1 ms | 205 ms | 115 ms |
| Log node | under 1 ms | 258 ms | 147 ms |
| Storage node | under 1 ms | 221 ms | 129 ms |
| Sequencer leader | 326 ms | 918 ms | 655 ms |

![Throughput and latency around each kill](failover-full-size.svg)

The commit stall is the longest time with no acknowledged write anywhere. After the leader's kill, 85,004 attempts were refused and retried.

### Four cores

The same cluster on 4-core machines, with `--gzip-records`, held 549,819 calls a second for 60 s with no refusal. That is 186 payments a second per provisioned core. With two endpoints per generator, write p50 / p99 / p99.9 was 72 / 156 / 238 ms, read p50 / p99 28 / 82 ms and stream lag p99 311 ms.

A second run, with four endpoints per generator, raised the load and then killed nodes:

| Offered calls/s | Duration | Killed | Answered calls/s | Refused attempts | Write p50 / p99 / p99.9 (ms) | Read p50 / p99 (ms) | Commit stall (ms) |
|---|---|---|---|---|---|---|---|
| 550,000 | 14 s | | 543,498 | 0 | 53 / 107 / 139 | 24 / 62 | under 1 |
| 620,000 | 6 s | | 607,600 | 179,095 | 104 / 770 / 1,212 | 47 / 639 | under 1 |
| 690,000 | 6 s | | 628,547 | 954,413 | 442 / 1,769 / 2,163 | 176 / 1,114 | under 1 |
| 760,000 | 6 s | | 626,889 | 1,887,186 | 1,212 / 2,949 / 3,211 | 721 / 2,163 | under 1 |
| 830,000 | 6 s | | 626,851 | 2,065,995 | 2,032 / 3,146 / 3,408 | 1,671 / 2,294 | under 1 |
| 550,000 | 7 s | Storage node | 549,853 | 28,280 | 68 / 213 / 369 | 29 / 76 | under 1 |
| 550,000 | 7 s | Log node | 548,186 | 0 | 82 / 193 / 270 | 36 / 131 | under 1 |
| 550,000 | 7 s | API node | 550,735 | 0 | 70 / 143 / 201 | 30 / 88 | under 1 |
| 550,000 | 9 s | Sequencer leader | 549,256 | 301,758 | 102 / 868 / 1,245 | 44 / 442 | 382 |

**Four cores leave under 15% of headroom**, too little for the loss of a zone. Above the peak, storage nodes fell behind and commits were shed. That shedding had not quite ended when the storage node was killed. After the leader's kill, 5,119 calls were refused until they ran out of retries.

Both full-size configurations were measured before [four changes](../saturation-on-four-cores.md) aimed at their bottlenecks, whose effect there is unknown.

## Scaling

A fifth of the cluster has 8 API and 12 store nodes and 6 million accounts. At 110,000 calls a second, its write p50 / p99 was 32 / 65 ms and its read 12 / 32 ms on 8 cores, and 40 / 74 and 17 / 39 ms on 4.

| Cores | Calls/s answered | A fifth | Full size | Per node, full size ÷ a fifth |
|---|---|---|---|---|
| 4 | With no refusal | 151,000 | 550,000 | 73% |
| 4 | At saturation | 172,000 | 627,000 | 73% |
| 8 | With no refusal | 238,000 | 844,000; no more was offered | at least 71% |

An API node's reads go to more storage nodes at full size: 4,550 read messages a second against 1,270, for the same calls. The 8-core fifth saturated at 268,000.

1,005 processes (400 API, 120 log, 480 storage and 5 sequencers) ran on 25 machines, with 100,000 accounts and 20 s per rate:

| Calls/s | Write p50 / p99 (ms) | Read p50 / p99 (ms) | Leader's cores |
|---|---|---|---|
| 0 | | | 1.1 |
| 1,000 | 26 / 52 | 11 / 29 | 1.2 |
| 5,000 | 29 / 70 | 13 / 40 | 1.3 |

The first limit is the work that does not depend on the load. Every node reports to the leader, every busy API node exchanges two messages with it per tick, and every storage node receives every order record. With 40 busy API nodes the leader's tunnel is already saturated. Larger clusters need a relay tier.

## Endurance

A tenth of the cluster (4 API nodes, 6 store nodes with all roles, 3 million accounts) ran 55,000 calls a second for 30 minutes: 13.5 million payments, no refused attempt and no election. That is long enough for stream trimming, compaction and token expiry.

| Minutes | Write p99 of each minute (ms) | Read p99 (ms) | Payments per server CPU-second | Largest API node (MiB) | Largest store node (MiB) |
|---|---|---|---|---|---|
| 1 to 5 | 50 to 76 | 26 to 40 | 375 | 693 | 2,485 |
| 6 to 10 | 44 to 55 | 25 to 31 | 361 | 693 | 2,532 |
| 11 to 15 | 42 to 55 | 20 to 36 | 360 | 718 | 2,678 |
| 16 to 20 | 53 to 92 | 28 to 47 | 353 | 718 | 2,894 |
| 21 to 25 | 42 to 58 | 21 to 30 | 339 | 718 | 2,897 |
| 26 to 30 | 36 to 55 | 18 to 28 | 338 | 718 | 2,897 |

Memory is the highest resident size, sampled every 2 s. One of the 30 minutes was inside all gates. Store nodes ended with about 5 GiB on disk each, and their CPU use grew by 17%, so short runs understate it.

## Data size

These runs of `peak` used three API nodes on the [32-core machine](one-machine.md#one-machine), whose disk is larger. A memory limit is a cgroup per store node that includes the page cache. Those runs, and the ones with 100 million accounts, restarted the cluster and used `--reuse-accounts`. The former had `GOMAXPROCS=4`. Stream retention was 60 s, or the default with 100 million accounts.

| Accounts | Store nodes | Disk per node | Cache, memory limit | Calls/s | Duration | Write p50 / p99 (ms) | Read p50 / p99 (ms) | Payments per CPU-second |
|---|---|---|---|---|---|---|---|---|
| 3 million | 3 | 0.7 GiB | 2 GiB, none | 30,000 | 30 s | 10 / 29 | 3.5 / 6.4 | 385 |
| 30 million | 3 | 5.0 GiB | 2 GiB, none | 30,000 | 30 s | 11 / 20 | 4.2 / 7.8 | 302 |
| 30 million | 3 | 4.6 GiB | 0.5 GiB, 1.5 GiB | 10,000 | 2 × 10 s | 8 to 10 / 17 to 37 | 3 to 4 / 8 to 18 | 147 to 153 |
| 30 million | 3 | 4.6 GiB | 0.5 GiB, 1.5 GiB | 20,000 | 2 × 10 s | 15 to 61 / 51 to 426 | 8 to 36 / 29 to 410 | 274 to 291 |
| 100 million | 1, unreplicated | 14.6 GiB | 12 GiB, none | 15,000 | 3 × 15 s | 4 to 7 / 6 to 50 | 1 to 2 / 2 to 8 | 218 to 290 |

The host withheld up to 2 cores, and most in the slowest runs of a row.

The largest data that ran is 30 GB of items on one node, and 16 GB in a replicated cluster. **As a projection**, 4 TB on 40 storage nodes is 300 GB per node before compression; accounts took half their size on disk. That is 10 times the largest measured node, so expect more compaction work and a disk read for most cold items. [Deployment](../../docs/operate/deployment.md#sizing) adds streams and headroom.

**A large node needs a large cache**, which sizes its [key filters](../../docs/design/storage.md#reads). With the default 2 GiB, one node's loading rate fell from over 200,000 to 55,000 new items a second between 20 and 35 million items. With 12 GiB it averaged 355,000 up to 100 million.
