# A second restart forgot a dropped log role

**Found by** a model reviewing [role changes](drain-and-role-change-stop-service.md), and shown in the placement model.

**Symptom.** A node dropped its log role and restarted again before the next flush. The leader then no longer counted its copy of the unflushed batches as lost. So the status could overstate the tolerance, and another node could drop the role too.

**Cause.** A registration carried `BatchLossVersion` over only if the node had the log role.

**Fix.** It always does.

**Test.** `TestDroppedLogRoleCountsAsAFailureAcrossRestarts`.

**Cost.** None.
