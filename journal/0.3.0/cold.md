# New tables at full size

The output of `test/measure/many-machines/report.py` for commit e059c36. [Where the time goes](../where-the-time-goes-0.3.0.md) summarizes it.

sequencer=5,log=15,storage=40,api=40,generator=40; 10,000,000 accounts; 0 violations

## 550,000 calls/s offered, 189,151 answered: write 2032 / 9437; read 2032 / 6291 ms; 98 cores, 282 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.34, 0.36, 0.63 | 51% | 1.08 | 1.96, 2.48 | 0.08 | 28%, 42% | 20% | 7,034, 11,748 | 6.5 |
| log | 0.32, 0.36, 0.39 | 34% | 0.56 | 0.51, 1.50 | 0.04 | 29%, 36% | 14% | 3,726, 4,013 | 16.2 |
| storage | 0.49, 1.00, 2.92 | 26% | 0.60 | 0.19, 2.56 | 0.12 | 35%, 99% | 1% | 2,618, 5,483 | 3.2 |
| api | 1.61, 1.74, 1.82 | 28% | 0.94 | 0.18, 2.30 | 1.60 | 45%, 61% | 0% | 24,908, 27,649 | 12.2 |
| generator | 1.20, 1.42, 1.64 | 33% | 0.74 | 0.28, 1.82 | 0.92 | 0%, 0% | 0% | 18,784, 19,960 | 9.8 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 1,382 | 908.2 / 4793.9 | 907.2, 951.7, 1010.5 | 99, 0.03, 1.25 |
| api_request_duration_seconds:operation="GetItem" | 4,818 | 791.6 / 3897.1 | 793.4, 802.1, 834.5 | 77, 2.30, 1.17 |
| store_step_seconds:step="version" | 83 | 8.3 / 40.5 | 8.8, 14.5, 47.0 | 77, 2.30, 1.17 |
| store_step_seconds:step="read" | 2,004 | 7.7 / 585.7 | 7.5, 13.5, 48.4 | 77, 2.30, 1.17 |
| store_step_seconds:step="append" | 76 | 8.2 / 39.4 | 8.3, 13.4, 39.7 | 77, 2.30, 1.17 |
| store_step_seconds:step="submit" | 76 | 9.8 / 38.5 | 10.1, 14.6, 35.3 | 77, 2.30, 1.17 |
| sequencer_commit_seconds | 468 | 4.6 / 14.3 | 4.6, 4.6, 4.6 | 0, 0.53, 0.63 |
| sequencer_sync_seconds | 401 | 0.5 / 7.3 | 0.9, 0.9, 1.0 | 3, 2.48, 0.31 |
| log_sync_seconds | 448 | 0.4 / 4.6 | 0.5, 0.7, 1.3 | 7, 1.50, 0.34 |
| storage_version_wait_seconds | 217 | 3.0 / 102.2 | 2.5, 3.7, 71.5 | 38, 0.10, 2.49 |
| storage_read_duration_seconds | 1,746 | 0.0 / 24.1 | 0.0, 0.1, 18.3 | 38, 0.10, 2.49 |
| storage_step_duration_seconds | 466 | 0.1 / 1.6 | 0.1, 0.2, 0.2 | 37, 0.98, 0.72 |

Bare round trips: api to leader 2.6 / 10.9; api to log 3.4 / 35.2; api to sequencer 4.8 / 35.4; api to storage 3.2 / 37.0; generator to api 4.2 / 28.3
Keys/s of a storage node: median 27,084, max 63,682. Repeated reads: 16,350/s.

