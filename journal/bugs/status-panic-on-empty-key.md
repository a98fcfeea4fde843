# `lamina status` panicked after a snapshot began

**Found by** a model testing the operator's tools, in unreleased code.

**How it showed.** The command panicked just after some backup snapshots started, with no fault.

**Cause.** A snapshot reads from the empty key. Storage sampled that key as hot, and the search for hot items read its first byte.

**Fix.** The empty key belongs to no table or index.

**Test.** `TestShortKeysHaveNoOwner`.
