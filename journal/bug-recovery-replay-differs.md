# A replayed UpdateContinuousBackups returns the current setting

**State.** Open; no fix has been tried.

**Found by** a model testing tokens.

**How it showed.** The retry of a call that enabled recovery returned `DISABLED` after a later call had disabled it. The setting is not applied twice. The replay of a record of 0.2.0 has empty status strings if its table is gone.

**Cause.** `control/recovery.go` replaces the recorded response with a later read, to add the restorable times.

**Fix to try.** Add only the times, and only if the setting is still the recorded one.

**Test.** `test/known-issues/recovery_replay_differs.py` is expected to fail.
