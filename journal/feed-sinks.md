# The feed's sinks

## Problem

The [feed](transaction-feed.md) went only to a pipe or a file. Fraud checks and notifications are usually behind Kafka or a URL, and a bridge that is exactly once is hard to write. The options below were reasoned about, and only the chosen ones built.

## One loop

`follower.Deliver` drives all sinks: read the saved cursor, check it with an API node, fence the other instances, follow. After an error it starts again, so a commit of unknown outcome needs no code of its own. The check precedes the fencing, because an instance with wrong tables would otherwise end a working one and then exit.

While a sink accepts nothing, the feed reads its first undelivered transaction every 2 s. API nodes already report the age of each page, so the status and the metric needed no change, and the feed needs no port.

A flag that resets the cursor would repeat the feed at each restart if it stayed in a unit file. `--replace-cursor` names the cursor that it discards, and so acts once.

## Kafka

| Place of the cursor | Assessment |
|---|---|
| The topic's last message | Expires with the retention, and does not advance while nothing is written |
| A consumer group's offset metadata | Expires after 7 days |
| A compacted topic | Chosen. A start reads only its last 16 offsets, and more if those were aborted |

| A transaction above the message limit | Assessment |
|---|---|
| Stop | One legal write would stop the feed until an operator acts |
| Divide between records | One record can be 4.8 MB of JSON, and a consumer that ignores the parts would silently apply half a payment |
| Divide the bytes | Chosen. Such a consumer fails to parse |

A payment has three keys, so no partitioning by key keeps both whole transactions and each item's order. The default is one partition.

**A broker reports a timed-out transaction like a fenced one.** An instance that exits on that error does not survive an outage, and one that initializes again fences its successor. Each saved cursor therefore has a generation, and an instance exits only when it sees a higher one. Two earlier drafts were wrong. With an owner's id, an instance whose own claim was not yet stable took its predecessor for a successor. With a check only before the initialization, the older instance could win a race.

A commit costs the same for any size, so the scheduler now hands over all ready pages as one batch.

## Webhooks

A key made from a request's first and last cursor is useless after a crash, because the new instance divides the feed differently. The sink therefore saves the ends of up to 64 requests before it sends them. One save for each request would put a commit's latency on each MiB. The save is conditional on the owner, so it also fences.

A saved request that is too large would be repeated for ever, even with a lower limit. So 413 divides it. Other 4xx answers end the command: dropping the request would be a gap, and a restart reads the secret again.

## Results

`test/measure/feed ./lamina 74000 20` on a quiet 32-core machine: 3 API and 6 store nodes, `peak` at 10,000 payments a second, and a feed into each sink at once. One broker and the receiver ran on loopback, without TLS. `b8f1fdf8` alternated with `10161dcb`, which has the sinks but a fixed 16 calls. Three runs each, with two drains a run. Every output had all of the table's payments, whole and in order.

| `b8f1fdf8` | Lag p99 of the first two 5 s, ms | Of the later ones | Drain, thousand payments a second | The same on `10161dcb` |
|---|---|---|---|---|
| Pipe | 92 to 218 | 90 to 110 | 79 to 99 | 71 to 95 |
| Kafka | 139 to 4,745 | 102 to 219 | 58 to 68 | 50 to 59 |
| Webhook | 100 to 452 | 110 to 190 | 37 to 45 | 41 to 50 |

Kafka's first seconds include a new broker's first transaction, probably its creation of the transaction log. That was not isolated. The benchmark's gates failed in all six runs, beside three feeds and a broker. Its write p99 was 19 to 21 ms, and 119 in one run of `10161dcb` whose host withheld CPU time.

The webhook's drain became slower, perhaps because the larger window touches more memory. Both sinks are the limit of their drains, at 75 to 97% of the time. Neither one partition nor one request at a time reaches the peak of 75,000 payments a second. `--kafka-unordered` on several brokers was not timed.

## Tuning the webhook

In a drain, the sink was busy 95% of the time, and half of the feed's CPU time was in the kernel, mostly for page faults. These are drains of 104,231 payments with the cluster and the receiver on the same four busy cores, two runs each. Each row includes the earlier ones.

| Change | The feed's system time, s | Thousand payments a second |
|---|---|---|
| None | 1.41, 1.20 | 23.5, 25.4 |
| A request's end is found by bisection, instead of parsing each cursor | 1.19, 1.22 | 25.7, 29.8 |
| The body's buffer is reused once `httptrace` shows that it is written | 0.92, 0.94 | 33.3, 26.5 |
| A request takes one write instead of 32 | 0.81, 0.97 | 29.4, 25.1 |

The rates there are mostly noise, and the last change has no gain of its own that shows.

The limit on the calls also rose to 128 while the sink was the bottleneck, because each batch empties the list of ready pages. The feed then held 550 pages. The limit now stops rising while 8 pages wait, and the feed reads at most 144 pages beyond it. With all changes its peak memory fell from 1.1 to 1.2 GB to 0.52 to 0.54, and its CPU time from 2.2 to 2.7 s to 1.8 to 1.9, in three alternating runs.

A first version read only one batch ahead, 36 pages. In the model with a sink that is 75% busy and one stalled page in 100, that raised the lag from 1.3 s to between 2.7 and 4.6, and 72 pages to 1.8 s. With 144 it stays at 1.3 s.

`test/measure/feed ./lamina 14000 25 webhook kafka`, with the cluster, the broker and the receiver on four shared cores, alternated `b3752cbc` and `65d23a32` twice, with two drains a run. Every drain had all payments.

| Drain, thousand payments a second | Before | After |
|---|---|---|
| Webhook | 22.1 to 24.3 | 27.5 to 33.2 |
| Kafka | 19.0 to 25.1 | 21.9 to 28.9 |
