# Performance (release 0.1.0)

[Benchmark](../../docs/develop/benchmark.md) defines the workloads, gates and checks. [Many machines](many-machines.md), [single operations](operations.md) and [FoundationDB](../../docs/operate/foundationdb.md) are measured separately.

## One machine

Three API nodes, six store nodes and the generator share one virtual machine with 32 AMD EPYC cores and one ext4 disk. Settings are the defaults: three replicas, fsync and TLS between nodes. Signatures are verified.

```sh
lamina cluster --api-nodes 3 --store-nodes 6 --base-port 8000 --data-dir data --api-arg=--credentials-file=FILE &
lamina bench --endpoints 127.0.0.1:8000,127.0.0.1:8001,127.0.0.1:8002 --nodes data/nodes.json \
  --workload peak --accounts 1000000 --warmup 6s --rate 60000 --duration 60s
```

Each workload ran three times, on new clusters, with no violation and no refused attempt. All runs are too short for token expiry and steady compaction. The host is shared. The table has the third round, in which it withheld under 0.1 cores; the last column has the other two.

| Workload | Calls/s | Duration | Payments/s | Payments per server CPU-second | Write p50 / p99 / p99.9 (ms) | Read p50 / p99 (ms) | Gates | Other runs: write p99 (cores withheld) |
|---|---|---|---|---|---|---|---|---|
| `peak` | 60,000 | 60 s | 8,104 | 661 | 10.0 / 15.9 / 34 | 3.0 / 5.9 | pass | 31 (1.7), 50 (1.2) |
| `uniform` | 60,000 | 20 s | 8,120 | 649 | 10.2 / 16.9 / 44 | 3.1 / 6.1 | pass | 21 (0.7), 94 (2.8) |
| `high-variety-status` | 60,000 | 20 s | 8,089 | 613 | 10.5 / 19.5 / 40 | 3.2 / 6.7 | pass | 26 (0.6), 51 (1.4) |
| `hot-account` | 74,200 | 20 s | 10,075 | 641 | 11.0 / 19.5 / 26 | 3.7 / 8.2 | pass | 217 (5.3), 18 (0.0) |
| `peak` | 30,000 | 15 s | 4,023 | 522 | 9.7 / 14.9 / 31 | 2.9 / 5.4 | pass | 18 (0.5), 15 (0.0) |
| `large-items` | 30,000 | 15 s | 4,031 | 371 | 10.0 / 15.4 / 19 | 2.9 / 7.4 | pass | 54 (0.5), 15 (0.0) |

- **The gates need a quiet host.** All nine runs with under 0.1 cores withheld passed, and seven of the nine with about 0.5 or more failed. The other two one-minute runs did 602 and 583 payments per CPU-second.
- At 60,000 calls a second the servers use 12 to 14 cores. Stream lag p99 is about 140 ms.
- An API node has about 500 MB resident, and a store node 1.5 to 2 GB.

32 GB of the virtual machine's memory were touched before the runs. On a new virtual machine without that, the first minute was much slower.

![Latency against load](latency-one-machine.svg)

The plot is the third round's run with `--schedule 20000:6s,40000:6s,...`. Messages and syncs are paced by ticks, so their cost barely grows with the load: payments per CPU-second rise from 305 at 20,000 calls a second to 592 at 60,000 and 749 at 100,000. The machine saturates at about 117,000.

## Overload

An API node refuses calls above 4,096 in flight with a retryable error. When its goroutines have waited over 10 ms for a core for half a second, it lowers that limit, to no less than 256 per thread. Refusals are immediate up to 1,500 a second per thread. Further ones are delayed by up to 1 s, which bounds the CPU that they take.

`taskset` confines the cluster to 12 cores and the generator to the others. The cluster's capacity, the rate answered when a rising load starts to queue, is then 71,000 to 77,000 calls a second. That is well outside the gates.

```sh
taskset -c 0-11 lamina cluster ... &
taskset -c 12-31 lamina bench ... --accounts 200000 --max-in-flight 14000 \
  --schedule 50000:3s,60000:3s,70000:3s,80000:3s,15000:4s,210000:10s,15000:5s,15000:5s
```

A row has the range of three runs, with 210,000 calls a second offered. No attempt had an unknown outcome.

| `--max-in-flight` | Answered (calls/s) | Refused attempts | Memory per API node | Write / read p99 from 5 s after the drop (ms) |
|---|---|---|---|---|
| 4,096 | 79,800 to 84,500 | 0 | 0.6 GB | 13 to 14 / 5 to 6 |
| 14,000 | 85,200 to 88,700 | 0.4 to 0.7% | 1.2 GB | 13 to 15 / 6 to 7 |

Throughput does not fall at 2.8 times capacity, and latency returns inside the gates. Most of the excess never reaches the servers: the generator has no free connection, and drops a call after 2 s.

## Roofline

Counts for `peak` at 60,000 calls a second on the machine above, from the nodes' metrics. A payment stands for 7.4 calls, with its settlement, reads, duplicates and stream consumers.

| | Per payment | Per call |
|---|---|---|
| Keys written, over three replicas | 55 (14.4 kB) | 7.4 (2.0 kB) |
| Point reads and scans | 14.4 | 2.0 |
| Syncs of the commit log and the Raft log | 0.49 | 0.07 |
| Allocations on API nodes | 206 (34 kB) | 28 (4.6 kB) |
| Read exchanges, 2 messages each | 0.65 | |
| Read versions, 6 messages each | 0.16 | |
| Batches, up to 14 messages each with their slices | 0.083 | |
| Order records, up to 18 messages each | 0.050 | |
| Messages between nodes, calculated from those | 4.3 | 0.58 |

The floor multiplies these counts by costs measured in isolation. The last column is a 10 s `perf record -a -g` of all nine nodes, in a run that did 548 payments per CPU-second with 0.9 cores withheld.

| Part | Unit cost | Floor (µs per payment) | Profile (µs per payment) |
|---|---|---|---|
| HTTP | 19 µs per call: half of a bare loopback exchange | 140 | 235 |
| Messages | 15 µs each on bare TCP; 1 ns per byte compressed | 70 | 279 |
| Storage writes | 57 µs per replica in `BenchmarkPayments` | 171 | 333 |
| Storage reads | 29 µs in `BenchmarkPayments` | 29 | 182 |
| Log writes and syncs | as profiled | 81 | 81 |
| Signatures, decoding, table logic, encoding | as profiled | 325 | 325 |
| Goroutine scheduling | | 0 | 174 |
| Other: batching, Raft, garbage collection | | 0 | 230 |
| **Total** | | **816** | **1,839** |

The floor is about 1,230 payments per CPU-second, and Lamina reaches 45 to 54% of it at 60,000 calls a second. Much of the gap is the price of low latency, which needs small batches and threads that sleep between them. At its capacity on 12 cores, the same code does 870 to 950.
