# The loss and return of the leader's zone at full size

The output of `test/measure/many-machines/report.py` for commit e059c36. [Where the time goes](../where-the-time-goes-0.3.0.md) summarizes it.

sequencer=5,log=15,storage=40,api=40,generator=40; 10,000,000 accounts; 0 violations

## 550,000 calls/s offered, 551,015 answered: write 80 / 242; read 37 / 143 ms; 108 cores, 691 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.28, 0.30, 0.81 | 44% | 0.93 | 0.98, 3.35 | 0.04 | 21%, 79% | 7% | 5,829, 10,296 | 10.0 |
| log | 0.51, 0.57, 0.60 | 25% | 0.64 | 0.36, 1.46 | 0.06 | 50%, 57% | 20% | 4,189, 4,483 | 39.7 |
| storage | 1.07, 1.84, 2.15 | 21% | 0.64 | 0.13, 2.28 | 0.52 | 68%, 81% | 2% | 3,873, 4,494 | 7.5 |
| api | 1.27, 1.40, 1.60 | 24% | 0.95 | 0.24, 2.07 | 0.88 | 38%, 54% | 0% | 27,664, 32,927 | 22.6 |
| generator | 0.78, 0.86, 1.06 | 35% | 0.76 | 0.32, 1.92 | 0.52 | 0%, 0% | 0% | 17,345, 19,073 | 12.1 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 1,979 | 70.8 / 244.2 | 69.1, 80.4, 167.1 | 77, 2.07, 0.98 |
| api_request_duration_seconds:operation="GetItem" | 8,155 | 24.1 / 98.8 | 23.3, 30.8, 65.6 | 77, 2.07, 0.98 |
| store_step_seconds:step="version" | 109 | 14.3 / 70.7 | 13.9, 18.2, 32.2 | 77, 2.07, 0.98 |
| store_step_seconds:step="read" | 2,775 | 6.5 / 42.0 | 6.2, 8.5, 20.7 | 77, 2.07, 0.98 |
| store_step_seconds:step="append" | 117 | 9.9 / 36.6 | 9.5, 12.2, 26.1 | 77, 2.07, 0.98 |
| store_step_seconds:step="submit" | 118 | 27.2 / 124.4 | 26.8, 31.6, 46.5 | 77, 2.07, 0.98 |
| sequencer_commit_seconds | 293 | 9.2 / 57.8 | 9.2, 9.2, 9.2 | 0, 2.83, 0.81 |
| sequencer_sync_seconds | 232 | 0.6 / 14.2 | 0.5, 1.5, 1.7 | 3, 3.35, 0.28 |
| log_sync_seconds | 501 | 0.6 / 6.4 | 0.7, 1.0, 1.4 | 16, 1.46, 0.51 |
| storage_version_wait_seconds | 392 | 4.0 / 39.0 | 3.9, 5.7, 14.3 | 59, 2.28, 1.19 |
| storage_read_duration_seconds | 2,764 | 0.1 / 1.7 | 0.1, 0.1, 0.2 | 36, 1.34, 1.64 |
| storage_step_duration_seconds | 285 | 0.4 / 6.2 | 0.4, 0.6, 0.6 | 57, 0.49, 1.10 |

Bare round trips: api to leader 7.0 / 24.9; api to log 3.4 / 24.0; api to sequencer 3.8 / 32.7; api to storage 3.2 / 30.9; generator to api 3.8 / 29.2
Keys/s of a storage node: median 106,954, max 121,532. Repeated reads: 54,299/s.

