# Overload of the API nodes

## Problem

0.2.0 refused a call after it had read and verified it, and accepted connections without limit. Over HTTPS, a waiting call made its client open another connection, and the handshakes kept the calls waiting. At 85% of its capacity, seven default Go SDK clients got at most 7 answers in 34 s, in each of three runs. An overloaded store refused commits after their reads, and so dropped payments and kept reads.

## Design

Small calls wait for a slot before their signature is verified. The store's admitted share lowers the slot count. New connections have a CPU budget, which also sets the listen backlog. The event loop finishes calls before it starts others.

## Results

`test/measure/overload`, on a quiet 32-core machine, three runs each: HTTPS, RSA 2048, and one core for the limiting node. Capacity is a 6 s run with 512 connections. It varied by 25% between runs, so the nominal 85% was sometimes near 100%. Both builds had the new generator.

| Offered three times the capacity | Payments a second at capacity | In the overload | Refused attempts |
|---|---|---|---|
| 0.2.0, API node is the limit | 1,890, 1,505, 2,188 | 1,489, 1,364, 1,796 | 41,000 to 49,000 |
| 01c705c, the same | 2,581, 1,952, 3,108 | 2,749, 2,092, 2,580 | 0 |
| 01c705c, store is the limit | 6,604, 5,735, 7,619 | 9,136, 8,375, 9,893 | 0 |

512 connections understate the store's capacity. The generator drops the excess after 2 s in its own queue, so its latency in an overload is 2 s.

| At 85%, after stalls of 0.2, 1 and 5 s | 0.2.0 | 01c705c |
|---|---|---|
| `lamina bench` | Overloaded before the first stall; p99 of 4 to 6 s | Near the offered rate within 3 s. **p99 stays at 0.2 to 2.5 s,** because the backlog outlasts the 6 to 10 s between stalls |
| boto3 at 300 calls a second, beside that load | Mostly a third to two thirds of its rate | Its full rate within 2 s. Threads that need a new connection wait up to 7 s |
| Seven Go SDK clients with a 2 s deadline | Nothing | After 1 s, 14 to 100% of the rate. **After 5 s, 20 to 45% ten seconds later** |
| One Go SDK client at 3,500 calls a second (a fifth of the capacity; single runs on a busy machine) | | No failure from 0.2 or 1 s. Normal 3 to 4 s after 5 s |

So the goal of normal service within 5 s at 85% is missed. For a client that keeps its calls, a stall of T takes 5.7 T to drain at that load. The Go SDK's case is below.

## What each change gained, and what failed

These are single runs on four cores of a busy machine, unless they say otherwise.

1. **A long backlog while the node is not congested.** The budget let connections queue for 13 s, so every handshake was for a client that had left, and goodput stayed at zero with an idle loop. The backlog now follows the accept rate, and stale entries are closed.
2. **Shedding connections while calls wait for slots.** With the store as the limit, the node had idle CPU, and clients timed out in dials: 21,000 failed attempts in 10 s. Only the CPU lowers the budget now.
3. **A budget of half the loop's idle time.** A loop is about 90% busy well below its capacity, because its batches grow. The node accepted 25 connections a second with CPU to spare.
4. **Elapsed time as a handshake's cost,** and a lower budget whenever one loop had a queue. On 4-core virtual machines a node did not recover in 14 s while two cores were idle, and in a long run consumers fell a minute behind amid 94,000 handshakes. It now uses thread CPU time, and the CPU use of the process.
5. **Handshakes that finish one at a time.** Go's pool gives each new connection to its oldest call, which is about to time out and then closes it. After a 5 s stall, one client got 8 to 973 of 3,500 calls a second for the remaining 9 s. With batches it was normal after 3 s. A batch helps only while the node ends a handshake faster than the clients' calls arrive, so it fails on a quarter of a core at 2,000 calls a second, and in part on one core at 17,000. A pause after each batch gained nothing. A phase for each client host gained little: the first calls succeeded after 3 to 7 s instead of 8 s or more.
6. **The store client's tick behind all queued requests.** In an overload, all calls then moved as one batch and waited for slots, which cost a fifth of the capacity, so a node at 85% never left an overload. Letting the tick pass a backlog raised 14,600 and 14,300 calls a second to 18,100 and 17,800; 200 connections got 17,400 and 17,900. 96 slots instead of 512 made it worse, 13,100 against 16,400.
7. **The generator** closed its whole pool when one new connection failed, and bound each waiting call to its own dial. No SDK does the first, and only boto3 the second.

## The interval between batches

Seven `test/sdk-load` clients on three cores sent 6,300 calls a second to an API node on one core, which was stopped for 5 s. Without a stall the node served 8,400 a second, so **this is at most 75% of its capacity.** At 12,000 the clients' cores were saturated. Stalls of 0.2 and 1 s, and boto3, were not repeated.

