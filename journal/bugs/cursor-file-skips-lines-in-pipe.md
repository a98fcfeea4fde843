# `--cursor-file` skipped the lines in a pipe

**Found by** a model testing the feed.

**Symptom.** A reader exited after 5 of 100 lines, and the restarted feed never printed the other 95. A redirected file could lose lines in a power loss.

**Cause.** The cursor was saved once its line was written to standard output.

**Fix.** A regular file is synced before each save. A pipe or socket is refused: counting the bytes that have left a pipe would still miss those in the reader's buffer.

**Cost.** `--cursor-file FILE | READER` no longer starts. The reader stores each line's `Cursor`, or reads the file of `--output`.

**Test.** `TestCursorFileIsRefusedForAPipe`, `TestCursorIsNotSavedWithoutASyncOfRedirectedOutput`.