## 550,000 calls/s offered, 321,910 answered: write 2556 / 7471; read 2556 / 4981 ms; 111 cores, 431 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.33, 0.34, 0.60 | 49% | 0.97 | 0.40, 2.28 | 0.03 | 29%, 40% | 12% | 7,189, 10,881 | 7.4 |
| log | 0.44, 0.46, 0.49 | 30% | 0.58 | 0.43, 1.83 | 0.06 | 41%, 45% | 17% | 3,874, 4,115 | 26.6 |
| storage | 0.74, 1.29, 2.95 | 21% | 0.60 | 0.30, 2.64 | 0.31 | 56%, 99% | 3% | 2,957, 4,563 | 4.5 |
| api | 1.62, 1.77, 1.82 | 27% | 0.92 | 0.30, 1.63 | 1.69 | 54%, 66% | 0% | 26,779, 31,676 | 15.9 |
| generator | 0.94, 1.07, 1.14 | 33% | 0.74 | 0.33, 2.14 | 0.68 | 0%, 0% | 0% | 18,546, 21,167 | 9.8 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 1,658 | 883.3 / 4674.6 | 885.1, 915.5, 930.6 | 97, 1.63, 1.40 |
| api_request_duration_seconds:operation="GetItem" | 6,038 | 748.6 / 2441.4 | 755.1, 783.6, 785.5 | 77, 1.48, 1.53 |
| store_step_seconds:step="version" | 72 | 7.7 / 39.0 | 9.0, 15.6, 26.3 | 77, 1.48, 1.53 |
| store_step_seconds:step="read" | 2,344 | 9.3 / 585.7 | 8.8, 16.9, 28.0 | 77, 1.48, 1.53 |
| store_step_seconds:step="append" | 81 | 11.7 / 50.2 | 11.9, 19.5, 32.0 | 77, 1.48, 1.53 |
| store_step_seconds:step="submit" | 81 | 8.5 / 37.3 | 8.9, 14.0, 22.5 | 77, 1.48, 1.53 |
| sequencer_commit_seconds | 479 | 3.0 / 7.6 | 3.0, 3.0, 3.0 | 0, 0.02, 0.60 |
| sequencer_sync_seconds | 433 | 0.4 / 6.4 | 0.4, 0.8, 0.8 | 2, 2.11, 0.34 |
| log_sync_seconds | 444 | 0.5 / 6.9 | 0.6, 1.1, 1.8 | 19, 1.83, 0.43 |
| storage_version_wait_seconds | 193 | 5.5 / 184.4 | 2.3, 17.8, 93.5 | 38, 0.22, 2.92 |
| storage_read_duration_seconds | 2,132 | 0.1 / 21.4 | 0.1, 0.1, 11.8 | 38, 0.22, 2.92 |
| storage_step_duration_seconds | 488 | 0.2 / 4.9 | 0.2, 0.3, 0.6 | 38, 0.22, 2.92 |

Bare round trips: api to leader 2.4 / 10.2; api to log 4.4 / 28.7; api to sequencer 4.1 / 29.8; api to storage 4.2 / 46.4; generator to api 4.4 / 31.6
Keys/s of a storage node: median 50,193, max 123,828. Repeated reads: 49,835/s.

## 550,000 calls/s offered, 411,722 answered: write 2556 / 7471; read 2490 / 4456 ms; 117 cores, 495 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.31, 0.33, 0.61 | 44% | 0.96 | 0.93, 2.49 | 0.03 | 25%, 43% | 16% | 7,769, 9,909 | 9.2 |
| log | 0.47, 0.53, 0.57 | 25% | 0.57 | 0.26, 1.52 | 0.05 | 45%, 57% | 18% | 3,752, 4,159 | 31.7 |
| storage | 0.83, 1.35, 3.02 | 18% | 0.58 | 0.23, 2.48 | 0.24 | 65%, 100% | 1% | 2,808, 3,842 | 5.3 |
| api | 1.75, 1.85, 1.99 | 25% | 0.93 | 0.24, 1.79 | 1.70 | 62%, 74% | 0% | 31,060, 38,743 | 20.6 |
| generator | 0.90, 1.06, 1.18 | 33% | 0.76 | 0.38, 1.97 | 0.66 | 0%, 0% | 0% | 20,136, 24,265 | 11.3 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 1,871 | 753.4 / 4591.0 | 752.2, 842.6, 860.5 | 63, 1.47, 1.42 |
| api_request_duration_seconds:operation="GetItem" | 7,160 | 578.1 / 2314.9 | 575.7, 737.5, 772.1 | 63, 1.47, 1.42 |
| store_step_seconds:step="version" | 63 | 8.9 / 46.1 | 9.3, 16.7, 25.9 | 85, 1.79, 1.27 |
| store_step_seconds:step="read" | 2,156 | 9.7 / 585.7 | 9.4, 18.5, 29.3 | 85, 1.79, 1.27 |
| store_step_seconds:step="append" | 79 | 13.8 / 56.4 | 14.1, 20.9, 32.0 | 85, 1.79, 1.27 |
| store_step_seconds:step="submit" | 79 | 9.3 / 39.5 | 9.5, 16.0, 21.6 | 85, 1.79, 1.27 |
| sequencer_commit_seconds | 478 | 3.0 / 7.6 | 3.0, 3.0, 3.0 | 0, 0.04, 0.61 |
| sequencer_sync_seconds | 434 | 0.4 / 6.0 | 0.5, 0.6, 1.0 | 2, 2.49, 0.33 |
| log_sync_seconds | 431 | 0.6 / 6.8 | 0.6, 1.1, 1.5 | 8, 1.52, 0.48 |
| storage_version_wait_seconds | 131 | 6.1 / 137.7 | 2.7, 9.8, 35.6 | 36, 2.48, 0.90 |
| storage_read_duration_seconds | 2,017 | 0.1 / 17.0 | 0.1, 0.1, 9.5 | 38, 0.17, 2.97 |
| storage_step_duration_seconds | 479 | 0.3 / 5.0 | 0.3, 0.4, 0.4 | 57, 1.62, 0.99 |

