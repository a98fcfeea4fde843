# A client that only wrote stayed throttled (fixed)

**Found by** a test with full log disks in two regions. It needs regions, so no release has it.

**Symptom.** The disks had space again and the status was healthy, but a store client refused every commit until it made a read.

**Cause.** A client learns the admission state only from the leader. This one took its read versions from a local voter, and refused its commits itself, so it never called the leader.

**Fix.** A refused commit starts a read version request, unless the state is recent or a request is in progress.

**Test.** `TestClientThatOnlyWritesLearnsThatThrottlingHasEnded`.
