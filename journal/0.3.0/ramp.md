# Rising load at full size

The output of `test/measure/many-machines/report.py` for commit e059c36. [Where the time goes](../where-the-time-goes-0.3.0.md) summarizes it.

sequencer=5,log=15,storage=40,api=40,generator=40; 30,000,000 accounts; 0 violations

## 9,000 calls/s offered, 9,045 answered: write 22 / 66; read 10 / 39 ms; 33 cores, 38 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.33, 0.39, 0.49 | 57% | 1.41 | 0.85, 3.76 | 0.07 | 29%, 33% | 13% | 14,646, 20,146 | 2.8 |
| log | 0.15, 0.17, 0.25 | 57% | 0.43 | 0.17, 1.39 | 0.01 | 11%, 18% | 10% | 2,699, 3,009 | 1.6 |
| storage | 0.24, 1.12, 1.33 | 30% | 0.41 | 0.10, 2.76 | 0.04 | 14%, 27% | 0% | 1,593, 1,885 | 0.3 |
| api | 0.26, 0.31, 0.33 | 37% | 0.52 | 0.14, 2.14 | 0.03 | 5%, 7% | 0% | 3,734, 4,579 | 1.0 |
| generator | 0.20, 0.28, 0.34 | 62% | 0.21 | 0.11, 2.05 | 0.02 | 0%, 0% | 0% | 1,271, 1,309 | 0.5 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 33 | 18.8 / 50.5 | 18.2, 27.4, 39.8 | 96, 2.14, 0.28 |
| api_request_duration_seconds:operation="GetItem" | 134 | 6.6 / 24.7 | 6.3, 9.1, 15.9 | 87, 2.03, 0.31 |
| store_step_seconds:step="version" | 320 | 4.4 / 19.9 | 4.2, 7.2, 13.0 | 87, 2.03, 0.31 |
| store_step_seconds:step="read" | 841 | 2.5 / 21.4 | 2.3, 4.5, 7.1 | 96, 2.14, 0.28 |
| store_step_seconds:step="append" | 59 | 3.5 / 15.3 | 3.4, 5.9, 9.1 | 96, 2.14, 0.28 |
| store_step_seconds:step="submit" | 59 | 6.7 / 19.3 | 6.5, 9.3, 12.5 | 96, 2.14, 0.28 |
| sequencer_commit_seconds | 476 | 3.5 / 10.5 | 3.5, 3.5, 3.5 | 0, 0.13, 0.49 |
| sequencer_sync_seconds | 398 | 0.5 / 7.5 | 0.5, 0.7, 1.7 | 3, 3.76, 0.30 |
| log_sync_seconds | 419 | 0.4 / 3.1 | 0.4, 0.4, 0.9 | 8, 1.39, 0.25 |
| storage_version_wait_seconds | 242 | 1.6 / 12.3 | 1.4, 2.6, 2.7 | 47, 0.04, 0.18 |
| storage_read_duration_seconds | 843 | 0.0 / 0.4 | 0.0, 0.1, 0.1 | 42, 1.77, 0.32 |
| storage_step_duration_seconds | 430 | 0.0 / 0.1 | 0.0, 0.0, 0.0 | 43, 0.08, 0.32 |

Bare round trips: api to leader 1.6 / 9.5; api to log 1.8 / 14.4; api to sequencer 3.5 / 24.5; api to storage 1.9 / 26.0; generator to api 1.9 / 21.5
Keys/s of a storage node: median 1,767, max 2,801. Repeated reads: 226/s.

