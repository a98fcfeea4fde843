# Rising load at twice the full size

The output of `test/measure/many-machines/report.py` for commit e059c36. [Where the time goes](../where-the-time-goes-0.3.0.md) summarizes it.

sequencer=5,log=15,storage=40,api=40,generator=40,log=15,storage=40,api=40,generator=20; 30,000,000 accounts; 0 violations

## 550,000 calls/s offered, 549,651 answered: write 47 / 135; read 19 / 72 ms; 126 cores, 590 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.32, 0.39, 0.95 | 35% | 1.31 | 0.43, 0.98 | 0.03 | 26%, 76% | 7% | 11,192, 22,610 | 18.8 |
| log | 0.39, 0.44, 0.53 | 31% | 0.75 | 0.27, 2.36 | 0.06 | 37%, 51% | 16% | 7,208, 7,541 | 24.7 |
| storage | 0.56, 0.69, 1.49 | 24% | 0.86 | 0.16, 1.56 | 0.15 | 51%, 73% | 0% | 5,469, 6,998 | 4.5 |
| api | 0.80, 0.89, 1.02 | 25% | 1.00 | 0.10, 2.51 | 0.36 | 20%, 28% | 0% | 15,607, 17,787 | 11.9 |
| generator | 0.64, 0.70, 0.90 | 40% | 0.68 | 0.16, 1.99 | 0.49 | 0%, 0% | 0% | 11,241, 11,739 | 8.2 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 983 | 41.1 / 150.7 | 40.0, 55.9, 145.2 | 224, 2.51, 0.57 |
| api_request_duration_seconds:operation="GetItem" | 4,066 | 16.1 / 49.9 | 15.7, 19.5, 46.8 | 224, 2.51, 0.57 |
| store_step_seconds:step="version" | 118 | 7.4 / 38.6 | 7.2, 10.0, 28.5 | 224, 2.51, 0.57 |
| store_step_seconds:step="read" | 4,095 | 3.7 / 21.2 | 3.7, 5.2, 20.1 | 224, 2.51, 0.57 |
| store_step_seconds:step="append" | 116 | 6.5 / 26.8 | 6.3, 8.4, 27.4 | 224, 2.51, 0.57 |
| store_step_seconds:step="submit" | 116 | 16.9 / 69.7 | 16.7, 18.8, 36.4 | 224, 2.51, 0.57 |
| sequencer_commit_seconds | 221 | 7.4 / 31.9 | 7.4, 7.4, 7.4 | 1, 0.29, 0.95 |
| sequencer_sync_seconds | 216 | 0.6 / 7.6 | 0.6, 0.7, 1.1 | 1, 0.29, 0.95 |
| log_sync_seconds | 457 | 0.5 / 5.8 | 0.5, 0.9, 6.3 | 10, 2.36, 0.41 |
| storage_version_wait_seconds | 467 | 2.1 / 11.7 | 2.1, 2.5, 3.1 | 45, 1.45, 0.56 |
| storage_read_duration_seconds | 4,093 | 0.0 / 0.4 | 0.0, 0.0, 0.1 | 189, 0.24, 1.32 |
| storage_step_duration_seconds | 223 | 0.4 / 1.8 | 0.4, 0.5, 0.6 | 42, 0.74, 0.70 |

Bare round trips: api to leader 4.1 / 17.8; api to log 2.5 / 26.3; api to sequencer 2.4 / 22.1; api to storage 2.3 / 22.0; generator to api 2.2 / 24.9
Keys/s of a storage node: median 50,640, max 56,281. Repeated reads: 45,916/s.

