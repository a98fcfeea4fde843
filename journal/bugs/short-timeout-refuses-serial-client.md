# With a short request timeout, pacing refused a serial client

Found by a model reading the code.

**Symptom.** In a test with a request timeout of 1 s on a congested node, a client that made one large call at a time was throttled.

**Cause.** One call could delay the next by 1.5 s, but a call waits only a third to a half of its timeout.

**Fix.** The delay is also at most 30% of the timeout. The default is unchanged.

**Test.** `TestPacingRefusesNoSerialClientAtAnyRequestTimeout` in `internal/admission`.

**Cost.** Below a timeout of 5 s, very large calls are paced less.

**A second case**, found by a model testing this fix. A stream page or seek skips pacing after 1 s, but that limit was ignored if the call's wait was shorter. With a timeout of 2 s, 3 of 17 seeks were throttled. The limit is now at most two thirds of the wait, which leaves the default unchanged. The test is `TestPacingRefusesNoCallWithALimitedDelayAtAnyRequestTimeout`.
