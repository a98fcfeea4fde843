# How closely to follow DynamoDB

## Problem

Applications should need only a new endpoint, and we cannot call DynamoDB to compare. The public suite paritysuite/dynamodb-conformance records its answers; 1,808 of its tests apply to us. Its error-message tests were read while the request validation was written, so the result is not a held-out score.

The first full run passed 1,694 (93.7%).

## What it found

Differences in behaviour, all fixed:

- A table call with another account's ARN returned HTTP 500, because an error type crossed a layer without being converted.
- We had guessed that a filter on an unprojected attribute makes a local index fetch the item. In DynamoDB a Query refuses it, and a Scan sees the attribute as absent unless the output causes a fetch.
- Setting an index key to an empty constant is a request error, also in a transaction; we had cancelled the transaction.
- An expression value may nest one level deeper than an item.

The rest was wording and the order in which faults are reported. DynamoDB has two generations of request validation, and falls back to the older one for very deeply nested JSON. We follow that with one depth check that only error paths run (`protocol/wording.go`). It is of little use to applications, but about 20 tests depend on it. The newer generation also stops at the first of some faults where the older lists them all; applying that to both fixed one test and broke five.

## What we left

| Difference | Tests | Why |
|---|---|---|
| A Scan pays a unit for each physical partition | 16 | We would have to invent four partitions only to inflate a reported number |
| Hash order among equal index keys | 12 | Undocumented, and a hash in every index key adds bytes to every write |
| `CREATING` and `DELETING` states | 10 | They would be an artificial delay |
| Any update of an item with an old, wrong-typed index key is refused | 1 | Adding an index should not make unrelated updates fail |

With the smaller differences in docs/guide/compatibility.md, that leaves 1,763 (97.5%).

## Refusing only on evidence

0.2.0 added about twenty refusals from memory of DynamoDB's messages. One was wrong: DynamoDB accepts `BillingMode=PAY_PER_REQUEST` beside a new index. A wrong refusal breaks a working program, and a wrong acceptance breaks none, so each was checked again.

| Refusal | Evidence | Decision |
|---|---|---|
| A throughput change beside an index's creation or deletion; `OnDemandThroughput` with no maximum; a tag with no `Value` | The SDK's reference | Kept |
| A view type on a disabled stream; an index update with no setting | The suite | Kept |
| A key attribute with a new type; two changes of one index; a maximum of 0, or on a provisioned table; an encryption key with encryption off | None found, but the request has no single meaning | Kept |
| Tag characters; unchanged throughput; an empty or lower `WarmThroughput` | Only our memory of DynamoDB's documented errors | Kept, unconfirmed |
| A billing change beside a new index; a stream change beside an index or a throughput change; an empty list of tags | None | Accepted again |
