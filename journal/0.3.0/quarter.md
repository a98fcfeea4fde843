# A quarter of the full size

The output of `test/measure/many-machines/report.py` for commit e059c36. [Where the time goes](../where-the-time-goes-0.3.0.md) summarizes it.

sequencer=5,log=4,storage=9,api=9,generator=9; 6,750,000 accounts; 0 violations

## 2,000 calls/s offered, 1,970 answered: write 25 / 84; read 12 / 51 ms; 7 cores, 37 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | TCP segments/s out, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.30, 0.30, 0.31 | 60% | 0.82 | 0.68, 1.85 | 0.13 | 25%, 29% | 37% | 12,004, 25,999 | 0.7 |
| log | 0.13, 0.14, 0.15 | 60% | 0.37 | 0.42, 0.60 | 0.02 | 9%, 11% | 33% | 4,989, 5,715 | 1.0 |
| storage | 0.23, 0.59, 0.76 | 33% | 0.30 | 0.10, 0.85 | 0.02 | 13%, 16% | 0% | 5,160, 6,081 | 0.7 |
| api | 0.27, 0.34, 0.36 | 38% | 0.55 | 0.21, 2.37 | 0.03 | 5%, 7% | 0% | 13,750, 15,712 | 1.4 |
| generator | 0.24, 0.34, 0.38 | 66% | 0.28 | 0.43, 2.16 | 0.05 | 0%, 0% | 0% | 4,566, 4,811 | 0.7 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 33 | 19.0 / 77.8 | 18.9, 20.0, 40.0 | 19, 2.37, 0.27 |
| api_request_duration_seconds:operation="GetItem" | 130 | 6.6 / 33.5 | 6.4, 7.2, 17.9 | 19, 2.37, 0.27 |
| store_step_seconds:step="version" | 379 | 5.2 / 26.1 | 5.0, 5.6, 15.7 | 19, 2.37, 0.27 |
| store_step_seconds:step="read" | 829 | 2.2 / 25.3 | 2.1, 2.8, 7.9 | 19, 2.37, 0.27 |
| store_step_seconds:step="append" | 55 | 5.9 / 26.4 | 5.8, 6.4, 14.4 | 19, 2.37, 0.27 |
| store_step_seconds:step="submit" | 55 | 6.7 / 23.0 | 6.7, 6.9, 8.8 | 19, 2.37, 0.27 |
| sequencer_commit_seconds | 425 | 5.3 / 15.9 | 5.3, 5.3, 5.3 | 0, 0.18, 0.31 |
| sequencer_sync_seconds | 303 | 0.9 / 14.6 | 1.2, 1.7, 3.7 | 3, 1.85, 0.30 |
| log_sync_seconds | 292 | 0.8 / 7.5 | 0.8, 0.9, 1.2 | 7, 0.60, 0.15 |
| storage_version_wait_seconds | 143 | 2.0 / 20.5 | 1.9, 2.3, 2.8 | 12, 0.85, 0.23 |
| storage_read_duration_seconds | 822 | 0.0 / 0.4 | 0.0, 0.0, 0.1 | 13, 0.10, 0.24 |
| storage_step_duration_seconds | 363 | 0.0 / 0.1 | 0.0, 0.0, 0.0 | 13, 0.10, 0.24 |

Bare round trips: api to leader 1.6 / 7.1; api to log 2.1 / 22.2; api to sequencer 3.8 / 27.0; api to storage 1.9 / 19.4; generator to api 2.9 / 21.0
Keys/s of a storage node: median 1,713, max 1,917. Repeated reads: 36/s.