## 55,000 calls/s offered, 67,635 answered: write 37 / 80; read 15 / 41 ms; 55 cores, 142 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.32, 0.34, 0.58 | 55% | 1.29 | 2.19, 2.83 | 0.09 | 26%, 44% | 15% | 7,771, 18,622 | 3.7 |
| log | 0.26, 0.29, 0.31 | 50% | 0.62 | 0.26, 1.81 | 0.04 | 21%, 29% | 21% | 4,292, 4,776 | 6.3 |
| storage | 0.70, 1.45, 1.90 | 29% | 0.59 | 0.25, 2.12 | 0.28 | 29%, 54% | 2% | 2,888, 3,479 | 5.4 |
| api | 0.38, 0.44, 0.47 | 28% | 0.70 | 0.19, 1.84 | 0.06 | 8%, 10% | 0% | 6,417, 7,145 | 3.2 |
| generator | 0.27, 0.33, 0.41 | 50% | 0.31 | 0.24, 2.03 | 0.06 | 0%, 0% | 0% | 2,624, 2,844 | 1.4 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 198 | 34.2 / 91.3 | 34.0, 37.7, 45.3 | 87, 1.84, 0.38 |
| api_request_duration_seconds:operation="GetItem" | 812 | 11.5 / 40.0 | 11.5, 14.4, 17.7 | 99, 1.79, 0.37 |
| store_step_seconds:step="version" | 214 | 6.4 / 23.3 | 6.2, 8.2, 11.6 | 99, 1.79, 0.37 |
| store_step_seconds:step="read" | 1,869 | 3.5 / 25.1 | 3.4, 4.6, 6.9 | 87, 1.84, 0.38 |
| store_step_seconds:step="append" | 138 | 4.7 / 17.1 | 4.6, 6.0, 9.9 | 87, 1.84, 0.38 |
| store_step_seconds:step="submit" | 138 | 11.6 / 39.5 | 11.4, 12.9, 16.8 | 87, 1.84, 0.38 |
| sequencer_commit_seconds | 422 | 6.4 / 22.8 | 6.4, 6.4, 6.4 | 0, 1.47, 0.58 |
| sequencer_sync_seconds | 341 | 0.6 / 7.6 | 0.7, 0.8, 0.9 | 2, 2.31, 0.34 |
| log_sync_seconds | 638 | 0.4 / 3.7 | 0.4, 0.6, 1.4 | 8, 1.81, 0.29 |
| storage_version_wait_seconds | 583 | 2.2 / 12.5 | 2.2, 2.6, 2.8 | 22, 0.20, 1.71 |
| storage_read_duration_seconds | 1,882 | 0.0 / 0.6 | 0.0, 0.1, 0.1 | 51, 0.23, 1.90 |
| storage_step_duration_seconds | 412 | 0.1 / 0.7 | 0.1, 0.1, 0.1 | 41, 0.08, 0.40 |

Bare round trips: api to leader 2.9 / 16.8; api to log 2.2 / 15.2; api to sequencer 3.5 / 22.7; api to storage 2.3 / 19.6; generator to api 2.0 / 14.5
Keys/s of a storage node: median 11,284, max 15,006. Repeated reads: 2,806/s.

