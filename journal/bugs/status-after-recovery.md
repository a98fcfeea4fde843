# The status after a forced recovery asked for the lost disks

**Found by** a model testing `lamina recover`. No release has it.

**Symptom.** While the recovered node waited for its former voters, `lamina status` said to start them on their existing directories, which must never return, or suggested `lamina init`.

**Cause.** Only the node's log named what it was waiting for.

**Fix.** The node's description lists the missing former voters. The status names them, and says which need an empty directory.

**Test.** `TestOutageAfterAForcedRecoveryNamesTheMissingVoters`.

**Cost.** One more optional field in the protocol, and one more call to each store node while there is no leader.
