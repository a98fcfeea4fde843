# A node of a second cluster at a reused address took writes and answered reads

**Found by** models testing the store's core.

**Symptom.** A node of a second cluster with the same certificates took over an address. Acknowledged writes were lost, reads and range copies got its rows, and hot items' writes committed in its cluster.

**Cause.** Each kind of message had to carry and check the group id itself. Appends, reads, copies and the calls between API nodes did not.

**Fix.** Both ends of a connection state their group ids (`rpc/identity.go`). On a mismatch the server runs no request, and the client closes the connection. An empty node or a new client learns its id while connections are open, so it states the id again before its next frame. A voter takes the id from its first Raft message, or when it creates the group. The sequencer keeps its own checks, since its stored state can be of another group than the process. API nodes on FoundationDB draw an id and keep it in the store. The first start after a restore replaces it, so a restored copy is another cluster. That part has run only on a model of the store.

**Cost.** Protocol version 8. An atomic load for each frame at each end. On FoundationDB, one more row, which each API node reads every 5 s.

**Tests.** `TestServerRunsNoRequestOfAnotherGroup`, `TestSecondClusterAtAStorageNodesAddressAnswersNoRead`, `TestVoterStatesItsGroupToItsPeers`, `TestAPINodeServesNoPeerOfAnotherCluster`, `TestAPINodeServesNoPeerOfAnotherExternalStore`.
