# The benchmark's draws depended on the scheduling

**Found** in CI: `TestEachCorruptionFailsItsChecks/duplicate_has_another_result` failed in 3 of 137 runs with one seed, because the run sent no duplicate.

**Cause.** Each worker had its own random source, and the scheduling decides which worker gets a call. So the seed fixed the payments, but not their duplicates or the targets of reads.

**Fix.** A worker seeds its source from the run's seed and the call's kind and intended time. The test, its seed and the distributions are unchanged.
