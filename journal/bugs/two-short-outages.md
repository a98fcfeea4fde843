# Two short outages failed an import or export

Found by a model testing the store.

**How it showed.** Two outages of 15 s, five minutes apart, failed an import and an export that had made progress between them.

**Cause.** Each job timed its own failures. One that had failed once and then waited in the queue counted the wait as an outage.

**Fix.** An import or operation stores the time of its last progress. A job's failure time restarts if there has been any since.

**Test.** `TestImportOutlastsTwoShortOutages` in `test/backup`.

**A later false alarm.** The original reproduction failed again once S3 requests had a stall timeout of 20 s. Its server is silent for 60 s in each upload, so no upload is ever acknowledged, although the server counts 30 of them. That is an outage of over five minutes, and the export rightly fails with `i/o timeout`. Its control passed only because the server recovered less than five minutes after the first timeout. With `102 Processing` every 10 s, and nothing else changed, 0.3.0 uploaded 20 files between the outages and completed with all 20,000 items (one run of each).

**Cost.** One optional stored member. A single unreadable file now fails the work five minutes after the other jobs have finished.
