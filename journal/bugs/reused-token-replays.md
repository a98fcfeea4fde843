# A token that is reused after ten minutes replays (only the manual is fixed)

**Found by** a model testing the store.

**Symptom.** A write that reused a token after 11 minutes got success and was not applied. The manual called it a new write, as it is in DynamoDB.

**Cause.** A token's record is kept for 44 to 88 minutes, so that a late retry from a client with a fast clock cannot apply twice. An equal new request looks like such a retry.

**Fix.** The behavior is unchanged. The [guarantees](../../docs/guide/guarantees.md) no longer promise a new write, and the [differences](../../docs/guide/compatibility.md) and the [migration guide](../../docs/guide/migrating.md) state the 88 minutes.

**Test.** None for a reuse after 11 minutes. `TestCoordinatorFailsOverAndTokensExpire` checks a replay at the end of the window, and that the records then expire.
