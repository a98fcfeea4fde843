# A killed node loses the audit entries of its last calls

**Found by** a model reading the manual. **Partly fixed.**

**Symptom.** A call commits, and its node is killed before it has written the entry. Nothing reported the gap. A retry that reaches another node is audited there, as a replay.

**Cause.** The entry goes to the standard error after the call has ended.

**Fix: the gap is reported.** A node that stops cleanly deletes its heartbeat, so any other heartbeat ends in one of two ways. A successor at the same address overwrites it, or the summary's writer deletes it after 15 minutes. Both now log `audit gap`, with the node's name and the time of its last heartbeat, and the status warns meanwhile. Logging when a heartbeat times out would be sooner, but would also report every pause. A node that stops while the store is down is reported too, and one without `--certs-dir`, such as `lamina dev`, has no lasting heartbeat.

**Still open: the loss.** Calls once waited for their entries, and a blocked standard error then [stopped payments](blocked-stderr-stops-payments.md). An entry before the commit would need that wait again, and would still be lost with the machine. No write to the standard error can be atomic with a commit, so only an entry in the call's own transaction closes the gap. That needs a new stored log, a reader for it, and one more key in each audited write, and was not attempted. A sequence number in each entry would not report the gap, since the lost entries are the last ones.

**Tests.** `TestOnlyAKilledNodeIsReportedAsAnAuditGap` in `internal/heartbeat`. `TestCommittedCallHasAnAuditEntryIfItsNodeIsKilled` in `internal/api` is expected to fail.
