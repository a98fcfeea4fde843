# The feed refused start times whose records it had

**Found by** a model testing the operator's tools, and one testing clients.

**How it showed.** After `lamina restore`, every time before the restore counted as trimmed. With point-in-time recovery, so did the rest of the second in which a stream was enabled.

**Cause.** Only the trimming's checkpoints could date a trim marker, and a backup omits them. In the second case, the stream's coverage was checked at the start of the whole second.

**Fix.** A trim marker holds an upper bound of its time, and coverage is checked at the requested time.

**Cost.** Six bytes in each marker, and one read for each trim. A restored marker of an earlier release has no time, and still refuses the earlier starts.

**Test.** `TestRestoredFeedStartsAtARetainedTime` and `TestFeedStartsInTheSecondInWhichItsStreamWasEnabled` in `test/backup`.
