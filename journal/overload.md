# Overload of the API nodes' CPU

## Problem

On six cores of a busy machine, with 16,000 connections offering 50,000 calls a second, 16,200 were answered. Each node admitted 4,096 calls, and every step of a write waited behind all of them. 27,500 attempts in 10 s had an unknown outcome, and write p99 was 19 s. A refusal costs about a third of a read, so refusing faster is no cure.

## Options

A lower fixed limit would refuse calls during every failover, when the CPU is idle. So the limit falls only while the scheduler's delay is high, and refusals above a fixed rate are delayed.

The first settings (5 ms of delay, 128 calls per thread, refusals held up to 0.5 s) were too eager. In one run, 20,000 calls a second, which the parent had served in full, fell to 12,400. The kept ones are 10 ms, 256 calls and 1 s.

| Setting | Measure | Fixed limit | Adaptive limit |
|---|---|---|---|
| 4 busy cores, 48,000 calls/s offered for 10 s, 16,000 connections | Calls/s answered | 12,800, 11,900, 11,600 | 13,600, 9,600, 8,800 |
| | Unknown outcomes | 2,679, 4,539, 2,927 | 0, 0, 0 |
| 8 quiet cores, 120,000 offered for 10 s, 14,000 connections | Calls/s answered | 59,200, 57,700 | 57,200, 56,800 |
| | Unknown outcomes | 0, 0 | 0, 0 |

Holding refusals for at most 0.25 s gave 50,300 and 52,500 on the 8 cores, with 3 to 8 times as many refusals.

## Decision

The adaptive limit gains no throughput, and on the starved nodes it lost a fifth in two of three runs. It stays because it turns unknown outcomes into definite refusals, which matters more to a payment client. It needs a second or two to act: in the 4 s before the measured step, the 4-core runs still had 236 to 3,349 unknown outcomes.

On the 4 cores neither version recovered within 5 s. The generator probably ran out of file descriptors there, so those runs are only indicative. Why latency stays above the gates for more than 5 s after an overload with 14,000 connections was not investigated; compaction of the burst's writes is the likely cause.
