# Two kinds of late request apply twice

**State.** Open. No fix exists that lets records expire and accepts every correct client.

**Found by** a model testing the store.

**Symptom.** One attempt of a credit commits. Another waits until the token's record has expired, 44 to 88 minutes later, and commits too, if:

1. it was dated ahead by about the length of its wait; or
2. the store's clock and its API node's are both set back to its date, after the record has expired.

Two related cases are fixed: [a step before the expiry](clock-step-expires-tokens-early.md) and [a request with no date](undated-write-applies-twice.md).

**Why no fix exists.** A request has a token, a body and a date, all chosen by the client. Nothing in it comes from the server, and it can wait in the client or in a proxy, where no connection's age shows the wait. Let records last for any finite time L, and compare two runs:

- In A, an attempt with token K commits. More than L later, a delayed attempt with K arrives, and its date is what the store's clock now reads.
- In B, the first call had another token. At the same moment as in A, a correct client sends a new call with K, dated now.

After L, the store has the same state in both, and gets the same bytes. It must apply them in B, so it applies them in A. A longer L only needs a clock that is further ahead, at about 30 bytes per write.

**Attempts.**

| Idea | Why it fails |
|---|---|
| Refuse a date whose records the store has already expired | It closes case 2. But a clock that is wrongly set back gives the same readings as one that was fast and is corrected. After the correction of a clock that was two hours fast, every write would be refused for over an hour, with all clocks right |
| Remember the tokens of attempts that were refused for a future date | The delayed attempt may be the only one with that date, as when the retry comes from another machine |
| Keep a filter of expired tokens | A false positive refuses a new payment for good, and a bounded filter fills up |
| Require a creation time or a server's nonce in the token | SDKs generate random tokens |

A payment item with `attribute_not_exists` is a record that never expires, and protects against both cases.

**Tests.** Expected failures in `internal/table`: `TestAttemptDelayedUntilItsFutureDateAppliesOnce`, `TestAttemptDelayedAcrossAClockResetAppliesOnce`. With [one cluster time](../cluster-time.md), case 2 needs `lamina clock reset` on the built-in store, so `TestAttemptDelayedAcrossABackwardClockStepAppliesOnce` passes.
