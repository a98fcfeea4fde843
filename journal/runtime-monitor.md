# The Go runtime's monitor thread

## Problem

Nine nodes used 12.6 cores at 15,000 calls a second, and only 14 to 16 at 60,000. Call graphs charged `sysmon` 3%, but the scheduler's statistics showed its thread using 0.17 cores of a store node, in 5,600 wake-ups a second. It sleeps for 20 µs while it finds threads in system calls, and a timer is expensive in a virtual machine.

## Options

One run at 60,000 calls a second changed the setting every 0.4 s for 114 s. The host withheld 1.8 cores.

| Timer slack | Cores per API node | Cores per store node | Pay p50 (ms) |
|---|---|---|---|
| Default, 50 µs | 2.20 | 1.59 | 13.4 |
| Monitor thread, 300 µs | 2.17 | 1.49 | 13.1 |
| **Monitor thread, 1 ms** | 2.15 | 1.45 | 12.9 |
| All threads, 200 µs | 2.17 | 1.52 | 13.7 |
| All threads, 400 µs | 2.15 | 1.48 | 13.5 |

Go has no setting for it, and another thread's slack needs a privilege. Raising the slack in a C constructor and restoring it from goroutines left it on some later threads, because the runtime's own threads create threads too. f64c268 wraps `pthread_create` instead.

## Result

f64c268 against its parent, alternately, with one million accounts at 60,000 calls a second for 20 s:

| | Payments per CPU-second | Write p99 (ms) | Read p99 (ms) |
|---|---|---|---|
| Parent | 585, 580, 592 | 16.4, 17.9, 16.4 | 6.4, 6.5, 6.1 |
| f64c268 | 631, 681, 655 | 16.1, 15.6, 15.9 | 6.1, 5.9, 6.1 |

That is 12%. A first series on a host that withheld 5 to 12 cores gave 578, 590 and 606 against 594, 674 and 668, and all six runs failed the gates.

## Cost

The monitor takes a processor away from a thread that blocks, and now does so up to 2 ms later. With `GOMAXPROCS=1`, write p50 rose from 17 and 19 ms to 27 and 28. With 2, two pairs of runs were too noisy to tell: 12 and 22 ms against 20 and 23. So were two pairs with data larger than memory, at 20,000 calls a second: read p50 26 and 7.3 ms against 36 and 7.6, with 13 to 17% less CPU.

That cost was larger than these runs showed: it also limited a node to about one disk read per core. [Cold reads](cold-reads.md) has the remedy.

## The switch, and the C heap

The monitor thread exists before any flag is parsed, and its slack cannot be changed later without a privilege. So the wrapper reads an environment variable, and `--runtime-tuning=false` sets that and executes the program again.

Prefaulting the C heap, with huge pages, had never been measured. 159d9d1 against fac8d38, which deletes it, alternately on a quiet machine, with 2 million accounts at 39,000 calls a second for 18 s:

| | Payments per CPU-second | Write p99 (ms) | Read p99 (ms) |
|---|---|---|---|
| With | 573, 593, 562 | 27, 16, 18 | 6.7, 6.5, 6.7 |
| Without | 603, 599, 578 | 16, 27, 26 | 6.5, 6.9, 8.4 |

It gained nothing, so it is gone. The single arena stays.
