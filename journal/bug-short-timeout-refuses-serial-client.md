# With a short request timeout, pacing refused a serial client

Found by a model reading the code.

**Symptom.** In a test with a request timeout of 1 s on a congested node, a client that made one large call at a time was throttled.

**Cause.** One call could delay the next by 1.5 s, but a call waits only a third to a half of its timeout.

**Fix.** The delay is also at most 30% of the timeout. The default is unchanged.

**Test.** `TestPacingRefusesNoSerialClientAtAnyRequestTimeout` in `internal/admission`.

**Cost.** Below a timeout of 5 s, very large calls are paced less.
