# Two short outages failed an import or export

Found by a model testing the store.

**How it showed.** Two outages of 15 s, five minutes apart, failed an import and an export that had made progress between them.

**Cause.** Each job timed its own failures. One that had failed once and then waited in the queue counted the wait as an outage.

**Fix.** An import or operation stores the time of its last progress. A job's failure time restarts if there has been any since.

**Test.** `TestImportOutlastsTwoShortOutages` in `test/backup`.

**Cost.** One optional stored member. A single unreadable file now fails the work five minutes after the other jobs have finished.
