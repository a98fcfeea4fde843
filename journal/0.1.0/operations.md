# Performance of each operation (release 0.1.0)

This page times every operation through HTTP at low concurrency. [one-machine.md](one-machine.md) has the payment workload.

## Method

```sh
lamina cluster --api-nodes 3 --store-nodes 6 --base-port 8000 --data-dir data &
lamina bench --endpoints 127.0.0.1:8000,127.0.0.1:8001,127.0.0.1:8002 --nodes data/nodes.json \
  --workload breadth --items 40000 --concurrency 8
```

The other columns use `--concurrency 1`, and `lamina dev` with a `--nodes` file of `[{"name": "dev", "roles": ["dev"], "pid": PID}]`. Servers were new and had no credentials file, so they verified no signature. Each case ran for 1 s, on 40,000 small or 100 large items of compressible text, all in memory.

The servers and the generator had a 32-core AMD EPYC virtual machine with one disk to themselves. Its host withheld up to 1.5 cores during the cluster runs. A cell gives the range of two runs. Use the figures to compare operations, not to size a cluster.

A column's number is its concurrent calls. "ms" is the median latency. "CPU" is milliseconds of server CPU per call over all processes, idle work included. Schema changes, tag changes, the whole stream, backfill and TTL always run one call at a time. Backfill and TTL are timed to completion, which includes up to 2.5 s of polling for jobs; TTL also includes building its index.

## Items of 300 B

