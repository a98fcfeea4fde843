# A replayed UpdateContinuousBackups returned the current setting

**Found by** a model testing tokens.

**How it showed.** The retry of a call that enabled recovery returned `DISABLED` after a later call had disabled it. The setting was not applied twice. The replay of a record of 0.2.0 had empty status strings if its table was gone.

**Cause.** The call replaced its recorded response with a later read, to add the restorable times.

**Fix.** It uses that read only while the setting is the recorded one. With an `Idempotency-Key` it then records the response with its times, so a replay is identical. The empty record of 0.2.0 is completed from the request.

**Test.** `TestRecoveryChangeReplaysItsFirstResponse` and `TestRecoveryChangeReplaysAnEmptyRecordedResponse` in `test/backup`.

**Cost.** A second commit for a call that enables recovery under an `Idempotency-Key`. If that commit fails, the call still succeeds, and a replay can have later times.
