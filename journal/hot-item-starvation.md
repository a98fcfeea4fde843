# Hot items: starvation among lanes that share items

## Problem
With 150 `lamina-check` clients on a healthy cluster, transactions on hot accounts had a p99 of 0.7 s or more. In `TestLoseCommitReplies`, whose outages last 7 s, the slowest write took 18 to 53 s.

In the history of an 18 s run, the 30 slowest writes all touched a hot account. The four slowest were resent within 40 ms of each failure, so the client's backoff was not the cause. Such a write could take 2 s on a healthy store, and the test heals the network for only 1.5 to 2 s.

## Causes
A log of every group's lane, size and conflicting keys showed two.

- **Halving.** An abort by another lane's reservation counted as a member's conflict, and each call kept its count. A lane that waited for its turn therefore shrank to groups of one call, and needed a turn for each. A call that times out rejoins the end of the queue, which probably explains the 53 s on an overloaded machine; that run's history was not examined.
- **Abandoned reservations.** A retry that found a duplicate's result committed nothing, so its reservation stayed. A lane's reservation id is constant, so its next abort inherited the age, and the idle time counted as a retry interval. Once reservations covered all keys, one run had no commit for 0.9 s. Such a retry now sends an empty commit. A lane also no longer releases calls into its own reservation.

## Options
The traffic of `TestOverlappingQueuesDoNotStarve`, in simulated time. Each cell is the range of p99 over three runs, in ms.

| Built-in store | 100 clients, 64 payers | 1,000 clients, 5,000 payers |
|---|---|---|
| Halving | 520 to 644 | 505 to 548 |
| Halving down to 64 calls | 157 to 190 | 359 to 372 |
| No halving | 172 to 190 | 146 to 183 |
| Also reserve all keys after 3 aborts, and take no new calls after 6 | 148 to 165 | 139 to 162 |
| Also no pauses and no backoff | 147 to 262 | 115 to 129 |

The fourth was chosen, without pauses, which can delay the holder of the oldest reservation. It is hardly faster than the third, but only it bounds the attempts of a large group that conflicts on a different key each time.

The wrong guesses were that pauses and backoff made the tail (557 and 627 ms without them), and that a group should take no new calls after its first abort, which raised p50 from 60 to 100 ms.

## Results
Real processes (3 API and 3 store nodes, 150 clients, 8 s) on a shared machine, the builds alternately. Times are in ms, and a payment has one hot account.

| Build | Cold write p50 | Payment p50 | Payment p99 | Slowest write |
|---|---|---|---|---|
| Before | 9, 13 | 93, 125 | 1,297, 684 | 1,851, 1,058 |
| After | 31, 15, 13 | 141, 72, 65 | 463, 251, 229 | 594, 330, 380 |

The slowest write of `TestLoseCommitReplies` took 7.9, 8.3 and 8.8 s, and 11.9 s beside other tests. In simulated time, the p99 of Zipf traffic and of one hot account stayed between 18 and 19 ms.

## What remains
Lanes that share items still commit one at a time. A store without reservations still halves, since nothing else lets a large group commit there. On the model of such a store, halving costs a p99 of 280 to 323 ms against 193 to 256 ms, with 100 clients.