## 550,000 calls/s offered, 535,029 answered: write 50 / 168; read 23 / 117 ms; 115 cores, 642 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.35, 0.37, 0.77 | 43% | 1.14 | 1.22, 1.82 | 0.05 | 28%, 57% | 14% | 8,356, 14,226 | 9.1 |
| log | 0.50, 0.55, 0.58 | 22% | 0.61 | 0.27, 1.64 | 0.05 | 48%, 60% | 13% | 4,156, 4,687 | 40.8 |
| storage | 1.25, 1.87, 2.10 | 22% | 0.67 | 0.19, 2.22 | 1.01 | 83%, 94% | 3% | 4,603, 5,847 | 9.9 |
| api | 1.27, 1.40, 1.48 | 26% | 1.01 | 0.15, 1.77 | 0.92 | 38%, 47% | 0% | 25,068, 29,418 | 22.6 |
| generator | 0.79, 0.91, 1.13 | 35% | 0.81 | 0.18, 2.06 | 0.56 | 0%, 0% | 0% | 15,928, 20,384 | 12.1 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 1,973 | 44.5 / 157.2 | 43.4, 62.1, 87.4 | 97, 1.77, 1.02 |
| api_request_duration_seconds:operation="GetItem" | 8,129 | 18.1 / 75.2 | 17.7, 22.2, 37.4 | 97, 1.77, 1.02 |
| store_step_seconds:step="version" | 108 | 6.3 / 25.7 | 6.3, 9.8, 16.4 | 97, 1.77, 1.02 |
| store_step_seconds:step="read" | 3,227 | 8.2 / 113.7 | 7.9, 10.7, 17.0 | 97, 1.77, 1.02 |
| store_step_seconds:step="append" | 119 | 9.0 / 33.2 | 8.6, 12.4, 17.8 | 97, 1.77, 1.02 |
| store_step_seconds:step="submit" | 119 | 8.7 / 25.5 | 8.6, 11.4, 15.8 | 97, 1.77, 1.02 |
| sequencer_commit_seconds | 473 | 3.5 / 8.0 | 3.5, 3.5, 3.5 | 0, 0.14, 0.77 |
| sequencer_sync_seconds | 432 | 0.5 / 5.0 | 0.5, 0.6, 0.7 | 2, 1.82, 0.37 |
| log_sync_seconds | 503 | 0.5 / 5.7 | 0.5, 1.0, 1.4 | 8, 1.64, 0.48 |
| storage_version_wait_seconds | 541 | 3.7 / 147.4 | 3.2, 7.9, 75.8 | 36, 2.22, 1.37 |
| storage_read_duration_seconds | 3,227 | 0.1 / 3.0 | 0.1, 0.1, 0.2 | 37, 0.23, 2.03 |
| storage_step_duration_seconds | 472 | 0.3 / 5.1 | 0.3, 0.4, 0.5 | 22, 0.38, 1.87 |

Bare round trips: api to leader 2.2 / 7.2; api to log 3.2 / 19.1; api to sequencer 3.7 / 22.6; api to storage 3.6 / 31.1; generator to api 3.1 / 35.5
Keys/s of a storage node: median 102,839, max 123,371. Repeated reads: 48,477/s.

## 550,000 calls/s offered, 550,056 answered: write 45 / 209; read 22 / 160 ms; 110 cores, 676 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.37, 0.37, 0.73 | 42% | 1.08 | 0.34, 2.25 | 0.04 | 29%, 56% | 12% | 7,916, 14,396 | 9.6 |
| log | 0.47, 0.53, 0.58 | 22% | 0.57 | 0.18, 1.07 | 0.04 | 44%, 55% | 11% | 4,131, 4,496 | 38.3 |
| storage | 1.24, 1.78, 2.01 | 21% | 0.68 | 0.19, 2.16 | 0.65 | 77%, 92% | 3% | 4,115, 5,179 | 7.2 |
| api | 1.20, 1.39, 1.47 | 24% | 0.96 | 0.18, 1.90 | 0.89 | 36%, 48% | 0% | 22,578, 26,751 | 22.6 |
| generator | 0.80, 0.87, 1.13 | 35% | 0.74 | 0.26, 2.23 | 0.51 | 0%, 0% | 0% | 15,636, 23,177 | 12.0 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 1,973 | 39.8 / 128.9 | 38.9, 55.9, 81.6 | 99, 1.90, 0.98 |
| api_request_duration_seconds:operation="GetItem" | 8,157 | 16.8 / 67.2 | 16.2, 21.6, 35.4 | 99, 1.90, 0.98 |
| store_step_seconds:step="version" | 110 | 6.1 / 26.9 | 6.0, 11.6, 14.8 | 99, 1.90, 0.98 |
| store_step_seconds:step="read" | 2,945 | 6.5 / 38.9 | 6.2, 10.1, 14.9 | 99, 1.90, 0.98 |
| store_step_seconds:step="append" | 119 | 7.8 / 30.5 | 7.4, 11.5, 16.8 | 99, 1.90, 0.98 |
| store_step_seconds:step="submit" | 119 | 8.0 / 26.3 | 7.9, 11.8, 16.5 | 99, 1.90, 0.98 |
| sequencer_commit_seconds | 475 | 3.2 / 7.8 | 3.2, 3.2, 3.2 | 0, 0.10, 0.73 |
| sequencer_sync_seconds | 443 | 0.4 / 3.9 | 0.4, 0.5, 0.9 | 1, 2.25, 0.37 |
| log_sync_seconds | 522 | 0.4 / 3.9 | 0.4, 0.7, 0.9 | 13, 1.07, 0.47 |
| storage_version_wait_seconds | 405 | 2.8 / 25.3 | 2.7, 3.6, 16.3 | 36, 2.16, 1.40 |
| storage_read_duration_seconds | 2,949 | 0.1 / 1.5 | 0.1, 0.1, 0.2 | 43, 0.20, 1.87 |
| storage_step_duration_seconds | 474 | 0.3 / 3.0 | 0.3, 0.4, 0.6 | 57, 1.65, 1.35 |

