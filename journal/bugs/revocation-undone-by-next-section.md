# A mistake in the next section kept a removed right

Found by a model testing the store.

**Symptom.** One edit removed a key's `write` right and added a key under `[[keys]]`. The first key could still write.

**Cause.** An invalid file was split only at correct `[[key]]` headers. The next key's lines made the section before them invalid, and an invalid section keeps its previous rights.

**Fix.** A section ends at any header. If a header is missing or unrecognizable, the valid lines before the second `access_key_id` apply; some may belong to the second key, so they can only remove rights. A valid section also takes precedence over an invalid copy with the same id.

**Test.** `TestMistakeInAnotherSectionKeepsRightRemoved` in `internal/api/auth`.

**Cost.** None.
