# A table that was truncated while open was not repaired

Found by a model testing the store.

**Symptom.** On 0.2.0 the file stayed in use, and the status was HEALTHY for five minutes.

**Cause.** Only a wrong checksum started a search for damage, and a short read is another error.

**Fix.** 0.3.0 already reports every failed read of a table, and the search then finds the file without its footer.

**Test.** `TestTableThatIsTruncatedWhileOpenIsDamage`.