## 1,100,000 calls/s offered, 1,091,629 answered: write 90 / 451; read 40 / 209 ms; 196 cores, 752 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.32, 0.40, 1.18 | 30% | 1.12 | 0.36, 0.83 | 0.03 | 24%, 93% | 6% | 8,733, 14,095 | 36.2 |
| log | 0.54, 0.59, 0.69 | 21% | 0.72 | 0.27, 2.27 | 0.07 | 53%, 69% | 13% | 6,718, 7,047 | 44.5 |
| storage | 0.98, 1.14, 1.23 | 22% | 0.80 | 0.13, 1.65 | 0.44 | 65%, 79% | 1% | 4,542, 5,261 | 6.8 |
| api | 1.20, 1.36, 1.63 | 24% | 1.05 | 0.12, 1.54 | 0.79 | 35%, 53% | 0% | 29,058, 33,067 | 22.2 |
| generator | 0.96, 1.09, 1.27 | 34% | 0.98 | 0.20, 1.64 | 1.14 | 0%, 0% | 0% | 22,733, 25,536 | 16.2 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 1,966 | 80.9 / 248.7 | 80.0, 88.7, 121.1 | 63, 1.54, 1.06 |
| api_request_duration_seconds:operation="GetItem" | 8,134 | 29.5 / 97.8 | 28.9, 34.6, 44.1 | 63, 1.54, 1.06 |
| store_step_seconds:step="version" | 74 | 15.8 / 55.8 | 15.6, 18.5, 25.0 | 63, 1.54, 1.06 |
| store_step_seconds:step="read" | 3,237 | 6.0 / 32.7 | 5.9, 8.2, 13.0 | 63, 1.54, 1.06 |
| store_step_seconds:step="append" | 84 | 12.0 / 39.6 | 11.7, 14.3, 21.0 | 63, 1.54, 1.06 |
| store_step_seconds:step="submit" | 84 | 32.3 / 200.5 | 32.3, 36.0, 40.5 | 63, 1.54, 1.06 |
| sequencer_commit_seconds | 173 | 11.6 / 59.6 | 11.6, 11.6, 11.6 | 1, 0.36, 1.18 |
| sequencer_sync_seconds | 164 | 0.7 / 21.9 | 0.5, 0.8, 1.9 | 1, 0.36, 1.18 |
| log_sync_seconds | 366 | 0.7 / 7.8 | 0.7, 1.0, 7.0 | 10, 2.27, 0.48 |
| storage_version_wait_seconds | 273 | 3.2 / 22.8 | 3.1, 4.3, 6.7 | 174, 1.65, 0.97 |
| storage_read_duration_seconds | 3,242 | 0.1 / 0.8 | 0.1, 0.1, 0.1 | 42, 0.97, 1.09 |
| storage_step_duration_seconds | 173 | 0.9 / 5.8 | 0.9, 1.2, 1.5 | 42, 0.97, 1.09 |

Bare round trips: api to leader 3.6 / 15.1; api to log 3.3 / 25.4; api to sequencer 2.9 / 17.4; api to storage 2.9 / 20.0; generator to api 3.4 / 27.5
Keys/s of a storage node: median 101,387, max 112,838. Repeated reads: 126,646/s.

## 1,400,000 calls/s offered, 1,165,179 answered: write 1409 / 2818; read 1180 / 2490 ms; 297 cores, 537 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.48, 0.50, 1.32 | 31% | 1.25 | 0.50, 3.68 | 0.10 | 36%, 100% | 7% | 8,738, 9,685 | 44.0 |
| log | 0.79, 0.85, 1.05 | 19% | 0.69 | 0.28, 2.12 | 0.30 | 61%, 78% | 14% | 6,720, 7,370 | 51.2 |
| storage | 1.79, 2.01, 2.15 | 24% | 0.74 | 0.07, 2.48 | 2.12 | 73%, 83% | 5% | 4,397, 5,012 | 7.4 |
| api | 1.62, 1.74, 1.99 | 24% | 1.05 | 0.14, 1.52 | 1.57 | 59%, 79% | 0% | 35,512, 40,361 | 24.0 |
| generator | 1.08, 1.26, 1.43 | 35% | 1.02 | 0.15, 1.65 | 1.39 | 0%, 0% | 0% | 21,978, 24,961 | 17.2 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 2,063 | 619.7 / 993.6 | 617.9, 696.7, 735.3 | 79, 0.22, 1.90 |
| api_request_duration_seconds:operation="GetItem" | 8,585 | 348.3 / 552.2 | 351.2, 371.5, 387.7 | 79, 0.22, 1.90 |
| store_step_seconds:step="version" | 51 | 33.3 / 77.1 | 32.9, 37.4, 46.1 | 63, 1.52, 1.37 |
| store_step_seconds:step="read" | 2,878 | 14.0 / 120.1 | 13.7, 17.3, 24.6 | 63, 1.52, 1.37 |
| store_step_seconds:step="append" | 75 | 18.2 / 66.9 | 17.6, 22.5, 33.5 | 63, 1.52, 1.37 |
| store_step_seconds:step="submit" | 75 | 234.9 / 416.2 | 234.3, 245.2, 261.9 | 63, 1.52, 1.37 |
| sequencer_commit_seconds | 105 | 30.5 / 89.6 | 30.5, 30.5, 30.5 | 1, 0.50, 1.32 |
| sequencer_sync_seconds | 87 | 1.4 / 31.9 | 1.5, 3.1, 15.7 | 1, 0.50, 1.32 |
| log_sync_seconds | 332 | 0.7 / 12.0 | 0.8, 1.7, 6.2 | 10, 2.12, 0.53 |
| storage_version_wait_seconds | 701 | 10.9 / 101.8 | 10.5, 16.0, 83.6 | 26, 2.48, 0.97 |
| storage_read_duration_seconds | 2,858 | 0.1 / 9.2 | 0.1, 0.2, 0.3 | 45, 1.49, 1.42 |
| storage_step_duration_seconds | 103 | 1.9 / 14.9 | 1.9, 2.6, 5.0 | 42, 1.41, 1.56 |

