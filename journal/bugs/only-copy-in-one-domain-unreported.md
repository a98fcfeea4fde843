# The status did not report that one zone or region had the only copy

Found by a model testing the manual's caveats, on real processes.

**Symptom.** Once a full log was trimmed on the flushes of one region or zone, its loss lost acknowledged writes. The status had no problem for that. Beside a witness the trim even raised the tolerance of node failures, which ended the critical alert.

**Cause.** The risk was only a region's reason in parentheses, with no metric. It covered no zone, and no replica that ran but was behind the trim version.

**Fix.** The status has a problem for each zone or region outside which no replica can be restored from its disk and the log. `lamina_cluster_single_domain_ranges` counts those ranges, for the critical alert `LaminaWritesInOneDomain`. Writes continue, since stopping them would break the promise to survive one loss.

**Cost.** A cluster in one zone also has the alert while its ranges first spread to a second.

**Tests.** `TestOnlyCopyInOneDomainIsAProblemUntilAnotherHasCaughtUp`, `TestAlertsFireWhenExpected`.
