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

## Three minutes of final checks

At full size the checks took three minutes on a nearly idle cluster, and no figure was printed before they ended. A Scan segment was a range of partition hashes, so one segment held all 8 million `SETTLED` entries, about a thousand serial pages. Every segment also read every bucket, and refilled them one at a time.

| Option | Verdict |
|---|---|
| Segment by a hash of the entry | Every segment would read and filter all cold values |
| Divide a hot value by its current bucket count | Counts grow during a Scan, which would lose or repeat untouched entries |
| Segment of the value plus the entry's bucket | Built in commit 3711579, and removed: segments were not disjoint |
| Segment of the value, reading only the buckets that its hot values have | Chosen |

With the bucket in the segment, an entry that is removed and added again during a parallel Scan can change its segment. The property test found this at once, and weakening it was a mistake: a Scan then returned as few as 14 of 60 items that existed at every page, some twice.

With an [18 ms round trip](stream-consumers.md), 50,000 accounts and 292,000 payments of one status, the scans took 8.9, 9.1 and 8.8 s before and 2.9, 2.4 and 3.1 s with the removed design, alternating. The benchmark now scans only the first second of `SETTLED` entries, and reads the others with one parallel Query per second of `created_at`.

Generator 0 also fetched 1,500 shard iterators and 29 results one by one; these calls are now concurrent. In one run of two generators on 7 cores with no added delay, loading a million accounts took 5.8 s, scanning them for `--reuse-accounts` 0.9 s, and each rendezvous at most 0.1 s. The figures are printed before the checks, and each phase logs its duration.

## Pauses of the generator

- The HTTP library dropped a large response buffer after each call, so stream pages were most of the allocation. One collection marked for 51 ms. The generator now keeps the buffer and collects once before the load, and allocates about 2 MB a second at 18,000 calls.
- All consumers started together with the same pause, so they polled in bursts. The phase and the pause are now random.
- Connections were opened, and expired ones closed, inside measured calls. They are now opened before the load and expire in the background. The most recently used connection was already taken first.

| 60,000 calls a second for 20 s, 3 API and 6 store nodes on an otherwise idle 32-core VM, alternating | Before | After |
|---|---|---|
| Collections during the load | 5, 5, 5 | 0, 0, 0 |
| µs per call | 56.9, 55.9, 55.7 | 54.9, 55.3, 54.6 |
| Dispatch delay p99, ms | 2.2, 1.5, 1.7 | 1.4, 1.6, 1.9 |
| Read p99, ms | 20.0, 11.5, 13.3 | 10.5, 14.1, 16.9 |

The three changes were measured together. No latency gain shows: the VM's cores waited 24 to 165 s for the host in these runs. System calls are 37% of the remaining CPU time, signing 10% and the consumers 5%.

## Libraries in place of the generator's own code

Three alternating runs of the microbenchmarks in `internal/bench/wire`, on a busy machine:

| Piece | Own code | Library | Decision |
|---|---|---|---|
| Decoding a payment of 14 attributes | 0.52 to 0.75 µs | `jx`: 1.68 to 1.71 µs | `jx`. A call decodes about two items, so this adds about 2 µs to it, and the library validates what the own parser skipped |
| Signing and writing a request | 0.77 to 0.95 µs | The SDK's signer and `net/http`: 24.8 to 27.8 µs | Own signer, which a test compares with the SDK's |

`fasthttp.HostClient` was not tried. It does not say whether a failed request was sent, which separates a refusal from an unknown outcome.

## The arrival timer

Both generators slept for 250 µs between dispatches. In an idle Go process on Linux that sleep lasts about 1.1 ms, because the runtime waits in `epoll_wait`, whose timeout is in milliseconds. Latency runs from the intended time, so every call at a light load was charged 0.45 / 1.3 ms (p50 / p99). `lamina bench` and `test/postgresql-bench` now share a timerfd, set to the next arrival, which a prototype measured at 0.07 / 0.17 ms.

**This is no gain of the server's.** Figures from before it are not comparable with later ones, so an earlier release's servers are measured again with the current generator.