Bare round trips: api to leader 2.3 / 13.6; api to log 3.0 / 19.8; api to sequencer 3.6 / 26.5; api to storage 3.1 / 27.0; generator to api 3.1 / 40.0
Keys/s of a storage node: median 102,025, max 128,662. Repeated reads: 50,458/s.

## 550,000 calls/s offered, 535,773 answered: write 100 / 3015; read 63 / 3015 ms; 101 cores, 714 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.33, 0.41, 1.02 | 42% | 0.78 | 0.11, 1.27 | 0.01 | 16%, 67% | 6% | 6,153, 8,002 | 14.2 |
| log | 0.49, 0.59, 0.67 | 23% | 0.41 | 0.07, 0.72 | 0.03 | 44%, 60% | 12% | 3,813, 4,419 | 37.6 |
| storage | 1.16, 1.79, 2.02 | 20% | 0.36 | 0.09, 2.16 | 0.37 | 76%, 92% | 2% | 2,442, 3,260 | 7.0 |
| api | 1.85, 2.15, 2.32 | 22% | 0.69 | 0.18, 1.72 | 1.43 | 66%, 95% | 0% | 42,276, 53,457 | 33.3 |
| generator | 0.95, 1.08, 1.33 | 34% | 0.69 | 0.25, 1.99 | 0.61 | 0%, 0% | 0% | 17,912, 19,127 | 13.2 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 2,258 | 94.7 / 598.6 | 100.0, 3750.0, 4017.9 | 81, 0.03, 0.08 |
| api_request_duration_seconds:operation="GetItem" | 9,273 | 43.5 / 424.7 | 48.3, 3750.0, 4172.5 | 99, 0.09, 0.08 |
| store_step_seconds:step="version" | 127 | 2.4 / 48.3 | 7.7, 16.6, 39.1 | 64, 1.72, 1.59 |
| store_step_seconds:step="read" | 1,246 | 9.9 / 585.7 | 11.6, 585.7, 585.7 | 78, 0.01, 0.08 |
| store_step_seconds:step="append" | 80 | 11.4 / 54.5 | 13.2, 585.7, 585.7 | 75, 0.04, 0.09 |
| store_step_seconds:step="submit" | 96 | 17.4 / 77.3 | 16.4, 23.3, 585.7 | 60, 0.26, 0.08 |
| sequencer_commit_seconds | 345 | 6.0 / 28.9 | 6.0, 6.0, 6.0 | 1, 1.27, 1.02 |
| sequencer_sync_seconds | 267 | 0.5 / 6.8 | 0.5, 0.6, 0.8 | 1, 1.27, 1.02 |
| log_sync_seconds | 421 | 0.4 / 4.7 | 0.5, 0.7, 1.0 | 8, 0.02, 0.05 |
| storage_version_wait_seconds | 166 | 4.5 / 166.7 | 2.9, 4.8, 70.7 | 36, 2.16, 1.50 |
| storage_read_duration_seconds | 1,577 | 0.2 / 5.2 | 0.2, 0.3, 0.5 | 30, 0.23, 1.93 |
| storage_step_duration_seconds | 335 | 0.4 / 6.0 | 0.4, 0.5, 0.6 | 57, 1.79, 1.48 |

Bare round trips: api to leader 4.7 / 20.8; api to log 3.0 / 26.0; api to sequencer 2.8 / 33.6; api to storage 3.2 / 28.5; generator to api 4.6 / 42.4
Keys/s of a storage node: median 102,739, max 130,624. Repeated reads: 62,981/s.