## 62,000 calls/s offered, 60,716 answered: write 42 / 135; read 19 / 94 ms; 22 cores, 386 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | TCP segments/s out, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.28, 0.31, 0.40 | 59% | 0.81 | 1.39, 1.93 | 0.17 | 24%, 33% | 54% | 10,209, 29,011 | 1.1 |
| log | 0.33, 0.36, 0.38 | 35% | 0.73 | 0.63, 0.90 | 0.05 | 29%, 37% | 63% | 19,331, 21,542 | 13.9 |
| storage | 1.15, 1.73, 1.75 | 30% | 0.42 | 0.20, 1.42 | 0.38 | 57%, 71% | 5% | 11,386, 13,095 | 7.0 |
| api | 0.92, 1.11, 1.18 | 27% | 0.79 | 0.37, 2.41 | 0.32 | 23%, 33% | 0% | 40,123, 44,706 | 12.8 |
| generator | 0.60, 0.71, 0.74 | 43% | 0.52 | 0.84, 2.57 | 0.52 | 0%, 0% | 0% | 22,838, 24,113 | 6.8 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 980 | 37.1 / 98.9 | 36.7, 38.9, 75.7 | 19, 2.41, 0.59 |
| api_request_duration_seconds:operation="GetItem" | 4,064 | 13.4 / 49.4 | 13.9, 15.9, 35.1 | 19, 2.41, 0.59 |
| store_step_seconds:step="version" | 263 | 7.2 / 26.8 | 7.3, 9.4, 20.1 | 19, 2.41, 0.59 |
| store_step_seconds:step="read" | 1,718 | 5.0 / 31.7 | 4.7, 6.4, 13.6 | 19, 2.41, 0.59 |
| store_step_seconds:step="append" | 192 | 9.4 / 28.0 | 9.6, 10.2, 21.2 | 19, 2.41, 0.59 |
| store_step_seconds:step="submit" | 192 | 9.4 / 26.7 | 9.5, 9.8, 10.7 | 19, 2.41, 0.59 |
| sequencer_commit_seconds | 442 | 6.5 / 26.1 | 6.5, 6.5, 6.5 | 0, 0.20, 0.40 |
| sequencer_sync_seconds | 324 | 1.0 / 14.3 | 1.9, 1.9, 2.2 | 2, 1.93, 0.23 |
| log_sync_seconds | 462 | 1.5 / 8.4 | 1.3, 1.4, 2.3 | 7, 0.90, 0.38 |
| storage_version_wait_seconds | 409 | 2.9 / 18.7 | 3.0, 3.3, 3.8 | 14, 1.42, 1.36 |
| storage_read_duration_seconds | 1,723 | 0.1 / 2.9 | 0.1, 0.2, 0.2 | 14, 1.42, 1.36 |
| storage_step_duration_seconds | 434 | 0.2 / 1.4 | 0.2, 0.2, 0.2 | 13, 0.04, 1.75 |

Bare round trips: api to leader 2.0 / 7.3; api to log 2.8 / 20.7; api to sequencer 5.5 / 33.6; api to storage 2.7 / 24.5; generator to api 3.3 / 41.6
Keys/s of a storage node: median 54,255, max 57,832. Repeated reads: 2,105/s.

