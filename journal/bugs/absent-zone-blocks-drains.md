# An absent replica outside a zone blocked the drains inside it

Found by a model testing the fix to the [removal of a surplus replica](surplus-removal-confines-range-to-zone.md), on real processes. No release had it.

**Symptom.** Without regions, while a range kept the absent replica of another zone as a fourth, a node that drained, was down or lacked space kept its replica of that range, although its zone had empty nodes.

**Cause.** Placement refused the removal of all surplus replicas if one of them had to stay. It also took a range with four replicas for one that was moving, and started no replacement.

**Fix.** Only the absent replicas outside the zone stay, and the other surplus ones are removed. They do not count as a move when a replica must be replaced.

**Cost.** Each plan scans the replicas of a range with surplus ones once more. Such a range still does not split or move for balance.

**Test.** `TestAbsentReplicaOutsideAZoneDoesNotBlockEvacuation`.