## 275,000 calls/s offered, 269,687 answered: write 34 / 119; read 16 / 76 ms; 78 cores, 474 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.32, 0.34, 0.69 | 48% | 1.04 | 0.33, 2.66 | 0.03 | 27%, 48% | 9% | 9,137, 15,405 | 7.8 |
| log | 0.36, 0.39, 0.42 | 30% | 0.59 | 0.26, 1.41 | 0.03 | 33%, 40% | 18% | 4,125, 4,458 | 21.7 |
| storage | 0.82, 1.63, 1.71 | 29% | 0.65 | 0.15, 3.27 | 0.32 | 58%, 70% | 1% | 4,493, 5,625 | 4.7 |
| api | 0.82, 0.92, 1.02 | 26% | 0.85 | 0.25, 2.22 | 0.34 | 21%, 27% | 0% | 13,399, 17,158 | 11.7 |
| generator | 0.58, 0.63, 0.80 | 42% | 0.55 | 0.33, 2.35 | 0.40 | 0%, 0% | 0% | 8,749, 9,601 | 6.3 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 986 | 33.0 / 97.4 | 32.2, 41.5, 71.2 | 96, 2.22, 0.66 |
| api_request_duration_seconds:operation="GetItem" | 4,070 | 12.1 / 48.2 | 12.0, 18.4, 27.8 | 96, 2.22, 0.66 |
| store_step_seconds:step="version" | 122 | 5.0 / 29.1 | 5.0, 9.5, 16.2 | 96, 2.22, 0.66 |
| store_step_seconds:step="read" | 3,128 | 4.2 / 28.2 | 4.0, 7.2, 12.8 | 96, 2.22, 0.66 |
| store_step_seconds:step="append" | 120 | 6.1 / 26.9 | 5.8, 9.1, 14.8 | 96, 2.22, 0.66 |
| store_step_seconds:step="submit" | 120 | 7.5 / 29.6 | 7.1, 10.4, 16.3 | 96, 2.22, 0.66 |
| sequencer_commit_seconds | 462 | 3.2 / 7.9 | 3.2, 3.2, 3.2 | 0, 0.59, 0.69 |
| sequencer_sync_seconds | 426 | 0.4 / 3.9 | 0.4, 0.5, 0.9 | 1, 2.66, 0.32 |
| log_sync_seconds | 483 | 0.5 / 3.7 | 0.5, 0.7, 1.1 | 11, 1.41, 0.38 |
| storage_version_wait_seconds | 460 | 1.8 / 12.5 | 1.7, 2.5, 73.4 | 36, 3.27, 1.16 |
| storage_read_duration_seconds | 3,123 | 0.0 / 0.8 | 0.1, 0.1, 0.1 | 42, 1.78, 0.90 |
| storage_step_duration_seconds | 456 | 0.2 / 1.3 | 0.2, 0.2, 0.2 | 42, 1.78, 0.90 |

Bare round trips: api to leader 2.5 / 15.7; api to log 2.5 / 24.1; api to sequencer 2.8 / 26.0; api to storage 2.7 / 55.5; generator to api 2.6 / 30.6
Keys/s of a storage node: median 51,722, max 67,140. Repeated reads: 17,529/s.