| Case | Dev, 1: ms | Dev, 1: CPU | Dev, 8: items/s | Cluster, 1: ms | Cluster, 8: ms | Cluster, 8: items/s | Cluster, 8: CPU |
|---|--:|--:|--:|--:|--:|--:|--:|
| CreateTable | 8.4–8.8 | 0 | 100–130 | 18–19 | 20–28 | 35–50 | 50–70 |
| BatchWriteItem of 25 | 2.2–2.6 | 2.0–2.3 | 52,000–54,000 | 4.5–4.7 | 7.3–13 | 15,000–26,000 | 7.4–11 |
| GetRecords, whole stream | 250–260 | 260–280 | 170,000 | 300–310 | 230–350 | 110,000–170,000 | 460–1,800 |
| PutItem | 1.2–1.4 | 1.0–1.3 | 2,600–2,700 | 3.6–3.8 | 5.2–9.2 | 840–1,500 | 5.7–8.0 |
| UpdateItem | 1.2–1.3 | 1.1–1.2 | 2,600–2,700 | 3.5–3.8 | 4.7–9.0 | 850–1,600 | 5.3–8.1 |
| TransactWriteItems of 3 × Put | 1.4–1.8 | 1.2–1.6 | 7,500–8,300 | 3.8–4.0 | 6.0–11 | 2,100–3,900 | 5.6–9.0 |
| TransactWriteItems of 3 × Update | 1.3–1.6 | 1.5 | 7,800–8,400 | 3.9–4.5 | 6.4–7.4 | 2,900–3,600 | 6.3–7.5 |
| TransactWriteItems of 100 × Put | 4.5–5.0 | 4.1–6.4 | 130,000–140,000 | 7.0–8.2 | 9.0–9.7 | 74,000–83,000 | 14 |
| TransactWriteItems of 100 × Update | 4.1–4.3 | 4.3–4.5 | 150,000 | 6.1–6.9 | 8.1–8.7 | 88,000–95,000 | 11–12 |
| GetItem | 0.27–0.30 | 0.27–0.32 | 18,000–20,000 | 0.86–0.91 | 0.81–0.86 | 8,500–8,800 | 0.89–0.90 |
| GetItem of one attribute | 0.27–0.35 | 0.27–0.37 | 17,000–19,000 | 0.88 | 0.72–0.94 | 7,100–10,000 | 0.77–1.2 |
| BatchGetItem of 3 | 0.25–0.32 | 0.27–0.32 | 51,000–58,000 | 0.88–0.90 | 0.81–0.93 | 23,000–27,000 | 0.91–1.1 |
| TransactGetItems of 3 | 0.26–0.34 | 0.25–0.35 | 49,000–55,000 | 0.85–0.86 | 0.72–0.99 | 22,000–31,000 | 0.76–0.99 |
| BatchGetItem of 100 | 1.2–1.3 | 1.2–1.4 | 440,000–510,000 | 1.9–2.2 | 1.3–1.7 | 450,000–580,000 | 1.6–1.9 |
| TransactGetItems of 100 | 1.3–1.4 | 1.4–1.5 | 400,000–440,000 | 1.9–2.4 | 1.7 | 450,000–460,000 | 1.8–2.1 |
| Query with limit 10 | 0.33 | 0.37–0.39 | 140,000 | 0.81–0.93 | 0.62–0.85 | 86,000–120,000 | 0.72–0.93 |
| Scan with limit 10 | 0.34–0.38 | 0.40–0.43 | 140,000–160,000 | 1.3–1.4 | 0.83–1.4 | 54,000–93,000 | 0.84–1.6 |
| Query of a 1 MiB page | 12 | 13–16 | 580,000–610,000 | 9.2–12 | 10–12 | 2,100,000–2,300,000 | 15–18 |
| Scan of a 1 MiB page | 12–13 | 15 | 600,000–660,000 | 11–12 | 11–12 | 2,300,000 | 13–14 |
| Query of a 1 MiB page, counted | 9.7–10 | 12–13 | 580,000–720,000 | 7.2–8.4 | 9.0 | 3,100,000–3,200,000 | 11 |
| Scan of a 1 MiB page, counted | 10–11 | 12–13 | 650,000–660,000 | 8.1–9.0 | 8.7–9.7 | 2,800,000–3,300,000 | 9.9–11 |
| Query of a 1 MiB page, filtered out | 9.2–10 | 10–12 | 630,000–680,000 | 7.4–8.2 | 8.2–9.2 | 3,000,000–3,500,000 | 10–11 |
| Scan of a 1 MiB page, filtered out | 11 | 13 | 680,000 | 8.2–9.0 | 8.7–11 | 2,700,000–3,300,000 | 9.7–12 |
| UpdateTable, GSI backfill | 890 | 660–760 | 43,000–45,000 | 690–970 | 810–910 | 44,000–49,000 | 2,400–2,500 |
| DeleteItem | 1.4–1.5 | 1.2–1.4 | 2,500–2,800 | 3.8–4.6 | 4.2–4.7 | 1,700–1,900 | 3.9–4.8 |
| UpdateTimeToLive, all items expire | 1,400–1,700 | 3,100–3,800 | 17,000–19,000 | 1,800–2,100 | 1,700–2,000 | 20,000–24,000 | 6,100–7,500 |
| DeleteTable | 14–15 | 10–20 | 62–70 | 8.2–12 | 10–11 | 88–95 | 30–60 |

## Items of 350 kB

Updates change one small attribute. A page holds three items.