Bare round trips: api to leader 4.6 / 22.5; api to log 4.2 / 32.6; api to sequencer 5.0 / 41.5; api to storage 3.8 / 24.2; generator to api 4.4 / 28.1
Keys/s of a storage node: median 104,390, max 117,911. Repeated reads: 162,259/s.

## 1,700,000 calls/s offered, 1,389,645 answered: write 2359 / 2818; read 2294 / 2621 ms; 294 cores, 669 payments per CPU-second

| Role | Process cores: median, 90%, max | In the kernel | Rest of the guest | Steal: median, max | Run queue | Loop busy, max | Disk busy | Packets/s out: median, max | MB/s out |
|---|---|---|---|---|---|---|---|---|---|
| sequencer | 0.38, 0.47, 1.21 | 28% | 1.11 | 0.23, 1.63 | 0.03 | 28%, 94% | 7% | 8,572, 12,209 | 53.0 |
| log | 0.64, 0.70, 0.80 | 19% | 0.72 | 0.23, 2.26 | 0.09 | 61%, 76% | 12% | 6,741, 7,258 | 52.5 |
| storage | 1.76, 2.07, 2.27 | 18% | 0.74 | 0.08, 2.33 | 1.86 | 84%, 91% | 5% | 4,182, 4,918 | 7.8 |
| api | 1.70, 1.82, 1.95 | 23% | 1.08 | 0.13, 1.61 | 1.52 | 63%, 79% | 0% | 41,267, 50,595 | 28.1 |
| generator | 1.09, 1.17, 1.41 | 33% | 1.09 | 0.14, 1.66 | 1.51 | 0%, 0% | 0% | 25,360, 28,946 | 20.3 |

| Phase (ms) | Per second and machine | p50 / p99 | Machines' medians: half, 90%, last | Last machine: index, steal, cores |
|---|---|---|---|---|
| api_request_duration_seconds:operation="TransactWriteItems" | 2,648 | 404.3 / 979.9 | 401.9, 451.9, 701.9 | 63, 1.61, 1.29 |
| api_request_duration_seconds:operation="GetItem" | 10,762 | 302.2 / 704.0 | 305.7, 364.2, 433.5 | 63, 1.61, 1.29 |
| store_step_seconds:step="version" | 49 | 19.3 / 66.7 | 18.9, 23.0, 32.4 | 63, 1.61, 1.29 |
| store_step_seconds:step="read" | 2,786 | 12.5 / 74.0 | 12.1, 15.8, 24.2 | 63, 1.61, 1.29 |
| store_step_seconds:step="append" | 80 | 17.5 / 67.9 | 17.1, 21.2, 32.8 | 63, 1.61, 1.29 |
| store_step_seconds:step="submit" | 81 | 40.5 / 404.0 | 39.4, 51.6, 75.0 | 89, 1.40, 1.35 |
| sequencer_commit_seconds | 169 | 12.4 / 61.0 | 12.4, 12.4, 12.4 | 1, 0.11, 1.21 |
| sequencer_sync_seconds | 166 | 0.8 / 22.4 | 0.8, 0.8, 2.3 | 1, 0.11, 1.21 |
| log_sync_seconds | 357 | 0.7 / 10.4 | 0.7, 1.4, 6.8 | 10, 2.26, 0.51 |
| storage_version_wait_seconds | 285 | 6.0 / 96.8 | 5.5, 8.6, 74.1 | 26, 2.33, 1.18 |
| storage_read_duration_seconds | 2,796 | 0.1 / 6.5 | 0.1, 0.2, 0.3 | 58, 0.61, 1.82 |
| storage_step_duration_seconds | 177 | 1.2 / 11.6 | 1.2, 1.5, 2.2 | 42, 1.53, 1.37 |

Bare round trips: api to leader 3.6 / 17.7; api to log 4.1 / 28.3; api to sequencer 3.9 / 22.3; api to storage 4.1 / 27.9; generator to api 4.8 / 32.2
Keys/s of a storage node: median 121,031, max 133,906. Repeated reads: 197,600/s.
