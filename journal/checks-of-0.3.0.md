# The last checks of 0.3.0

All ran on one machine.

| Check | Commit | Result |
|---|---|---|
| Simulation, seeds 30000 to 31999 | ac9c3a9 | None failed |
| `make fdb`, FoundationDB 7.3.69 | 6d8eec8 | Passed |
| Clients' requests under kills, pauses, partitions and power loss, with 3, 6 and 9 store nodes | ac9c3a9 | No violation in 388,938 attempts under 223 faults |
| The same, with 6 store nodes | ab576cd | No violation in 151,622 attempts, with 14 power losses and 45 partitions |

Models that wrote none of the fixes ran the last two. Their checker detected 32 of 33 planted errors. It does not cover wrong clocks, token expiry, chunk collection, rights, upgrades, memory or FoundationDB. Two small changes followed ac9c3a9: a [bound in admission control](bugs/partly-cut-off-leader-throttles-writes.md), and the [backup's rule for a second fast clock](bugs/second-fast-clock-refuses-next-hour.md).

Every review found more bugs, so the [known issues](../README.md#known-issues) are probably not all of them. The latest ones needed a clock fault, or several faults together.
