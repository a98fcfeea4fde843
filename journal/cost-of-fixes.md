# The cost of the fixes after 81334e1

These include SHA-256 fingerprints and the leader's check of each batch's holders. Each pair of commits ran alternately on 32 AMD EPYC cores:

```sh
test/measure/cost ./lamina ./lamina http 3 6 --accounts 200000 --rate 40000 --warmup 5s --duration 10s
```

| Commit | Payments per server CPU-second | Write p99, ms |
|---|---|---|
| 81334e1 | 707, 752, 804 | 30.7, 17.9, 16.4 |
| ac9c3a9 | 716, 719, 801 | 22.5, 21.0, 15.9 |

In total, the median is 4.5% lower, which is within the earlier commit's range. The host was busier during the first runs. No fix was measured alone, and nothing was tuned.

Three earlier series, each of a part of the fixes:

| Commit | Payments per server CPU-second | Write p99, ms |
|---|---|---|
| 81334e1 | 768, 872, 863 | 17.4, 14.1, 14.3 |
| ee681e2 | 836, 838, 819 | 14.8, 14.3, 15.1 |
| 86b6c45 | 706, 822, 804 | 18.4, 14.6, 15.9 |
| 941d0a4 | 789, 801, 807 | 15.4, 15.4, 14.6 |
| 1cb7bf2 | 762, 785, 828 | 16.9, 16.4, 15.4 |
| 2c4beab | 804, 826, 861 | 15.1, 15.1, 15.4 |

In each pair, the later commit's median is within the earlier one's range. This cluster has no single voter, whose [second sync](bugs/damaged-frame-after-power-loss.md) costs more.
