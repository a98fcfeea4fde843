# ExecuteStatement omitted LastEvaluatedKey

**Found by** a model testing the store.

**Symptom.** A client that pages for as long as `LastEvaluatedKey` is present, as the API reference describes, read 10 of 25 items.

**Cause.** Only `NextToken` was returned.

**Fix.** Every page with a `NextToken` has both. One that ends between two key ranges gives the key attributes that the last range fixes.

**Test.** `TestEveryPageButTheLastHasALastEvaluatedKey`.
