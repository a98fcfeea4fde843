# Nodes that nobody could reach counted as healthy

**Found by** a model testing the store.

**Symptom.** In 0.2.0, added nodes whose advertised addresses refused connections were "up". The status tolerated a failure, and stopping one node failed every write.

**Cause.** A node was live if its own reports arrived.

**Fix.** It was already fixed when it was examined: the leader calls a node's advertised address before it registers, and then once a second.

**Tests.** `TestNodeThatRefusesConnectionsDoesNotJoin`, which was added for this case, and `TestNodeThatLosesItsAddressIsDown`.
