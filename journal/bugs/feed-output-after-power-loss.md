# `lamina feed --output` trusted its last line after a power loss

**Found by** a model testing the feed, with files that it damaged as a power loss can. It was never released.

**Symptom.** With zeros in place of a block before the last line, the feed continued after that line, and the transactions in the block were lost with no error. With zeros at the end, it refused the file until someone cut it by hand.

**Cause.** It read only the end of the file. But only the lines up to the saved cursor are synced, and a file system may store later blocks in any order.

**Fix.** It searches the lines after the saved cursor for a zero byte, which JSON never has, and continues after the last whole line before it. A file without any cursor is still refused unchanged.

The same trial showed that one path for `--output` and `--cursor-file` replaced the lines with the cursor, with exit code 0. That is now an error.

**Tests.** `TestOutputContinuesAfterItsLastWholeLineOrALaterSavedCursor`, `TestLostBlockIsFoundAtAnyAlignment` and `TestOutputCannotBeItsOwnCursorFile`.
