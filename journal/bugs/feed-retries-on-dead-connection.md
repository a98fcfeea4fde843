# A feed sent every retry on one dead HTTP/2 connection

**Found by** a model testing the feed.

**Symptom.** Behind a load balancer, a feed stalled for 525 s after its connection's packets were dropped, although new connections worked.

**Cause.** Without `--tls-ca` the transport used HTTP/2, on which a timeout resets only its stream.

**Fix.** The commands use HTTP/1.1. A request that gets no answer for 30 s also closes the idle connections, of which there can be over a hundred.

**Cost.** One connection for each concurrent call, as with `--tls-ca`.

**Test.** `TestEndpointTransportDoesNotOfferHTTP2`, `TestStalledCallClosesTheIdleConnections`.
