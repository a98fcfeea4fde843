# Names that briefly led to other nodes left the cluster without a leader

**Found by** a model testing the Helm chart.

**Symptom.** Store pods restarted with each other's IP addresses while the name records were stale for 5 s. The cluster had no leader until another restart.

**Cause.** A connection was kept by its `HOST:PORT` until it failed. All nodes have one certificate, so one to the wrong node was healthy, and the name was never resolved again.

**Fix.** The client states the address that it dialed, and the server the one that it advertises (`rpc/identity.go`). If they differ, the server answers only the four methods that a seed must answer, since a seed may be any name of a node. The client replaces such a connection after 500 ms, without failing a call. Closing it at once would have forbidden such seeds.

**Cost.** Protocol version 8. One small frame each way for a connection, and no further round trip. A seed under another name is dialed up to twice a second while it is in use.

**Tests.** `TestClusterRecoversFromNamesThatLedToOtherNodes`, `TestClientDialsAgainAfterReachingAnotherNode`, `TestSeedsMayBeOtherNamesOfNodes`.
