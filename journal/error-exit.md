# One exit for errors, and the tokens of PartiQL

## Problem

Five places decided between "this wrote nothing" and "unknown", and they disagreed. An SDK's retry that was 16 minutes late got `InvalidSignatureException`. A committed ExecuteTransaction, retried after DeleteTable, got `ResourceNotFoundException`. The metric of unknown outcomes counted only the write path's, and stayed 0 through 301 of admission control's. Separately, a PartiQL batch could debit twice, and 33 of 490 random tokenless updates could apply twice.

## The exit

`protocol.EncodeError` now gives every error to `outcome.Next`. The question is whether every attempt would get this error. A recorded result and a malformed body qualify. Anything that depends on time, load, the network or the credentials does not, so on a retry it becomes `OutcomeUnknown`. That includes `AccessDeniedException`, since a right can be removed between two attempts. The cost is that an unauthenticated client can raise the metric by sending `attempt=2`.

`member.status` in the hot-item queue still repeats the call's doubt, because the caller must read it without waiting for the group. An assertion now checks it: a call that fails while one of its commits may have succeeded ends the test process.

## A statement's fingerprint

It was that of the actions, which depend on the table's key names.

| Option | Result |
|---|---|
| Guess the key names of a missing table | The candidates multiply over a transaction's statements |
| Replay any record if the table is missing | Another request under the token would get OK |
| Hash the statements, for all tokens | An invocation id's digest covers the fingerprint, so a retry across the upgrade needs a second record for every write |
| **Hash the statements, for explicit tokens** | Chosen. The old fingerprint still matches. With only an invocation id, a retry that no longer fits its table gets `OutcomeUnknown` |

## A batch's token

Statement n had the token `K#n`. Giving each the whole batch's fingerprint is not enough: after `[b, c]`, the third statement of `[a, b, c]` finds no record and runs. So the first statement runs alone under `K`, and its result is recorded even if it is invalid. That adds one commit's latency to a batch with `Idempotency-Key`, and none to others. The later statements have digests that no call can name, and read `K#n` once for a record of 0.2.0.

## Tokenless writes

The static rule cannot see that `SET held = available, available = :zero` loses money when repeated. The write is now also evaluated on its own result. That alone would accept a debit of 60 from 100 and refuse it from 200, so the static rule stays. A property test of 4,000 random updates fails on the old code.

## Planning

Two IN lists of 32 keys beside 940 conditions were multiplied out, and each page compiled the filter 100 times: 9.0 s for all pages. The plan's size is now computed first, charged, and limited to 32,768 terms: 1.1 ms (`BenchmarkProductQuery`).

Caching syntax trees by text, and templates by the terms' shape, took a payment in `BenchmarkPayment` from 136 to 65 µs, beside 50 to 57 for TransactWriteItems. Each is one run on a busy machine.
