# One API node's refusal ended a feed

**Found by** a model testing the feed.

**Symptom.** By reading, after a node's wrong clock had done the same: a node whose credentials file lacked the feed's key ended a feed that had healthy endpoints.

**Cause.** The first refusal of any endpoint was final.

**Fix.** An error of the access key, its rights or an unknown operation is final only once every endpoint has given one. Errors about the data are the same on all nodes, and stay final.

**Cost.** While one endpoint is down, a feed with a revoked key logs its retries instead of exiting.

**Test.** `TestLocalRefusalIsFinalOnlyIfEveryEndpointGivesIt`, `TestFeedAvoidsAnEndpointThatLacksItsAccessKey`.
