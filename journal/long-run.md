# 100 minutes under faults

A model made two runs of 100 minutes on one machine: 2 API and 3 store nodes, about 20 writes a second, items of up to 330 kB, schema changes and a backup. Each store node had a disk that drops unsynced writes at a power loss. The faults were kills, pauses, partitions, erased disks and power losses. The record was checked against a serial model.

| | 86b6c45 | 1cb7bf2 |
|---|---|---|
| Faults | 185 | 249 |
| Erased disks | 13 | 15 |
| Power losses, and those of all nodes | 22, 11 | 35, 21 |
| Attempts | 2.3 million | 985,000 |
| Table restores to a time, and exports | 520, 947 | 506, 1,035 |
| Violations | 0 | 0 |
| Damaged copies of the record that the checker detected | 11 of 11 | 10 of 11 |

In the first run, the test's own disks could not be mounted for 18 minutes after one power loss, so the store ran for 82.

The second had a stream retention of 10 minutes, so dropped chunks were due for collection in its last 11 minutes, and token records expired. The test did not count the collected chunks; the final `lamina verify` passed. 1,095 retries came up to 9 minutes late, and none later. The checker missed the copy with an index query that was stale by 1 s. One rebuild of about 1,060 ranges took over 60 s, on a machine that other tests overloaded.
