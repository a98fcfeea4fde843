# A killed node loses the audit entries of its last calls

**Found by** a model reading the manual. **Open.**

**Symptom.** A call commits, and its node is killed before it has written the entry. Nothing reports the gap. A retry that reaches another node is audited there, as a replay.

**Cause.** The entry goes to the standard error after the call has ended.

**Not fixed.** Calls once waited for their entries, and a blocked standard error then [stopped payments](blocked-stderr-stops-payments.md). An entry before the commit would need that wait again, and would still be lost with the machine. No write to the standard error can be atomic with a commit, so only an entry in the call's own transaction closes the gap. That needs a new stored log, a reader for it, and one more key in each audited write, and was not attempted. The status lists a killed node for 15 minutes, unless it restarts. A sequence number in each entry would not report the gap, since the lost entries are the last ones.

**Test.** `TestCommittedCallHasAnAuditEntryIfItsNodeIsKilled` in `internal/api`, expected to fail.
