# Bounding the cost of a small request

## Problem

The limits on a request count bytes, but cost did not follow bytes. A 37 kB transaction whose conditions index long lists took 13 s of CPU, and a Scan with a large legacy `IN` filter 92 s, both past the 5 s deadline. A BatchGetItem of 804 bytes returned 736 MB, because `1e125` counts as a few bytes of an item but is returned with 126 digits.

## CPU

We could have checked the deadline inside the evaluator. That bounds one call to 5 s, but a few such calls still occupy a node, and every ordinary condition pays for the check. We removed the products instead:

- An encoded list can only be walked, so each path walked it again. `item.Lookup` indexes a container once per evaluation.
- A legacy `IN` compared each item with each candidate. It is now a hash set.
- Nested `list_append` calls copied their operands at each level. They are flattened.
- One long `ExpressionAttributeNames` entry could be used hundreds of times. Names are now counted at each use, up to 1 MiB.

`BenchmarkCostlyExpressions` on an idle 32-core machine, in ms; median and range of three runs:

| Case | Before | After |
|---|---|---|
| Conditions that index long lists | 4,335 (4,158–4,539) | 113 (111–137) |
| `contains` | 2,102 (2,061–2,329) | 146 (136–174) |
| `size` | 1,076 (1,068–1,087) | 85 (82–112) |
| Legacy `IN` in a filter | 398 (393–425) | 17 (8–21) |
| Legacy `IN` in `Expected` | 141 (140–146) | 12 (8–12) |

One product is inherent: terms times items. A page therefore ends after 8 million filter steps, and checks its deadline at each item. Clients already have to accept short pages.

## Response size

| Option | Outcome |
|---|---|
| Return numbers with an exponent | Rejected: DynamoDB returns all digits, and applications compare the strings |
| Stream the response | Rejected: `x-amz-crc32` is a header, and the client would still receive 736 MB |
| Encode, and cut when the buffer is too large | Rejected: a cursor and the consumed capacity are settled before encoding |
| Measure the JSON from the encoded item | Kept. `item.MeasureJSON` allocates nothing, and `item.MaxJSONSize` bounds it from the item's size |

Pages and batches end at a size in JSON that ordinary items cannot reach. TransactGetItems has no way to return a part, so it is refused. The test's largest response had been 75 MB.