Bare round trips: api to leader 2.9 / 48.1; api to log 4.4 / 30.4; api to sequencer 4.4 / 35.8; api to storage 4.5 / 45.4; generator to api 4.8 / 37.6
Keys/s of a storage node: median 74,489, max 112,077. Repeated reads: 72,044/s.

## 550,000 calls/s offered, 454,496 answered: write 2490 / 6423; read 2490 / 4588 ms; 123 cores, 517 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.32, 0.34, 0.74 | 44% | 0.92 | 0.50, 3.33 | 0.04 | 25%, 57% | 9% | 6,926, 9,399 | 9.7 |
| log | 0.49, 0.59, 0.70 | 25% | 0.55 | 0.31, 1.98 | 0.08 | 49%, 69% | 17% | 3,799, 4,364 | 34.8 |
| storage | 0.95, 1.48, 2.99 | 17% | 0.58 | 0.19, 2.99 | 0.29 | 68%, 99% | 1% | 2,870, 3,437 | 5.9 |
| api | 1.80, 1.86, 1.91 | 23% | 0.92 | 0.23, 2.16 | 1.76 | 65%, 74% | 0% | 32,070, 38,809 | 21.6 |
| generator | 0.90, 1.08, 1.36 | 33% | 0.76 | 0.34, 1.81 | 0.71 | 0%, 0% | 0% | 20,434, 26,775 | 11.5 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 1,924 | 697.5 / 4699.7 | 725.4, 813.3, 883.8 | 87, 2.00, 1.40 |
| api_request_duration_seconds:operation="GetItem" | 7,252 | 487.4 / 2313.8 | 505.5, 710.3, 762.6 | 72, 1.12, 1.61 |
| store_step_seconds:step="version" | 58 | 10.2 / 55.1 | 11.0, 17.5, 40.4 | 63, 2.16, 1.27 |
| store_step_seconds:step="read" | 2,099 | 9.9 / 585.7 | 10.0, 18.3, 35.4 | 63, 2.16, 1.27 |
| store_step_seconds:step="append" | 76 | 18.2 / 74.9 | 18.4, 27.4, 47.9 | 87, 2.00, 1.40 |
| store_step_seconds:step="submit" | 76 | 11.5 / 52.9 | 11.9, 17.7, 31.2 | 87, 2.00, 1.40 |
| sequencer_commit_seconds | 464 | 3.3 / 8.3 | 3.3, 3.3, 3.3 | 0, 0.50, 0.74 |
| sequencer_sync_seconds | 405 | 0.4 / 6.9 | 0.4, 0.5, 1.7 | 2, 3.33, 0.34 |
| log_sync_seconds | 381 | 0.6 / 10.5 | 0.8, 2.5, 2.9 | 14, 1.98, 0.47 |
| storage_version_wait_seconds | 114 | 5.8 / 180.2 | 3.1, 10.6, 125.2 | 36, 2.99, 1.06 |
| storage_read_duration_seconds | 1,961 | 0.1 / 17.7 | 0.1, 0.1, 13.9 | 38, 0.19, 2.93 |
| storage_step_duration_seconds | 462 | 0.3 / 5.2 | 0.3, 0.4, 0.5 | 26, 0.76, 1.84 |

Bare round trips: api to leader 3.3 / 15.4; api to log 5.0 / 40.3; api to sequencer 4.8 / 54.6; api to storage 4.7 / 44.1; generator to api 4.7 / 42.4
Keys/s of a storage node: median 82,016, max 103,503. Repeated reads: 78,950/s.