## 124,000 calls/s offered, 123,478 answered: write 49 / 213; read 24 / 188 ms; 25 cores, 670 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | TCP segments/s out, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.27, 0.28, 0.42 | 56% | 0.75 | 1.13, 1.70 | 0.13 | 24%, 35% | 47% | 8,883, 26,615 | 1.2 |
| log | 0.45, 0.45, 0.53 | 27% | 0.73 | 0.67, 1.37 | 0.07 | 43%, 49% | 58% | 27,646, 37,548 | 25.6 |
| storage | 1.05, 1.20, 1.24 | 24% | 0.44 | 0.30, 1.10 | 0.25 | 67%, 77% | 2% | 11,704, 14,067 | 12.5 |
| api | 1.39, 1.52, 1.53 | 25% | 0.86 | 0.38, 1.18 | 0.91 | 43%, 50% | 0% | 57,481, 66,351 | 22.6 |
| generator | 0.90, 1.02, 1.13 | 37% | 0.67 | 0.77, 1.56 | 1.02 | 0%, 0% | 0% | 38,754, 40,493 | 12.9 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 1,975 | 39.5 / 118.4 | 38.8, 45.5, 45.8 | 18, 0.38, 1.52 |
| api_request_duration_seconds:operation="GetItem" | 8,157 | 15.7 / 54.9 | 16.1, 17.7, 18.3 | 18, 0.38, 1.52 |
| store_step_seconds:step="version" | 187 | 6.6 / 26.3 | 6.9, 7.5, 8.5 | 25, 1.18, 1.11 |
| store_step_seconds:step="read" | 1,558 | 6.3 / 28.8 | 6.0, 8.0, 8.0 | 18, 0.38, 1.52 |
| store_step_seconds:step="append" | 177 | 12.0 / 35.7 | 11.8, 13.7, 16.1 | 25, 1.18, 1.11 |
| store_step_seconds:step="submit" | 177 | 7.9 / 24.9 | 8.0, 8.4, 9.6 | 25, 1.18, 1.11 |
| sequencer_commit_seconds | 450 | 4.3 / 15.9 | 4.3, 4.3, 4.3 | 0, 0.19, 0.42 |
| sequencer_sync_seconds | 356 | 0.9 / 13.1 | 1.0, 1.4, 1.6 | 1, 1.41, 0.25 |
| log_sync_seconds | 434 | 1.4 / 14.2 | 1.7, 2.0, 2.3 | 5, 1.37, 0.32 |
| storage_version_wait_seconds | 373 | 3.1 / 12.7 | 3.3, 3.6, 3.8 | 14, 1.10, 1.05 |
| storage_read_duration_seconds | 1,563 | 0.1 / 2.4 | 0.1, 0.1, 0.2 | 13, 0.03, 1.20 |
| storage_step_duration_seconds | 441 | 0.3 / 2.7 | 0.4, 0.4, 0.4 | 13, 0.03, 1.20 |

Bare round trips: api to leader 2.7 / 12.3; api to log 3.5 / 22.2; api to sequencer 4.5 / 31.3; api to storage 2.9 / 22.2; generator to api 4.4 / 43.6
Keys/s of a storage node: median 101,661, max 105,989. Repeated reads: 6,189/s.

## 180,000 calls/s offered, 178,177 answered: write 76 / 418; read 44 / 369 ms; 37 cores, 652 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | TCP segments/s out, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.27, 0.31, 0.40 | 52% | 0.66 | 0.91, 1.61 | 0.07 | 21%, 33% | 35% | 6,179, 20,381 | 1.2 |
| log | 0.55, 0.61, 0.62 | 21% | 0.52 | 0.39, 1.75 | 0.05 | 51%, 62% | 32% | 37,558, 45,880 | 40.4 |
| storage | 1.74, 2.17, 2.47 | 23% | 0.34 | 0.09, 0.60 | 1.03 | 74%, 78% | 9% | 12,540, 15,276 | 20.2 |
| api | 1.90, 1.96, 2.04 | 26% | 0.93 | 0.20, 0.81 | 1.50 | 67%, 74% | 0% | 81,034, 94,521 | 31.5 |
| generator | 1.31, 1.44, 1.60 | 34% | 0.84 | 0.62, 1.27 | 1.63 | 0%, 0% | 0% | 53,075, 57,970 | 18.7 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 2,872 | 65.1 / 233.7 | 65.0, 73.5, 73.7 | 25, 0.81, 1.72 |
| api_request_duration_seconds:operation="GetItem" | 11,876 | 25.8 / 98.1 | 24.3, 32.0, 32.2 | 25, 0.81, 1.72 |
| store_step_seconds:step="version" | 92 | 9.2 / 29.8 | 8.7, 11.2, 12.0 | 25, 0.81, 1.72 |
| store_step_seconds:step="read" | 1,193 | 11.0 / 46.0 | 10.4, 12.3, 13.0 | 25, 0.81, 1.72 |
| store_step_seconds:step="append" | 127 | 13.6 / 39.2 | 13.6, 15.5, 16.9 | 25, 0.81, 1.72 |
| store_step_seconds:step="submit" | 127 | 9.0 / 27.7 | 9.1, 9.6, 10.3 | 25, 0.81, 1.72 |
| sequencer_commit_seconds | 422 | 5.1 / 15.5 | 5.1, 5.1, 5.1 | 0, 0.14, 0.40 |
| sequencer_sync_seconds | 339 | 0.9 / 12.2 | 0.9, 1.8, 2.0 | 1, 1.61, 0.24 |
| log_sync_seconds | 422 | 0.8 / 12.1 | 1.0, 1.4, 3.5 | 5, 1.75, 0.38 |
| storage_version_wait_seconds | 226 | 4.5 / 25.2 | 4.6, 4.9, 4.9 | 10, 0.39, 1.74 |
| storage_read_duration_seconds | 1,187 | 0.2 / 6.1 | 0.2, 0.2, 0.2 | 13, 0.00, 1.96 |
| storage_step_duration_seconds | 406 | 0.6 / 5.7 | 0.6, 0.6, 0.7 | 13, 0.00, 1.96 |