## 550,000 calls/s offered, 539,423 answered: write 82 / 2949; read 45 / 2949 ms; 86 cores, 845 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.28, 0.39, 0.78 | 38% | 0.75 | 0.37, 1.56 | 0.01 | 16%, 66% | 8% | 4,178, 8,333 | 4.5 |
| log | 0.50, 0.56, 0.64 | 25% | 0.46 | 0.20, 1.26 | 0.04 | 47%, 64% | 16% | 4,148, 8,167 | 37.4 |
| storage | 1.01, 1.31, 1.63 | 20% | 0.40 | 0.13, 1.47 | 0.24 | 75%, 89% | 1% | 2,709, 3,323 | 6.8 |
| api | 1.67, 1.99, 2.22 | 24% | 0.69 | 0.22, 1.37 | 1.37 | 57%, 92% | 0% | 37,710, 51,700 | 30.6 |
| generator | 0.81, 0.92, 1.11 | 35% | 0.70 | 0.23, 1.81 | 0.45 | 0%, 0% | 0% | 17,066, 18,101 | 12.1 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 3,005 | 69.9 / 485.4 | 63.9, 154.5, 298.5 | 62, 0.67, 2.07 |
| api_request_duration_seconds:operation="GetItem" | 12,413 | 24.5 / 433.8 | 22.4, 84.3, 214.6 | 62, 0.67, 2.07 |
| store_step_seconds:step="version" | 113 | 4.4 / 37.4 | 7.4, 13.6, 22.9 | 64, 1.34, 1.65 |
| store_step_seconds:step="read" | 2,082 | 8.9 / 84.3 | 8.8, 12.9, 18.5 | 82, 1.37, 1.50 |
| store_step_seconds:step="append" | 120 | 11.2 / 48.2 | 10.8, 16.1, 21.9 | 82, 1.37, 1.50 |
| store_step_seconds:step="submit" | 119 | 13.1 / 65.9 | 12.8, 17.6, 23.8 | 64, 1.34, 1.65 |
| sequencer_commit_seconds | 418 | 4.0 / 23.1 | 4.0, 4.0, 4.0 | 1, 1.04, 0.78 |
| sequencer_sync_seconds | 406 | 0.4 / 5.6 | 0.5, 0.5, 0.6 | 1, 1.04, 0.78 |
| log_sync_seconds | 550 | 0.5 / 5.3 | 0.5, 0.8, 0.8 | 18, 0.85, 0.51 |
| storage_version_wait_seconds | 218 | 4.1 / 61.2 | 3.4, 5.9, 13.6 | 36, 1.47, 1.49 |
| storage_read_duration_seconds | 2,071 | 0.1 / 2.8 | 0.1, 0.2, 0.3 | 36, 1.47, 1.49 |
| storage_step_duration_seconds | 414 | 0.4 / 4.6 | 0.4, 0.6, 0.6 | 42, 1.47, 1.14 |

Bare round trips: api to leader 4.4 / 15.5; api to log 3.3 / 24.7; api to sequencer 3.1 / 35.4; api to storage 3.3 / 27.6; generator to api 4.3 / 37.2
Keys/s of a storage node: median 96,024, max 119,272. Repeated reads: 56,542/s.