| Case | Dev, 1: ms | Dev, 1: CPU | Dev, 8: items/s | Cluster, 1: ms | Cluster, 8: ms | Cluster, 8: items/s | Cluster, 8: CPU |
|---|--:|--:|--:|--:|--:|--:|--:|
| CreateTable | 6.1–6.8 | 20 | 79–120 | 18–23 | 17–18 | 55–58 | 90–120 |
| BatchWriteItem of 10 | 41–42 | 42–60 | 370–460 | 48 | 110–160 | 520–620 | 85–88 |
| GetRecords, whole stream | 120–270 | 190–460 | 680–770 | 150–160 | 150–160 | 620–680 | 270–360 |
| PutItem | 6.5–7.4 | 8.1–8.9 | 700–830 | 9.5–10 | 10 | 740–750 | 14–16 |
| UpdateItem | 1.3–1.4 | 1.1–1.3 | 1,700–2,300 | 4.2–4.3 | 4.2–4.5 | 1,700–1,900 | 4.4–4.5 |
| TransactWriteItems of 10 × Put | 70–72 | 68–82 | 630–640 | 65–76 | 90–98 | 660–810 | 150–180 |
| TransactWriteItems of 10 × Update | 1.5–1.6 | 1.6 | 5,900–19,000 | 4.6–4.7 | 5.8–8.1 | 3,200–4,900 | 10–17 |
| GetItem | 1.3–1.4 | 1.7 | 3,100–3,800 | 2.4–2.5 | 2.1–2.2 | 3,600–3,700 | 2.5–2.8 |
| GetItem of one attribute | 0.25–0.33 | 0.26–0.34 | 8,300–19,000 | 0.86 | 0.64–0.67 | 12,000–13,000 | 0.64–0.73 |
| BatchGetItem of 10 | 11 | 15–16 | 3,900–4,300 | 12–13 | 14 | 5,300–5,600 | 19–21 |
| TransactGetItems of 10 | 11 | 13–14 | 3,500–4,300 | 13 | 14 | 5,500–5,700 | 17–18 |
| Query with limit 10 | 3.6–3.8 | 5.2–5.3 | 3,400–3,700 | 4.3–4.6 | 4.5–4.6 | 5,000–5,300 | 5.8–6.6 |
| Scan with limit 10 | 3.9–4.0 | 5.7–5.9 | 3,300–3,900 | 4.9–5.2 | 4.6–4.9 | 4,900–5,200 | 5.8–6.0 |
| Query of a 1 MiB page | 3.5–4.0 | 4.7–5.2 | 3,500–3,600 | 4.3–4.6 | 4.2–4.5 | 5,200–5,600 | 5.5–6.4 |
| Scan of a 1 MiB page | 3.8–4.5 | 4.9–5.7 | 3,300–3,800 | 5.1–5.2 | 4.7 | 5,100 | 6.1–6.2 |
| Query of a 1 MiB page, counted | 0.32–0.38 | 0.37–0.48 | 27,000–42,000 | 0.94–1.0 | 0.61–0.69 | 33,000–38,000 | 0.71–0.82 |
| Scan of a 1 MiB page, counted | 0.64–0.75 | 0.72–0.82 | 18,000–21,000 | 1.7–1.8 | 1.1–1.2 | 19,000–22,000 | 1.2–1.4 |
| Query of a 1 MiB page, filtered out | 0.33–0.42 | 0.40–0.58 | 33,000–46,000 | 0.97 | 0.66–0.78 | 28,000–36,000 | 0.80–0.96 |
| Scan of a 1 MiB page, filtered out | 0.75–0.80 | 0.87–0.89 | 16,000–23,000 | 1.7 | 1.1–1.3 | 17,000–20,000 | 1.3–1.4 |
| UpdateTable, GSI backfill | 630–990 | 170–180 | 140–150 | 640–650 | 440–970 | 100–230 | 670–1,700 |
| DeleteItem | 1.3–1.7 | 1.5 | 1,400–1,700 | 3.8–4.3 | 4.9–5.5 | 1,200–1,300 | 5.5–7.0 |
| UpdateTimeToLive, all items expire | 1,700–2,000 | 340–420 | 34–70 | 860–1,000 | 380–1,300 | 62–210 | 1,100–1,900 |
| DeleteTable | 2.9–4.6 | 0–10 | 220–250 | 7.7–7.9 | 6.8–8.3 | 120–150 | 0–10 |

## Other calls

