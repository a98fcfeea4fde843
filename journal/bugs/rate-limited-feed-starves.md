# A feed's polls use up its key's rate limit

**Found by** a model testing the feed. **Open.** No fix has been tried, and the causes come from reading.

**Symptom:** Under a rate limit of its access key, a feed's own polls take every permitted call, and it stalls for tens of seconds.

**Cause:** internal/follower/scheduler.go polls the latest position every 50 ms, even while a page is outstanding, and each poll retries after 10 ms. A page's retry delay doubles to 1 s (internal/follower/endpoints.go), so it nearly always finds the token bucket empty.

**Test:** [`clients/rate_limited_feed_starves.py`](../../test/known-issues/clients/rate_limited_feed_starves.py) is expected to fail.
