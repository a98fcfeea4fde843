# A node that had restarted on a full disk was refused after a move

**Found** by a model testing the [guard against copies](copy-leads-api-nodes-to-original.md), before its release. After `lamina set-address`, the node's only directory was called an outdated copy.

**Cause.** The node could not record the epoch of its last registration, so its directory kept an earlier one.

**Fix.** The epoch has its own file, `registration.json`, which is removed if it cannot be written. An unknown epoch refuses nothing.

**Limit.** A crash between the registration and that write still needs `--allow-outdated` for a move before the next start. The error names that flag.

**Test.** `TestNodeThatHasRestartedOnAFullDiskCanMove` in `internal/store`.
