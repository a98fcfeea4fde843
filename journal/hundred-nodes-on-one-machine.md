# 100 nodes on one machine, through the loss of zones

A model ran commit 1cb7bf2 for 4 minutes with 40 API and 60 store nodes on one machine of 32 cores, which other tests loaded too. Ranges split at 2 MiB, and there were 2,250 at the end. The load was about 30 writes a second, with schema changes and a backup.

| | |
|---|---|
| Faults | The 33 nodes of one zone were killed, and started again after 85 s. Then those of another zone |
| Checked | 62,350 attempts against a serial model |
| Result | No violation. The checker detected each of 11 damaged copies of the record |
| Stalls | Two, of 1.8 and 1.4 s, as the second zone returned. The slowest write took 5.2 s with its retries |

The run says nothing about throughput, or about a network between machines.
