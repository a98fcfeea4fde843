# Stalls under faults in 0.1.0

The *commit stall* is the longest time with no acknowledged write. The *slowest call* includes retries, and bounds the stall of any key in use. The targets are 1 s for the sequencer's leader and 250 ms for any other node.

**One machine.** One run of `TestReportStalls`, with 3 API nodes, 6 store nodes and 24 clients on 32 cores that other work also loaded. Calls sent to a faulty API node are excluded. Each cell is the commit stall / the slowest call, in ms; with no fault they were 52 / 230.

| Node | Killed | Paused | Isolated |
|---|---|---|---|
| Leader | 391 / 515 | 407 / 570 | 391 / 467 |
| Another store node | 16 / 67 | 17 / 110 | 19 / 54 |
| API node | 13 / 55 | 319 / 240 | 43 / 224 |

**Separate machines.** 3 API and 6 store nodes, each on a 4-core virtual machine, with TLS and a tunnelled network whose round trip is about 2 ms. The load is `lamina-check --clients 36`, whose writes are heavily contended, plus `token-only` and `hot-account` at 2,000 calls a second each. Each fault ran once, and these machines' speed varies between runs. A row is the worst 4-second interval from the fault to its repair.

| Fault | Commit stall (ms) | Slowest read (ms) | Slowest write (ms) |
|---|---|---|---|
| None | 38 | 128 | 247 |
| Leader loses power (with `lamina-check` alone) | 414 | 502 | 494 |
| Leader paused | 450 | 474 | 629 |
| Leader isolated | 460 | 502 | 633 |
| Leader's clock an hour ahead, then behind | 28 | 86 | 154 |
| Another store node loses power | 31 | 74 | 193 |
| Another store node's disk at 20 operations a second | 27 | 99 | 157 |
| Two other store nodes lost with their disks | 31 | 87 | 210 |
| Another zone's store nodes lost with their disks | 39 | 247 | 290 |
| Another zone's store nodes cannot send | 34 | 118 | 162 |
| API node killed | 26 | 126 | Not separable from the next row |
| API node loses power | 49 | 482 | 15,293 |
| All nodes lose power and start 4 s later | 5,092 | 5,309 | 15,177 |

**The targets assume spare capacity.** With three API nodes on smaller machines at 8,000 calls a second over TLS, the power loss of one stalled commits for 648 ms. The other two were probably saturated by its load and handshakes.

A machine that loses power closes no connection, so a call in flight on it waits until its client notices. Give clients a timeout slightly above the server's 5 s deadline.