## 550,000 calls/s offered, 532,579 answered: write 934 / 3146; read 868 / 3146 ms; 94 cores, 772 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.22, 0.46, 0.79 | 41% | 0.79 | 0.67, 2.76 | 0.03 | 15%, 79% | 8% | 3,406, 5,438 | 5.3 |
| log | 0.49, 0.54, 0.59 | 25% | 0.46 | 0.31, 0.90 | 0.05 | 48%, 60% | 16% | 3,744, 5,915 | 36.6 |
| storage | 1.07, 1.38, 1.60 | 21% | 0.35 | 0.13, 1.70 | 0.30 | 66%, 81% | 0% | 2,073, 2,631 | 6.4 |
| api | 1.97, 2.11, 2.21 | 22% | 0.67 | 0.21, 0.99 | 1.52 | 73%, 85% | 0% | 41,500, 55,125 | 29.8 |
| generator | 0.89, 0.99, 1.04 | 33% | 0.66 | 0.34, 1.88 | 0.52 | 0%, 0% | 0% | 16,575, 18,086 | 12.5 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 3,012 | 393.0 / 984.7 | 378.3, 613.3, 700.9 | 98, 0.21, 2.16 |
| api_request_duration_seconds:operation="GetItem" | 12,414 | 333.2 / 967.9 | 315.4, 451.5, 601.3 | 98, 0.21, 2.16 |
| store_step_seconds:step="version" | 97 | 4.7 / 83.0 | 17.0, 22.3, 28.4 | 67, 0.59, 1.99 |
| store_step_seconds:step="read" | 1,571 | 10.7 / 239.2 | 10.5, 13.3, 14.7 | 97, 0.78, 1.88 |
| store_step_seconds:step="append" | 102 | 13.0 / 45.0 | 12.7, 15.6, 17.9 | 97, 0.78, 1.88 |
| store_step_seconds:step="submit" | 102 | 31.9 / 174.9 | 31.4, 36.7, 42.1 | 67, 0.59, 1.99 |
| sequencer_commit_seconds | 274 | 8.5 / 62.0 | 8.5, 8.5, 8.5 | 1, 2.76, 0.79 |
| sequencer_sync_seconds | 222 | 0.8 / 16.6 | 0.8, 0.8, 1.5 | 1, 2.76, 0.79 |
| log_sync_seconds | 480 | 0.5 / 6.1 | 0.5, 0.7, 1.1 | 10, 0.56, 0.59 |
| storage_version_wait_seconds | 210 | 5.5 / 86.9 | 4.4, 9.1, 12.8 | 42, 1.54, 1.37 |
| storage_read_duration_seconds | 1,346 | 0.2 / 5.3 | 0.2, 0.2, 0.3 | 36, 1.70, 1.37 |
| storage_step_duration_seconds | 268 | 0.6 / 9.4 | 0.6, 0.8, 1.1 | 57, 0.98, 1.38 |

Bare round trips: api to leader 8.0 / 35.9; api to log 3.5 / 19.9; api to sequencer 3.6 / 21.4; api to storage 3.5 / 25.3; generator to api 4.5 / 29.3
Keys/s of a storage node: median 96,459, max 118,397. Repeated reads: 60,485/s.

## 550,000 calls/s offered, 577,490 answered: write 84 / 1769; read 40 / 1704 ms; 116 cores, 674 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.34, 0.37, 0.88 | 41% | 0.97 | 0.24, 2.65 | 0.07 | 30%, 68% | 10% | 5,987, 13,991 | 12.1 |
| log | 0.51, 0.61, 0.66 | 23% | 0.61 | 0.22, 1.85 | 0.04 | 49%, 67% | 14% | 4,174, 4,568 | 40.5 |
| storage | 1.36, 1.88, 2.25 | 23% | 0.68 | 0.25, 1.69 | 0.79 | 84%, 94% | 0% | 4,225, 5,362 | 13.6 |
| api | 1.45, 1.62, 1.78 | 26% | 0.97 | 0.24, 1.84 | 1.22 | 47%, 62% | 0% | 30,590, 37,553 | 24.0 |
| generator | 0.82, 1.00, 1.29 | 35% | 0.84 | 0.33, 1.99 | 0.68 | 0%, 0% | 0% | 17,901, 23,158 | 12.2 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 2,039 | 75.2 / 459.1 | 72.9, 123.5, 164.7 | 61, 0.64, 1.70 |
| api_request_duration_seconds:operation="GetItem" | 8,361 | 26.1 / 354.1 | 24.2, 45.7, 68.6 | 61, 0.64, 1.70 |
| store_step_seconds:step="version" | 90 | 8.7 / 35.6 | 9.1, 15.1, 18.4 | 84, 1.71, 1.09 |
| store_step_seconds:step="read" | 2,633 | 12.7 / 138.9 | 12.8, 15.9, 22.1 | 67, 1.36, 1.33 |
| store_step_seconds:step="append" | 108 | 12.4 / 53.5 | 12.2, 17.0, 24.1 | 84, 1.71, 1.09 |
| store_step_seconds:step="submit" | 108 | 10.2 / 48.2 | 10.1, 14.1, 19.1 | 84, 1.71, 1.09 |
| sequencer_commit_seconds | 452 | 3.4 / 15.3 | 3.4, 3.4, 3.4 | 1, 0.24, 0.88 |
| sequencer_sync_seconds | 393 | 0.5 / 7.0 | 0.6, 0.7, 1.2 | 2, 2.65, 0.37 |
| log_sync_seconds | 468 | 0.5 / 7.3 | 0.5, 1.4, 1.6 | 7, 1.85, 0.45 |
| storage_version_wait_seconds | 591 | 5.8 / 109.3 | 4.4, 9.8, 39.8 | 42, 1.69, 1.44 |
| storage_read_duration_seconds | 2,625 | 0.1 / 5.1 | 0.1, 0.1, 0.2 | 58, 0.02, 2.25 |
| storage_step_duration_seconds | 448 | 0.4 / 5.9 | 0.4, 0.6, 0.8 | 57, 0.27, 1.76 |