Bare round trips: api to leader 3.3 / 21.2; api to log 4.8 / 22.7; api to sequencer 5.3 / 20.4; api to storage 3.7 / 19.4; generator to api 5.8 / 37.3
Keys/s of a storage node: median 149,728, max 168,611. Repeated reads: 12,131/s.

## 240,000 calls/s offered, 234,154 answered: write 184 / 655; read 129 / 590 ms; 38 cores, 830 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | TCP segments/s out, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.21, 0.24, 0.39 | 54% | 0.56 | 1.06, 1.97 | 0.04 | 19%, 32% | 33% | 6,401, 17,613 | 1.5 |
| log | 0.62, 0.70, 0.75 | 20% | 0.56 | 0.57, 1.62 | 0.08 | 65%, 76% | 36% | 45,088, 51,286 | 50.4 |
| storage | 1.61, 1.78, 2.14 | 19% | 0.34 | 0.11, 0.68 | 0.75 | 63%, 68% | 4% | 11,907, 13,049 | 22.7 |
| api | 2.23, 2.27, 2.31 | 23% | 1.00 | 0.33, 0.57 | 1.65 | 92%, 96% | 0% | 105,180, 121,499 | 41.9 |
| generator | 1.62, 1.78, 2.07 | 31% | 0.97 | 0.52, 0.98 | 1.86 | 0%, 0% | 0% | 64,826, 68,987 | 24.4 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 3,756 | 93.5 / 249.7 | 95.7, 98.9, 99.7 | 26, 0.33, 2.31 |
| api_request_duration_seconds:operation="GetItem" | 15,571 | 43.9 / 230.2 | 45.0, 47.3, 48.4 | 21, 0.57, 2.18 |
| store_step_seconds:step="version" | 66 | 12.9 / 41.6 | 13.1, 14.5, 17.9 | 21, 0.57, 2.18 |
| store_step_seconds:step="read" | 1,028 | 13.8 / 47.4 | 13.6, 15.5, 16.6 | 21, 0.57, 2.18 |
| store_step_seconds:step="append" | 122 | 27.7 / 74.8 | 28.1, 30.4, 30.6 | 23, 0.44, 2.25 |
| store_step_seconds:step="submit" | 122 | 9.9 / 37.5 | 10.0, 10.7, 10.7 | 21, 0.57, 2.18 |
| sequencer_commit_seconds | 364 | 4.0 / 14.8 | 4.0, 4.0, 4.0 | 0, 0.09, 0.39 |
| sequencer_sync_seconds | 299 | 0.9 / 13.9 | 1.1, 1.1, 3.4 | 1, 1.97, 0.24 |
| log_sync_seconds | 277 | 1.5 / 21.2 | 1.9, 2.4, 4.5 | 5, 1.62, 0.49 |
| storage_version_wait_seconds | 177 | 5.0 / 24.8 | 4.7, 5.0, 6.1 | 13, 0.01, 2.14 |
| storage_read_duration_seconds | 1,023 | 0.3 / 5.9 | 0.4, 0.4, 0.6 | 13, 0.01, 2.14 |
| storage_step_duration_seconds | 345 | 0.8 / 8.0 | 0.8, 0.9, 1.2 | 13, 0.01, 2.14 |

