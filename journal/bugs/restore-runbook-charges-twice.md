# The runbook for replacing tables charged payments twice

**Found** by a model testing the manual's caveats, with no fault.

**How it showed.** The runbook said to send the payments after the restored second again with new tokens. That charged 1 to 14 payments twice in every restore, because a payment can commit before the second and be acknowledged after it. Trying the original token first still charged 1 to 6 twice in half of the restores: kept payments got `TableReplacedException`.

**Cause.** A token's record has its write's read version, but not its commit version. One version separated the kept writes from the undone ones, so it had to disown every kept write that read after the earliest read of an undone one. While a restore had not yet found that version, it disowned all.

**Fix.** A record commits with its write, so the restored state has the record exactly if it has the write. The first job of a restore or an on-demand backup reads the state's token records from that version on, and stores a mark beside each of them. A replay reads the mark. Until that job has finished, the retry gets `OutcomeUnknown`. The runbook selects the undone payments by their tokens, or by the feed from an export's sequence number once the tokens have expired.

| Alternative | Why not |
|---|---|
| A versionstamp in each record | Ten more bytes for every payment, a new record format, and the restored state's exact version is not known inside a merged log file |
| A list of tokens in the descriptor | A slow write puts up to 5 s of payments into it |
| Marks of the undone writes | They need the log after the second, which a gap can lack |

Marks are in their record's time bucket, so they expire and are restored with it, and need no job of their own.

**Cost.** Payments pay nothing. A restore or backup reads the tokens of a few more log files, and writes a row for each write that was in flight. Without the log after its second, that is each write of the last 5 s and the last log file.

**Limits.** Backups of earlier releases, and those with damaged token rows, have no marks, and the error then says "may lack". A write is also reported as undone if it was in flight at the second, a later retry added a second explicit token, and a third attempt sends only that one.

**Tests.** `TestRetryOfAPaymentInFlightAtTheRestoredSecondIsExact` and `TestRetryOfAPaymentInFlightAtAnOnDemandBackupIsExact` in `test/backup`. `TestRetryAfterATableRestoreSucceedsOnlyIfThePaymentExists` no longer excuses the last three kept payments.
