# The status was healthy while regions drained, and `--drain` took any name

**Found by** a model following the manual of regions.

**Symptom.** After `lamina regions ohio --drain virginia,oregon`, `lamina status --wait` returned at once, while the two regions still had replicas and voters. An operator who then stopped them lost the majority. And `--drain oregno` was accepted whenever no unlisted region needed the right name.

**Cause.** A draining node counts as a copy, so no range was short of replicas. The names of `--drain` were only searched, never checked.

**Fix.** A region is a problem of the status until its last node has left, also while its drain waits for the replacement to join. A single draining node is only a warning, since `lamina drain` itself waits, and scripts of 0.3.0 may expect a healthy status meanwhile. A name with no store node is refused.

**Cost.** A repetition of the command after the region has left is refused too, because it looks like a misspelling. The alert `LaminaUnhealthy` fires for a drain of over 15 minutes.

**Tests.** In `internal/store/placement`: `TestStatusIsNotHealthyUntilDrainedRegionsHaveLeft`, `TestStatusWarnsOfADrainingNode` and `TestDrainOfAnUnknownRegionIsRefused`.
