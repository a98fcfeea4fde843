# The fraud-check example's first run could skip payments

Found by a model testing the store.

**Symptom.** The consumer stored its start, and was cut off before its first page for longer than the retention. The payments of that time got no verdict, and no error.

**Cause.** Until it has read a page, a first run [follows the trim horizon](fraudcheck-skipped-payments.md). That had no time limit, so the horizon could pass records that are newer than the run.

**Fix.** It follows the horizon for one minute after it has found its start positions, and then exits with the error for lost records. The first fix counted that search too. A model testing it showed that the consumer then never started on 128 busy shards at a round trip of 130 ms.

**Test.** `TestFirstRunSkipsOnlyRecordsOlderThanItself`.

**Cost.** This assumes a retention above the search plus a minute. With a retention of 65 s and a search of 70 s, payments of the run's first seconds had expired before it read any, and got no verdict and no error. A first run that needs over a minute for its first pages, while records expire, exits.
