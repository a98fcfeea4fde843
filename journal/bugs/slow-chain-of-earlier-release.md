# A chain that 0.2.0 began with a slow clock restored later data

**Found by** a model reviewing [the clock rule](short-clock-step-restores-later-data.md), and shown on the rule's function.

**Symptom.** Under 0.2.0, the clock stepped back by an hour, a new chain began, and the clock was corrected. After the upgrade, that chain answered for the whole hour, with the state of its end.

**Cause.** 0.2.0 recorded no jumps. So that one jump forward could not exclude years of a later chain, a chain that it had closed always yielded its seconds.

**Fix.** It yields them only if its clock may have jumped: its span of wall time must exceed its span of versions by half of the overlap. Otherwise the seconds of both chains are refused, as in this release's chains.

**Test.** `TestChainOfAnEarlierReleaseYieldsItsSecondsOnlyIfItsClockMayHaveJumped` in `internal/backup/archive`.

**Still open.** A downtime of that length in the earlier chain, or a last period without writes, looks like a jump. Only times before the upgrade are affected. `TestSlowChainOfAnEarlierReleaseTakesNoSecondFromOneWithADowntime` in `test/backup` is expected to fail.
