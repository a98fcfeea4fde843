# A byte order mark or a stray bracket kept a removed right

Found by a model testing the clients, and from reading.

**Symptom.** An edit removed a key's `write` right and made the credentials file invalid. The key could still write if its header followed a byte order mark or was `[["key"]]`, or if a line with only `[` preceded its secret or was inside a list.

**Cause.** The first two are valid TOML, but the code that splits an invalid file did not recognize them as headers. The third cut the section short. Each made the section invalid, so it kept its previous rights.

**Fix.** Both spellings are headers. An invalid section is parsed again without lines that hold only brackets, and can then lose rights but gain none.

**Test.** `TestMistakeInAnotherSectionKeepsRightRemoved` in `internal/api/auth`.

**Cost.** None.
