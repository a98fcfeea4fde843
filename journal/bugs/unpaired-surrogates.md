# Keys with different unpaired surrogates overwrote each other

Found by a model testing the store.

**Symptom.** Two puts with the keys `shop-\ud83d` and `shop-\ud83e` succeeded, and left one item.

**Cause.** The JSON tokenizers replace such an escape by U+FFFD before the check for valid UTF-8.

**Fix.** One check of the raw text refuses the escape, in every request and in every line of a JSON import. So it also covers names, tokens and statements. Strings are stored as UTF-8, which cannot hold a lone surrogate.

**Test.** `TestUnpairedSurrogatesAreRefused` in `internal/api/protocol`, and a case in `internal/table/importer/source/source_test.go`.

**Cost.** Such a request used to succeed with changed text. An item that it stored has U+FFFD in that position.
