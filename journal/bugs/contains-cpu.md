# contains took seconds of CPU in one call

Found by a model testing the store.

**Symptom.** A Scan or SELECT with hundreds of `contains` terms ran until its 5 s deadline. ConditionChecks with a 2 MB constant took a hot item from about 470 writes a second to 10.

**Cause.** A term counted as three steps, whatever it searched, and a SELECT of whole keys had no limit on steps.

**Fix.** Searched bytes count as steps, in that SELECT too, so the page ends early. The constants that a write's condition scans, also through `size` or a comparison of two constants, are limited to 2 MiB. The Scan now took 0.11 s of CPU and the SELECT 0.31 s, and the hot item kept its rate. A write's condition can still search a large attribute of its item once for each term.

**Test.** `internal/api/protocol/filter_cost_test.go`.

**Cost.** A write's condition above the new limit gets `ValidationException`.

**What the first fix broke.** A model testing the store found that the 2 MiB limit also refused a legal filter, with six `contains` on one set of 360 kB. Filters no longer have the limit. Their steps end the page, which can exceed its budget by one evaluation. `TestScannedConstantsAreLimitedOnlyInWrites` shows it.
