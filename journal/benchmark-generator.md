# The benchmark generator

## Checking 15 million payments in bounded memory

The full run has 30 million accounts and 20 generators. A generator knows only its own acknowledgements, and scans other items than it wrote.

| Option | Cost | Verdict |
|---|---|---|
| Keep every acknowledgement and send it to the generator that scans the item | 64 B a payment, 8.6 GB for 30 minutes at peak, moved through the cluster under test | Not built |
| One sum of item hashes per table | 8 B | Not built: it cannot say which item is wrong |
| An invertible Bloom lookup table per table, index and stream | 12 kB each | Chosen: it merges by addition and names the differing items |

With the balance as an account's multiplicity, the same structure gives each wrong account and its error in cents. For a stream, old images cancel the previous new images, so the sum must equal the final table; order is checked separately, per shard lineage. Scanning 1 million accounts, 52,000 payments and five indexes took 0.8 s on 3 API and 6 store nodes.

Stream lag is measured from `updated_at`, the intended send time. The acknowledgement time would have to travel from the writer to the consumer's generator. The cost is a figure that is too high by one write latency.

## CPU per call

The aim was 40 µs a call, and it was not reached. All figures are from a 32-core machine that other work kept at a load of 66 to 121, at 20,000 calls a second for 3 s, alternating. They include the stream consumers.

| Version | µs per call, three runs |
|---|---|
| Workers share one channel, `GOMAXPROCS` 32 | 102, 86, 119 |
| The same with `GOMAXPROCS` 3 | 67, 67, 111 |
| Idle workers on a stack, `GOMAXPROCS` 3 | 70, 64, 76 |

- The first guess was that JSON and SigV4 would dominate. Building a Pay request takes 2.2 µs and decoding a payment image 0.8 µs, with no allocation. In the profile, socket calls were 30%, the Go scheduler 26% and signing 8%.
- The generator therefore sets its thread count from its rate.
- The gain of the stack is inside the noise. It stays because, with one channel, calls rotate over every worker that an earlier burst started.
- Closing an endpoint's idle connections after any error was a mistake: under overload, timeouts made the generator spend 32% of its CPU time closing and dialing. It now does so only after errors that are not timeouts.