## 550,000 calls/s offered, 548,471 answered: write 51 / 164; read 25 / 104 ms; 103 cores, 723 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.33, 0.35, 0.75 | 46% | 1.02 | 0.91, 3.90 | 0.07 | 27%, 63% | 14% | 7,491, 13,318 | 9.1 |
| log | 0.51, 0.54, 0.59 | 23% | 0.61 | 0.34, 1.02 | 0.06 | 49%, 56% | 18% | 4,146, 4,383 | 40.0 |
| storage | 1.09, 1.23, 1.32 | 27% | 0.68 | 0.24, 2.93 | 0.51 | 73%, 85% | 1% | 4,393, 5,067 | 7.2 |
| api | 1.24, 1.39, 1.46 | 25% | 0.96 | 0.27, 1.99 | 0.97 | 39%, 46% | 0% | 24,771, 29,129 | 22.5 |
| generator | 0.83, 0.91, 1.08 | 36% | 0.76 | 0.35, 1.20 | 0.83 | 0%, 0% | 0% | 16,400, 16,828 | 12.3 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 1,971 | 43.9 / 196.3 | 43.9, 53.5, 92.6 | 97, 1.99, 0.91 |
| api_request_duration_seconds:operation="GetItem" | 8,142 | 18.5 / 83.5 | 18.3, 22.6, 42.2 | 97, 1.99, 0.91 |
| store_step_seconds:step="version" | 109 | 8.3 / 45.7 | 7.9, 12.9, 23.1 | 97, 1.99, 0.91 |
| store_step_seconds:step="read" | 3,173 | 6.4 / 42.5 | 6.4, 8.3, 16.1 | 97, 1.99, 0.91 |
| store_step_seconds:step="append" | 118 | 9.0 / 35.4 | 8.9, 11.3, 19.0 | 97, 1.99, 0.91 |
| store_step_seconds:step="submit" | 118 | 10.4 / 68.4 | 10.3, 12.1, 20.4 | 97, 1.99, 0.91 |
| sequencer_commit_seconds | 434 | 4.1 / 25.7 | 4.1, 4.1, 4.1 | 0, 0.91, 0.75 |
| sequencer_sync_seconds | 353 | 0.5 / 9.7 | 0.5, 0.5, 1.8 | 1, 3.90, 0.33 |
| log_sync_seconds | 501 | 0.5 / 5.8 | 0.5, 0.7, 1.1 | 10, 1.02, 0.54 |
| storage_version_wait_seconds | 453 | 3.3 / 37.1 | 3.4, 4.7, 66.3 | 36, 2.93, 0.92 |
| storage_read_duration_seconds | 3,174 | 0.1 / 1.4 | 0.1, 0.1, 0.1 | 42, 1.61, 1.22 |
| storage_step_duration_seconds | 426 | 0.3 / 3.1 | 0.4, 0.4, 0.5 | 42, 1.61, 1.22 |

Bare round trips: api to leader 3.2 / 22.6; api to log 3.2 / 21.6; api to sequencer 4.4 / 32.4; api to storage 3.3 / 35.5; generator to api 3.2 / 27.7
Keys/s of a storage node: median 103,342, max 114,003. Repeated reads: 45,722/s.

## 750,000 calls/s offered, 744,637 answered: write 78 / 303; read 38 / 221 ms; 129 cores, 787 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.33, 0.37, 0.87 | 42% | 1.06 | 0.67, 2.76 | 0.04 | 29%, 71% | 14% | 7,023, 11,858 | 8.5 |
| log | 0.63, 0.70, 0.71 | 19% | 0.61 | 0.13, 2.07 | 0.06 | 62%, 74% | 14% | 4,294, 4,993 | 52.8 |
| storage | 1.39, 1.51, 1.71 | 23% | 0.64 | 0.19, 2.81 | 0.85 | 86%, 94% | 2% | 3,829, 4,363 | 8.9 |
| api | 1.58, 1.74, 1.87 | 25% | 0.97 | 0.30, 2.23 | 1.41 | 56%, 68% | 0% | 36,907, 44,101 | 31.0 |
| generator | 1.03, 1.15, 1.36 | 35% | 0.85 | 0.33, 1.32 | 1.18 | 0%, 0% | 0% | 22,163, 24,701 | 16.8 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 2,693 | 71.1 / 240.4 | 72.8, 85.3, 164.8 | 84, 2.23, 1.03 |
| api_request_duration_seconds:operation="GetItem" | 11,101 | 23.5 / 98.0 | 23.1, 35.4, 63.2 | 84, 2.23, 1.03 |
| store_step_seconds:step="version" | 86 | 9.5 / 39.2 | 10.0, 14.6, 26.8 | 84, 2.23, 1.03 |
| store_step_seconds:step="read" | 2,718 | 10.5 / 69.0 | 10.4, 14.1, 24.8 | 84, 2.23, 1.03 |
| store_step_seconds:step="append" | 119 | 16.1 / 70.0 | 16.2, 21.0, 33.1 | 84, 2.23, 1.03 |
| store_step_seconds:step="submit" | 119 | 12.3 / 49.9 | 12.7, 15.9, 25.3 | 84, 2.23, 1.03 |
| sequencer_commit_seconds | 447 | 4.1 / 19.4 | 4.1, 4.1, 4.1 | 0, 0.67, 0.87 |
| sequencer_sync_seconds | 400 | 0.5 / 6.5 | 0.6, 0.6, 1.0 | 1, 2.76, 0.33 |
| log_sync_seconds | 465 | 0.5 / 7.9 | 0.5, 1.4, 3.0 | 5, 2.07, 0.44 |
| storage_version_wait_seconds | 350 | 4.6 / 91.6 | 4.1, 6.2, 133.2 | 36, 2.81, 1.39 |
| storage_read_duration_seconds | 2,703 | 0.1 / 2.3 | 0.1, 0.1, 0.2 | 42, 1.98, 1.14 |
| storage_step_duration_seconds | 448 | 0.5 / 5.8 | 0.5, 0.6, 0.8 | 32, 1.57, 1.26 |

