# HAProxy answered 503 for a committed payment

Found by a model testing the store.

**Symptom.** During an outage of the store, a payment committed without a reply. The SDK's last retry got HAProxy's own 503, which the manual defines as "wrote nothing".

**Cause.** `/ready` fails on all API nodes at once, so the retry reached no node that could turn its refusal into `OutcomeUnknown`.

**Fix.** `deploy/haproxy.cfg` replaces HAProxy's own 408, 500, 502, 503 and 504 by `OutcomeUnknown`, from `deploy/outcome-unknown.http`. The deployment guide gives the rule for other load balancers.

**Test.** `TestHAProxyWithoutReadyNodeFinishesCallsAndReportsOutcomeUnknown` and `TestHAProxyReportsLostReplyAsOutcomeUnknown` in `test/sdk`.

**Cost.** One more file to install. Reads and first attempts that reach no node also get `OutcomeUnknown`.
