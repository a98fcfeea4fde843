# The status hid a missing voter whose address another node had

**Found by** a model testing the store, on real processes.

**Symptom.** One voter was lost and another had [restarted](restart-beside-a-down-voter.md). A node with a new name at the lost one's address did not end the outage, and the status showed every node as up.

**Cause.** A cold start counts voters by name, but the status and the log listed addresses.

**Fix.** Both name the voters that do not answer, and the status says to start a node under that name.

**Test.** `TestOutageNamesAVoterWhoseAddressAnotherNodeHas`.

**Cost.** One more optional field in the protocol.
