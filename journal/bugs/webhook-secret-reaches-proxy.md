# A webhook's secret reached `HTTP_PROXY` unencrypted

**Found by** a model testing the feed.

**Symptom.** With `--to http://LOCALHOST`, the proxy got the bearer token.

**Cause.** The check for an unencrypted secret and `http.ProxyFromEnvironment` had different definitions of loopback.

**Fix.** A host that passes the check gets no proxy.

**Cost.** None.

**Test.** `TestWebhookOnLoopbackUsesNoProxy`.