Bare round trips: api to leader 3.5 / 23.9; api to log 4.4 / 32.3; api to sequencer 5.2 / 28.3; api to storage 4.5 / 48.8; generator to api 4.7 / 38.1
Keys/s of a storage node: median 140,815, max 149,998. Repeated reads: 74,496/s.

## 950,000 calls/s offered, 640,446 answered: write 2032 / 3211; read 2032 / 3342 ms; 129 cores, 699 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.34, 0.38, 0.70 | 47% | 0.98 | 0.38, 3.55 | 0.04 | 30%, 51% | 13% | 8,519, 11,323 | 10.2 |
| log | 0.54, 0.58, 0.70 | 24% | 0.61 | 0.39, 1.08 | 0.07 | 50%, 56% | 17% | 4,061, 4,302 | 38.9 |
| storage | 1.17, 1.59, 1.84 | 25% | 0.61 | 0.17, 2.96 | 0.61 | 80%, 92% | 1% | 3,579, 3,995 | 6.9 |
| api | 1.73, 1.83, 1.92 | 28% | 0.96 | 0.20, 2.16 | 1.80 | 62%, 72% | 0% | 37,259, 47,701 | 24.5 |
| generator | 1.20, 1.29, 1.48 | 35% | 0.85 | 0.24, 1.73 | 1.41 | 0%, 0% | 0% | 19,997, 23,205 | 14.9 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 2,240 | 418.4 / 988.7 | 441.4, 606.1, 667.9 | 77, 0.51, 1.71 |
| api_request_duration_seconds:operation="GetItem" | 9,212 | 388.4 / 985.7 | 392.9, 581.8, 649.5 | 67, 0.50, 1.73 |
| store_step_seconds:step="version" | 80 | 8.1 / 40.2 | 8.3, 13.8, 30.0 | 84, 2.16, 1.16 |
| store_step_seconds:step="read" | 2,466 | 9.4 / 142.1 | 9.0, 13.0, 26.3 | 84, 2.16, 1.16 |
| store_step_seconds:step="append" | 98 | 12.5 / 81.7 | 12.2, 16.9, 30.4 | 84, 2.16, 1.16 |
| store_step_seconds:step="submit" | 98 | 9.7 / 43.4 | 9.4, 13.1, 25.9 | 84, 2.16, 1.16 |
| sequencer_commit_seconds | 472 | 3.3 / 10.2 | 3.3, 3.3, 3.3 | 0, 0.11, 0.70 |
| sequencer_sync_seconds | 413 | 0.4 / 7.2 | 0.5, 0.5, 1.6 | 3, 3.55, 0.32 |
| log_sync_seconds | 461 | 0.6 / 7.0 | 0.7, 0.9, 0.9 | 18, 0.95, 0.59 |
| storage_version_wait_seconds | 302 | 4.2 / 145.7 | 3.2, 9.4, 68.5 | 32, 1.81, 1.33 |
| storage_read_duration_seconds | 2,446 | 0.1 / 3.1 | 0.1, 0.1, 0.2 | 26, 0.62, 1.84 |
| storage_step_duration_seconds | 466 | 0.4 / 5.9 | 0.4, 0.6, 0.6 | 32, 1.81, 1.33 |

