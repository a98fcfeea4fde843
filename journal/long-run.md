# 100 minutes under faults

A model ran commit 86b6c45 for 100 minutes on one machine: 2 API and 3 store nodes, about 20 writes a second, items of up to 330 kB, schema changes and a backup. Each store node had a disk that drops unsynced writes at a power loss.

| | |
|---|---|
| Faults | 185: kills, pauses, partitions, 13 erased disks and 22 power losses, 11 of them of all nodes |
| Checked | 2.3 million attempts against a serial model, 520 table restores, 947 exports and one restore of the cluster |
| Result | No violation. The checker detected each of 11 damaged copies of the record |

The test's own disks could not be mounted for 18 minutes after one power loss, so the store ran for 82. That covers the expiry of the first token records, but no retry was sent that late. It does not cover the collection of chunks, which takes 89 minutes and the stream retention.
