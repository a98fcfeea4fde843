# Threads stayed on the cores of an earlier cpuset

Found before the pinning of loops was released, by resizing the cpuset of a cluster under load on Linux 6.18.

**Symptom.** After the cpuset grew from two cores to four, 3 of a cluster's 55 threads still had the old two, also once the load had ended. Kubernetes' static CPU manager and `docker update` make such changes.

**Cause.** A thread that no longer runs a pinned loop gets the process's current mask. From Linux 6.2, the kernel remembers a requested mask, and intersects every later cpuset with it. Only another visit by a loop corrected the thread. The controller's thread, from which the process's mask is read, could get such a mask too, because it was locked only after the scheduler had started. That case was not observed, and would have kept every loop on the old cores.

**Fix.** The controller locks its thread before it creates the scheduler, and applies each change of its own affinity to all other threads. In the same experiment, no thread kept the old mask.

**Test.** `TestAllThreadsFollowAChangeOfTheAffinity`.
