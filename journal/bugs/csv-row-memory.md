# One large CSV row exhausted each API node's memory

**Found by** a model testing the store.

**Symptom.** A 38 kB gzipped CSV file with one row of 36 MiB took each API node past 2 GiB in turn. Blank lines in a JSON import failed payments.

**Cause.** A row had no size limit, and a job no attempt limit. Admission and cancellation applied only to records, so blank lines were free.

**Fix.** A row has at most 1 MiB, and a job fails after five node crashes without progress. Admission and cancellation [apply to the decompressed text](../import.md#files-with-two-readings). A wide header needed [another fix](csv-header-memory.md).

**Tests.** `TestRowOfDelimitersNeedsLittleMemory`, `TestJobFailsAfterFiveCrashesWithoutProgress`, `TestBlankLinesStopWithTheContext`.