Bare round trips: api to leader 3.3 / 14.7; api to log 3.9 / 28.7; api to sequencer 3.9 / 28.8; api to storage 3.9 / 25.7; generator to api 4.0 / 43.4
Keys/s of a storage node: median 105,885, max 134,594. Repeated reads: 57,743/s.

## 550,000 calls/s offered, 550,651 answered: write 66 / 184; read 32 / 125 ms; 121 cores, 616 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.28, 0.35, 0.91 | 37% | 0.89 | 0.52, 0.57 | 0.01 | 21%, 74% | 9% | 7,886, 14,320 | 10.6 |
| log | 0.46, 0.53, 0.57 | 21% | 0.58 | 0.12, 0.49 | 0.04 | 42%, 53% | 14% | 4,102, 4,394 | 38.1 |
| storage | 1.40, 1.82, 1.98 | 24% | 0.65 | 0.25, 1.84 | 1.28 | 88%, 97% | 2% | 4,443, 5,421 | 16.7 |
| api | 1.41, 1.62, 1.71 | 28% | 1.00 | 0.26, 1.96 | 1.15 | 44%, 56% | 0% | 28,943, 34,726 | 22.6 |
| generator | 0.82, 0.93, 1.14 | 35% | 0.88 | 0.23, 2.13 | 0.62 | 0%, 0% | 0% | 18,191, 20,501 | 12.2 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 1,974 | 66.3 / 226.0 | 66.7, 77.3, 130.1 | 87, 1.96, 0.86 |
| api_request_duration_seconds:operation="GetItem" | 8,129 | 22.7 / 94.8 | 22.5, 29.2, 44.6 | 87, 1.96, 0.86 |
| store_step_seconds:step="version" | 96 | 6.8 / 27.5 | 6.9, 9.0, 18.2 | 87, 1.96, 0.86 |
| store_step_seconds:step="read" | 2,686 | 12.3 / 115.3 | 12.4, 15.0, 22.8 | 87, 1.96, 0.86 |
| store_step_seconds:step="append" | 112 | 7.7 / 27.2 | 7.8, 9.7, 18.0 | 87, 1.96, 0.86 |
| store_step_seconds:step="submit" | 112 | 11.7 / 38.4 | 11.7, 13.7, 21.6 | 87, 1.96, 0.86 |
| sequencer_commit_seconds | 434 | 4.0 / 15.6 | 4.0, 4.0, 4.0 | 1, 0.52, 0.91 |
| sequencer_sync_seconds | 421 | 0.4 / 3.8 | 0.4, 0.6, 0.8 | 1, 0.52, 0.91 |
| log_sync_seconds | 547 | 0.5 / 3.5 | 0.5, 0.7, 0.8 | 8, 0.49, 0.52 |
| storage_version_wait_seconds | 373 | 5.4 / 140.0 | 4.1, 6.2, 64.5 | 42, 1.74, 1.27 |
| storage_read_duration_seconds | 2,689 | 0.1 / 4.9 | 0.1, 0.2, 0.2 | 21, 0.16, 1.90 |
| storage_step_duration_seconds | 434 | 0.4 / 5.6 | 0.4, 0.6, 0.8 | 42, 1.74, 1.27 |

