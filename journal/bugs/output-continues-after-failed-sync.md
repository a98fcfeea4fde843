# `--output` continued after lines that were not on the disk

**Found by** a model testing the feed.

**Symptom.** On a thin volume that was full for a moment, a sync failed and the feed was restarted. After a remount the file had 40 of 140 payments.

**Cause.** After a failed writeback Linux keeps the pages readable, but marks them as clean. The restart read their lines, and its next sync succeeded without them.

**Fix.** At its start the sink writes the lines after the saved cursor onto themselves, and syncs them. Truncating them would have shown them twice to a reader of the file.

**Cost.** A start writes about one second of lines again.

**Test.** `TestLinesOfAFailedSyncReachTheDiskBeforeTheFeedContinues`.