| Case | Dev, 1: ms | Dev, 1: CPU | Dev, 8: calls/s | Cluster, 1: ms | Cluster, 8: ms | Cluster, 8: calls/s | Cluster, 8: CPU |
|---|--:|--:|--:|--:|--:|--:|--:|
| DescribeTable | 0.45–0.53 | 0.51–0.60 | 13,000–15,000 | 1.3–1.8 | 1.2–1.6 | 4,800–6,600 | 1.2–1.5 |
| DescribeTimeToLive | 0.33–0.36 | 0.36–0.41 | 17,000–20,000 | 1.0–1.4 | 0.80–1.1 | 7,000–9,700 | 0.84–1.0 |
| DescribeContinuousBackups | 0.28–0.29 | 0.29–0.34 | 18,000–22,000 | 0.96–1.3 | 0.77–0.94 | 7,900–10,000 | 0.74–0.94 |
| ListStreams | 0.40–0.41 | 0.45–0.48 | 16,000–17,000 | 1.1–1.5 | 0.85–1.0 | 7,300–9,300 | 0.86–1.0 |
| ListTables | 0.37–0.42 | 0.40–0.47 | 16,000–18,000 | 1.1–1.4 | 0.85–1.2 | 6,200–9,100 | 0.84–1.1 |
| DescribeLimits | 0.14 | 0.08–0.09 | 20,000–31,000 | 0.13–0.15 | 0.23–0.24 | 31,000–34,000 | 0.10–0.11 |
| DescribeEndpoints | 0.14 | 0.08–0.09 | 25,000–29,000 | 0.15–0.17 | 0.22–0.27 | 26,000–35,000 | 0.09–0.13 |
| DescribeStream | 0.70–0.77 | 0.84–0.87 | 12,000 | 2.0–2.1 | 1.3–1.8 | 4,100–6,200 | 1.3–1.8 |
| GetShardIterator | 0.53–0.54 | 0.60–0.61 | 13,000–14,000 | 1.9–2.0 | 1.2–1.5 | 5,000–6,400 | 1.2–1.5 |
| GetRecords, empty page | 0.33–0.34 | 0.35–0.36 | 16,000–18,000 | 1.1 | 0.78–0.96 | 7,600–10,000 | 0.77–0.91 |
| TagResource | 1.7–1.8 | 1.5–2.0 | 490 | 5.0–5.5 | 4.6–7.0 | 140–210 | 20–22 |
| ListTagsOfResource | 0.41–0.45 | 0.44–0.49 | 13,000–14,000 | 1.6 | 1.1–1.5 | 4,800–7,000 | 1.1–1.5 |
| UntagResource | 1.8–2.2 | 1.5–2.0 | 470–630 | 4.7–5.2 | 5.6–5.8 | 160–180 | 16 |

## Distance from the roofline

The roofline is an estimate for a cluster with unshared messages. It takes 38 µs per HTTP call, 30 µs per internal call, 1.2 ns per byte for each transfer or file write, 2.9 and 1.1 ns per byte to compress and decompress, and 0.3 µs per row.

| Call | Round trips | Work | Roofline CPU, ms | Cluster, 8: CPU ÷ roofline |
|---|--:|---|--:|--:|
| GetItem, 300 B | 2 | 4 internal calls | 0.16 | 6 |
| PutItem, 300 B | 5, two with a sync | about 20 internal calls | 0.64 | 9–13 |
| Query of a 1 MiB page | 2 | 3,650 rows, 2 transfers of 1.3 MB | 4.4 | 4 |
| GetItem, 350 kB | 3 | 2 transfers, decompression | 1.4 | 2 |
| PutItem, 350 kB | 6 or 7 | 8 transfers, 6 file writes, both codecs | 7.9 | 2 |

With so few clients, nearly every message wakes a sleeping thread, and idle work is divided among few calls. Under load, calls share messages and syncs, and small calls cost much less. Pages are read after the write cases, so they also step over overwritten rows.

## Idle cost

| Server | CPU |
|---|---|
| `lamina dev` | 5 to 6% of a core |
| API node | 1 to 2% |
| Store node | 2 to 4%; 7 to 11% as a sequencer, and 12 to 17% for the busiest |

These are from `/proc` over 4 to 8 s, in two runs at load averages of about 90 and 260. The cost is the sequencers' ticks and heartbeats, on which failure detection depends.
