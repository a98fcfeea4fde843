# The fraud-check example's first run could skip payments

Found twice, each time by a model testing it.

**Symptom.** The consumer stored its start, and was cut off before its first page for longer than the retention. The payments of that time got no verdict, and no error.

**Cause.** Until it had read a page, a first run followed the trim horizon, so that a trim just after its start would not end it. The horizon could pass records that are newer than the run.

**First fix.** The consumer of shards followed the horizon for only a minute. Counting its search for the start positions in that minute kept it from ever starting on 128 busy shards at a round trip of 130 ms. The move to the feed deleted that limit with its test, and read `oldest` a second time, which brought the bug back. That was never released.

**Fix.** The first run continues from the cursor that it has stored. [The next trim no longer passes `oldest`](feed-oldest-overtaken-by-trimming.md), so it need not follow the horizon.

**Test.** `TestFirstRunSkipsOnlyRecordsOlderThanItself`.
