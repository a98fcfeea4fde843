# A silent first name server blocked all new connections

**Found by** a model reviewing the timeouts.

**Symptom.** While the first of two name servers was silent, a restarted API node never served.

**Cause.** A dial had 2 s, including the lookup. The resolver asks the second server after 5 s, and each dial started again with the first.

**Fix.** A lookup outlasts its dial (`platform/hostcache`). Every dial still looks the name up, but uses the previous result after 250 ms, or if the name servers fail. The connection's handshake makes an outdated address harmless. The restarted node served after 5.3 s.

**Cost.** A name's IP addresses are tried in turn, each with an equal share of the 2 s. Before, IPv4 and IPv6 were raced after 300 ms.

**Test.** `TestResolutionFollowsSlowAndFailingNameServers`.