Bare round trips: api to leader 3.4 / 15.1; api to log 3.1 / 17.7; api to sequencer 3.0 / 17.8; api to storage 3.7 / 22.5; generator to api 3.5 / 28.3
Keys/s of a storage node: median 100,958, max 130,629. Repeated reads: 55,086/s.

## 550,000 calls/s offered, 550,479 answered: write 56 / 143; read 26 / 90 ms; 113 cores, 659 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.29, 0.34, 0.91 | 39% | 0.94 | 0.15, 1.36 | 0.02 | 24%, 76% | 10% | 7,237, 13,457 | 9.4 |
| log | 0.47, 0.52, 0.55 | 22% | 0.59 | 0.11, 0.73 | 0.04 | 45%, 52% | 14% | 4,176, 4,421 | 38.3 |
| storage | 1.31, 1.58, 1.89 | 25% | 0.68 | 0.22, 2.10 | 0.79 | 83%, 94% | 2% | 4,508, 5,596 | 8.7 |
| api | 1.32, 1.44, 1.52 | 25% | 1.01 | 0.18, 1.98 | 0.98 | 40%, 48% | 0% | 25,990, 28,672 | 23.1 |
| generator | 0.80, 0.91, 1.09 | 34% | 0.81 | 0.27, 2.00 | 0.61 | 0%, 0% | 0% | 16,017, 17,460 | 12.1 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 1,976 | 48.4 / 179.7 | 47.7, 65.1, 90.6 | 87, 1.98, 0.82 |
| api_request_duration_seconds:operation="GetItem" | 8,150 | 19.0 / 78.6 | 18.7, 22.2, 38.7 | 87, 1.98, 0.82 |
| store_step_seconds:step="version" | 106 | 7.3 / 27.6 | 7.2, 9.8, 18.4 | 87, 1.98, 0.82 |
| store_step_seconds:step="read" | 3,203 | 8.4 / 162.8 | 8.1, 10.4, 18.4 | 87, 1.98, 0.82 |
| store_step_seconds:step="append" | 119 | 7.1 / 25.7 | 7.0, 9.3, 17.0 | 87, 1.98, 0.82 |
| store_step_seconds:step="submit" | 119 | 13.1 / 39.2 | 12.8, 15.3, 22.7 | 87, 1.98, 0.82 |
| sequencer_commit_seconds | 413 | 5.3 / 18.5 | 5.3, 5.3, 5.3 | 1, 0.92, 0.91 |
| sequencer_sync_seconds | 390 | 0.4 / 5.7 | 0.4, 0.5, 0.9 | 1, 0.92, 0.91 |
| log_sync_seconds | 551 | 0.4 / 3.6 | 0.4, 0.6, 0.8 | 5, 0.61, 0.54 |
| storage_version_wait_seconds | 454 | 4.6 / 180.3 | 3.4, 6.1, 83.9 | 36, 2.10, 1.53 |
| storage_read_duration_seconds | 3,193 | 0.1 / 2.6 | 0.1, 0.1, 0.2 | 57, 0.22, 1.89 |
| storage_step_duration_seconds | 413 | 0.4 / 5.4 | 0.4, 0.6, 0.7 | 57, 0.22, 1.89 |

Bare round trips: api to leader 3.6 / 16.0; api to log 2.8 / 18.8; api to sequencer 2.9 / 17.9; api to storage 3.3 / 28.2; generator to api 3.3 / 25.3
Keys/s of a storage node: median 100,560, max 127,839. Repeated reads: 55,194/s.
