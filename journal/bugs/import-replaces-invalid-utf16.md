# An import stored U+FFFD for invalid UTF-16

Found by a model testing the operator's tools.

**Symptom.** A key with an unpaired surrogate was imported under another key, and the import completed.

**Cause.** The library's decoder substitutes U+FFFD before any check sees the text, and has no strict mode.

**Fix.** The importer's own decoder turns invalid UTF-16 into invalid UTF-8, which fails the import with the record's line.

**Cost.** None.

**Tests.** `TestUTF16IsDecodedExactlyOrRefused`.