Bare round trips: api to leader 3.1 / 18.9; api to log 4.2 / 29.7; api to sequencer 5.0 / 32.9; api to storage 4.4 / 37.6; generator to api 4.9 / 40.6
Keys/s of a storage node: median 99,437, max 114,173. Repeated reads: 57,733/s.

## 1,150,000 calls/s offered, 906,695 answered: write 2359 / 2884; read 2294 / 2818 ms; 159 cores, 804 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.36, 0.36, 0.69 | 41% | 0.87 | 0.35, 1.98 | 0.02 | 27%, 55% | 13% | 6,763, 9,162 | 11.9 |
| log | 0.75, 0.81, 0.91 | 18% | 0.63 | 0.37, 1.82 | 0.11 | 73%, 79% | 14% | 4,226, 4,417 | 62.7 |
| storage | 1.68, 1.98, 2.09 | 21% | 0.54 | 0.14, 2.65 | 1.28 | 90%, 96% | 2% | 2,753, 3,069 | 8.9 |
| api | 2.03, 2.09, 2.13 | 23% | 0.98 | 0.25, 2.01 | 1.68 | 84%, 87% | 0% | 51,359, 68,907 | 36.0 |
| generator | 1.11, 1.20, 1.36 | 34% | 0.88 | 0.32, 1.88 | 1.39 | 0%, 0% | 0% | 25,081, 29,490 | 20.4 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 3,450 | 359.9 / 911.8 | 363.0, 421.8, 724.6 | 97, 2.01, 1.30 |
| api_request_duration_seconds:operation="GetItem" | 14,245 | 230.3 / 665.5 | 230.7, 356.9, 473.4 | 97, 2.01, 1.30 |
| store_step_seconds:step="version" | 51 | 11.2 / 50.3 | 11.2, 18.0, 37.0 | 97, 2.01, 1.30 |
| store_step_seconds:step="read" | 1,797 | 15.6 / 84.8 | 15.3, 20.9, 36.8 | 97, 2.01, 1.30 |
| store_step_seconds:step="append" | 98 | 31.4 / 140.8 | 31.9, 38.1, 58.7 | 97, 2.01, 1.30 |
| store_step_seconds:step="submit" | 98 | 12.3 / 46.9 | 12.1, 17.8, 30.7 | 97, 2.01, 1.30 |
| sequencer_commit_seconds | 473 | 3.2 / 8.3 | 3.2, 3.2, 3.2 | 0, 0.02, 0.69 |
| sequencer_sync_seconds | 438 | 0.4 / 4.6 | 0.5, 0.6, 0.8 | 3, 1.98, 0.36 |
| log_sync_seconds | 319 | 0.9 / 14.7 | 0.9, 1.2, 3.0 | 11, 1.82, 0.59 |
| storage_version_wait_seconds | 201 | 5.4 / 75.5 | 4.8, 8.2, 34.1 | 42, 1.51, 1.51 |
| storage_read_duration_seconds | 1,798 | 0.2 / 6.1 | 0.2, 0.2, 0.3 | 34, 1.07, 1.68 |
| storage_step_duration_seconds | 469 | 0.6 / 6.2 | 0.6, 0.7, 0.8 | 42, 1.51, 1.51 |

Bare round trips: api to leader 3.5 / 17.2; api to log 5.5 / 30.6; api to sequencer 5.8 / 34.6; api to storage 5.5 / 48.2; generator to api 6.5 / 50.3
Keys/s of a storage node: median 159,957, max 173,625. Repeated reads: 104,101/s.
