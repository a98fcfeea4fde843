# One cluster time that never decreases

## The problem

Up to 0.3.0 the sequencer published the median of the voters' clocks, backward steps included. The backup then inferred which seconds had occurred twice, from skips, repeats, a list of 64 jumps and a search of the unsaved log. A review of 283 bugs traced 21 to that cause, and 7 of the 33 known issues. Several fixes had caused the next bug, because a downtime and a jump forward leave the same record. Streams had the same fault: [`AT_TIMESTAMP` skipped records](bugs/at-timestamp-skips-after-clock-step.md).

## The design

A record's time is the median, or the previous time plus 99% of the elapsed versions if that is later. A read version has its record's time. `lamina clock reset` is the only way back, and the sequencer's state lists each use.

| Decision | Alternative | Why |
|---|---|---|
| The Raft entry keeps the median, and every replica derives the time | The leader computes the time and stores only that | A forced recovery must skip the versions of the real time since the last record. From a time that is ahead it would skip too few, or refuse to run with no quorum left to reset it. The leader also needs no state from its predecessor |
| The entry's top byte says how to apply the median. 0 sets the time, as every entry of 0.3.0 did | Apply the new rule to old entries too | Replicas replay from different snapshots, so they would derive different times from an old step back. A reset is now the same entry as an old one, and an old step back is listed as a reset |
| The time runs at 99% | Stop it, or run it at half speed | A token's record must outlive every attempt whose date is admissible. 1% costs 26 s of the 50 s that a bucket had to spare; half speed would cost 22 minutes |
| A forced recovery's record adds no elapsed time | Add its versions, as for any record | They include a margin of 10 s, and any correction of a slow clock. The time would be ahead after every recovery |
| The list of resets has no bound | Keep only the last | With two resets in one gap of the backup, the lower one decides. Each entry needs an operator |
| A reset starts a new source, and earlier chains exclude the later seconds | Keep the source | The rule for old chains refuses a second that two chains of a source have passed. A jump of a year would then cost a second year of restores |
| The chain still records its skips | Record nothing | A reset into a skip proves that it was a jump. Its seconds would otherwise restore the state before the jump |
| The command refuses if the voters' clocks are a minute from its own machine's | Trust the voters | A reset to a clock of 1970 would exclude every saved second |

None of the alternatives was built.

## Results

- Six known issues are closed, and the stream bug. A [late request](bugs/late-request-applies-twice.md) now applies twice after a step back only if an operator resets the time.
- The 8 cases of `TestBackwardClockStepsRepeatNoSecond`, the 4 seeds of `TestRandomClockStepsAndDowntimesCostNoSecond` and the 3 cases of the stream test fail on 0.3.0. The first two require that no second is excluded, where the tests that they replace allowed refusals.
- On three store processes, built with a clock offset read from a file: with the clocks 2 h ahead and then corrected, a write's error and the status named the command. It took 0.1 s, the next write succeeded, and both sources verified.
- A backup that 0.3.0 wrote across two steps back lists the same windows under this release. The upgrade continued the chain if the last step was over. If the log was still ahead of the clock, it started a new source, after a gap of 3 s.

## Wrong guesses

- The first rule subtracted 1% in nanoseconds and stored microseconds, so a busy cluster lost slightly more than 1%. The test across leaders found it.
- The elapsed versions are one machine's clock too, and [a fast one advanced the time](bugs/one-clock-advances-cluster-time.md). Within a second of the median, the time now loses up to 10%.
- The list of resets was only in the sequencer, so [a restored cluster lacked it](bugs/restore-forgets-clock-resets.md).
- The first status called a cluster healthy while its clocks were still 2 h ahead, because the time agreed with them. It now also compares both with its own machine's clock.

## Costs and limits

- An error takes 100 times its length to vanish. Meanwhile a restore to a real second gives the state of that much earlier. The status reports an offset above 1 s.
- One voter is its own majority, so on `lamina dev` one jump of the clock is enough to need the command.
- A read version's time is up to 50 ms old on an idle cluster. Stream records add the API node's clock within 5 s, as before.
- Reading the backup's status, and an `AT_TIMESTAMP` iterator, each ask the leader for the list of resets.
- If a cluster is lost between a reset and the start of its next chain, about a second unless the location is down, the location does not know of the reset. It then [restores the old source by that source's times](bugs/location-lacks-clock-reset.md).
- A forced recovery still skips the versions since the last record's median. If the clocks were behind then and are corrected first, store time jumps by that error, as in 0.3.0. Tokens and stream records [outlast such a jump](bugs/forced-recovery-after-slow-clocks.md).
- Chains of earlier releases keep the exclusions that they recorded, and lack those that they missed.
- **FoundationDB's time can still decrease:** by up to a second between two API nodes, and by the whole error if that is over 15 minutes. It has no single writer of the time, so an exact rule would make every commit conflict on one key. Removing only the large step would let [one machine that ran alone](bugs/fdb-clock-samples-stop-writes.md) stop all writes until an operator acts, and would need a second reset command. It was left as it is.
