# A CSV header multiplied an import's memory

**Found by** a model testing the API's limits.

**How it showed.** A valid 2 MB file whose header ended in 16,383 commas took each API node past 2 GiB in turn.

**Cause.** A batch was bounded by the text of its rows, but each row also took memory from the header: room for every column, blank ones included, and the names of its attributes.

**Fix.** A row allocates only its non-empty fields, blank columns at the end are dropped, and attribute names count towards the size of a batch.

**Test.** `TestHeaderDoesNotMultiplyTheMemoryOfABatch`.