Bare round trips: api to leader 4.0 / 21.2; api to log 6.1 / 29.6; api to sequencer 6.9 / 26.3; api to storage 4.8 / 22.5; generator to api 8.5 / 58.5
Keys/s of a storage node: median 190,989, max 203,892. Repeated reads: 18,405/s.

## 300,000 calls/s offered, 211,908 answered: write 2032 / 2687; read 2228 / 2621 ms; 39 cores, 762 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | TCP segments/s out, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.24, 0.28, 0.36 | 50% | 0.50 | 0.07, 1.83 | 0.03 | 20%, 28% | 17% | 4,989, 16,445 | 1.3 |
| log | 0.59, 0.61, 0.73 | 23% | 0.50 | 1.11, 2.01 | 0.13 | 60%, 73% | 40% | 36,460, 48,840 | 40.7 |
| storage | 1.70, 2.11, 2.61 | 20% | 0.32 | 0.11, 1.80 | 0.99 | 68%, 80% | 2% | 11,641, 15,048 | 19.3 |
| api | 2.20, 2.34, 2.36 | 22% | 0.89 | 0.46, 0.71 | 1.58 | 90%, 96% | 0% | 89,952, 104,932 | 35.3 |
| generator | 1.51, 1.54, 1.82 | 31% | 0.86 | 0.37, 1.09 | 1.60 | 0%, 0% | 0% | 53,257, 60,231 | 21.7 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 3,529 | 223.5 / 495.3 | 233.5, 290.2, 327.8 | 21, 0.51, 2.20 |
| api_request_duration_seconds:operation="GetItem" | 14,524 | 170.6 / 472.4 | 176.7, 192.7, 193.7 | 25, 0.69, 2.09 |
| store_step_seconds:step="version" | 48 | 12.8 / 43.0 | 13.6, 14.4, 16.2 | 23, 0.71, 2.15 |
| store_step_seconds:step="read" | 944 | 16.6 / 76.4 | 16.1, 18.9, 22.2 | 23, 0.71, 2.15 |
| store_step_seconds:step="append" | 99 | 37.7 / 90.2 | 38.6, 43.4, 45.9 | 23, 0.71, 2.15 |
| store_step_seconds:step="submit" | 99 | 9.4 / 38.3 | 9.6, 10.9, 12.4 | 23, 0.71, 2.15 |
| sequencer_commit_seconds | 359 | 3.1 / 11.5 | 3.1, 3.1, 3.1 | 0, 0.04, 0.36 |
| sequencer_sync_seconds | 296 | 0.7 / 13.8 | 0.7, 1.9, 2.9 | 1, 1.83, 0.24 |
| log_sync_seconds | 224 | 1.6 / 29.6 | 2.5, 3.1, 7.1 | 5, 2.01, 0.43 |
| storage_version_wait_seconds | 167 | 6.9 / 91.4 | 7.0, 8.3, 61.3 | 9, 1.80, 1.16 |
| storage_read_duration_seconds | 951 | 0.3 / 11.3 | 0.3, 0.4, 0.6 | 17, 0.10, 2.61 |
| storage_step_duration_seconds | 332 | 0.9 / 11.6 | 0.8, 1.1, 1.5 | 9, 1.80, 1.16 |

Bare round trips: api to leader 5.0 / 24.0; api to log 8.0 / 32.1; api to sequencer 6.5 / 32.5; api to storage 5.5 / 28.0; generator to api 8.7 / 64.7
Keys/s of a storage node: median 159,455, max 169,511. Repeated reads: 17,176/s.
