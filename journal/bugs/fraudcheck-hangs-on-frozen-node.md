# The fraud check stopped while one API node was frozen

**Found** by a model testing the clients. Behind a TCP load balancer, a payment had no verdict 90 s after another node was paused.

**Cause.** Only the example's own feed request had a timeout. The Go SDK has none by default, so a call on a pooled connection to the frozen node never returned.

**Fix.** The examples' shared configuration gives every attempt 10 s.

**Test.** `TestCallToAFrozenNodeFailsWithATransientError` in `examples/endpoint`.
