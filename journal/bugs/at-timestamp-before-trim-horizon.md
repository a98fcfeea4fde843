# The manual promised an error for `AT_TIMESTAMP` before the trim horizon

Found by a model testing the store.

**Symptom.** An iterator at a time before five trimmed records returned the later ones and no error. The manual said that no iterator but `TRIM_HORIZON` skips a record silently.

**Cause.** The manual was wrong. DynamoDB's reference for GetShardIterator specifies that such a time starts at the oldest retained record, and Lamina does that.

**Fix.** The manual states the rule. The server is unchanged, since an error would break programs that follow the protocol.

**Test.** `TestTrimmingFailsOnlyIteratorsThatMissedARecord` already required this result.
