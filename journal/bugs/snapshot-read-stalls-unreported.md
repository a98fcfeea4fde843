# A snapshot whose read had no answer stalled without a warning

**Found by** a model reading the code, and shown with a test.

**Symptom.** While no replica answered a snapshot's read, the status said only that a snapshot was in progress. Nothing expires until it is complete.

**Cause.** The warning covered only the confirmation of a page. The read had no timeout, so it never failed, and its node kept the job.

**Fix.** The read ends within 30 s. As after a failed confirmation, the node saves its pages and the cause, and releases the job, and the status warns.

**Test.** `TestSnapshotWhoseReadIsUnansweredIsReported`.

**Cost.** The warning lasts until that part of the snapshot is tried again.