| Interval | Seconds from the end of the stall until p99 stayed below 1 s |
|---|---|
| 0.5 s | Over 11, 9, 5, 7 |
| **1 s** | 3, 3, 5, 4 |
| 1.5 s | 6, 5, 6 |
| 2 s | 5 |

The runs alternated. The cost is that a connection that has queued waits up to a second for its batch, instead of half a second.

- **A cheaper handshake** (X25519 alone, no session tickets) did not end the collapse at 12,000 calls a second. It gave up to 498 handshakes a second instead of 467, in one run each. Dropped.
- **Default clients reconnect without a stall too,** about 100 to 400 times a second here, because each keeps only 10 idle connections.
- Go's dial outlives its call, for up to 30 s and 10 s more for the handshake. The backlog of calls is in the client's FIFO queue, so the node cannot serve the newest first.
- Not tried: skipping the calls of closed connections, and HTTP/2. The Go SDK offers that, and a timeout would then end a stream instead of a connection.

## Higher rates, and refusing connections early

**Above half of the capacity, default Go clients do not recover within 5 s.** With 14 cores for the clients, `test/measure/overload` found a capacity of 25,000 and 26,700 calls a second (02af17a). At 85% of that, p99 exceeded 1 s before any stall, because these clients keep reconnecting. Ten seconds after the stall of 5 s they got 6,066 and 11 calls a second.

A call whose dial is refused leaves the client's queue, so we tried the full listen backlog, no batches, and closing connections sooner. It was worse, probably because accepting and closing a connection for each call takes much of the core. The figures are successful calls in the tenth second after the stall, in single runs.

| Calls a second offered | 14,000 | 19,000 |
|---|---|---|
| **Unchanged** (1fb785f) | 12,828 | 4,413 |
| Closed after 1 s | 12 | 64 |
| After 300 ms | 0 | 1 |
| After 30 ms | 8,358 | 19 |

## Other inputs

Beside 3,000 calls a second over HTTP, with a limit of 20,000 descriptors, one run each:

| Input | Failed or refused calls | Worst p99 of 100 ms | Memory |
|---|---|---|---|
| 20,000 idle connections | 0 | 112 ms | 684 MB |
| 14,800 slow uploads of 8 kB to 16 MiB | 0 | 118 ms; 848 ms when all closed at once | 1,364 MB |

At three times the capacity and with a backup, no stream page was a second old.

A blocked log could either stop audited writes or lose entries. It loses them, after 8 MiB and with an alert, because the log is shared with the event loops, and a killed node already logs nothing.

## 0.2.0: an adaptive limit, since removed

### Problem

On six cores of a busy machine, with 16,000 connections offering 50,000 calls a second, 16,200 were answered. Each node admitted 4,096 calls, and every step of a write waited behind all of them. 27,500 attempts in 10 s had an unknown outcome, and write p99 was 19 s. A refusal costs about a third of a read, so refusing faster is no cure.

### Options

A lower fixed limit would refuse calls during every failover, when the CPU is idle. So the limit falls only while the scheduler's delay is high, and refusals above a fixed rate are delayed.

The first settings (5 ms of delay, 128 calls per thread, refusals held up to 0.5 s) were too eager. In one run, 20,000 calls a second, which the parent had served in full, fell to 12,400. The kept ones are 10 ms, 256 calls and 1 s.

| Setting | Measure | Fixed limit | Adaptive limit |
|---|---|---|---|
| 4 busy cores, 48,000 calls/s offered for 10 s, 16,000 connections | Calls/s answered | 12,800, 11,900, 11,600 | 13,600, 9,600, 8,800 |
| | Unknown outcomes | 2,679, 4,539, 2,927 | 0, 0, 0 |
| 8 quiet cores, 120,000 offered for 10 s, 14,000 connections | Calls/s answered | 59,200, 57,700 | 57,200, 56,800 |
| | Unknown outcomes | 0, 0 | 0, 0 |

Holding refusals for at most 0.25 s gave 50,300 and 52,500 on the 8 cores, with 3 to 8 times as many refusals.

### Decision

The adaptive limit gains no throughput, and on the starved nodes it lost a fifth in two of three runs. It stays because it turns unknown outcomes into definite refusals, which matters more to a payment client. It needs a second or two to act: in the 4 s before the measured step, the 4-core runs still had 236 to 3,349 unknown outcomes.

On the 4 cores neither version recovered within 5 s. The generator probably ran out of file descriptors there, so those runs are only indicative. Why latency stays above the gates for more than 5 s after an overload with 14,000 connections was not investigated; compaction of the burst's writes is the likely cause.
