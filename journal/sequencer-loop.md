# The sequencer's Raft loop

Commits stop while there is no leader, and every commit waits for one Raft round. So
the loop has two goals: a short election, and no wait that a majority does not need.
These choices came from reading the library's source, and the alternatives were not
built. Figures are the longest gaps between commits in `TestLeaderFaultStallsCommitsBriefly`,
in simulated time with three and five voters; they are 14 ms with no stall.

## Elections

The library waits a random time of one to two timeouts. A leader that can send but
not receive needs up to two timeouts to notice, and only then do the followers start
their own wait. With a 350 ms timeout that is up to 1.4 s.

So followers are not ticked. They forget the leader after 350 ms and campaign in the
order of their names, 30 ms apart. A leader steps down after 500 ms without a majority
and tells the followers. Timeouts count ticks, so a starved process does not blame its
peers. The wait after a vote doubles and excludes time spent in a sync, so slow disks
still elect.

| Fault of the leader | Stall |
|---|---|
| Crash, restart, partition, outbound traffic blocked, full disk | 387 to 440 ms |
| Inbound traffic blocked | 527 to 578 ms |
| Syncs take 2 s or 10 s | 14 to 19 ms |
| Leadership transfer | 14 to 25 ms |

With real processes (`lamina cluster`, five voters, 1,500 calls a second, on a shared
machine with a load average of 140 to 180 on 32 cores), three SIGSTOPs and three SIGKILLs
of the leader stalled commits for 383 to 469 ms, and three SIGTERMs for under 150 ms.
The 75 s run had exactly those nine elections.

Draining a leader first stalled for 512 ms. The successor received the commit
of its promotion and the order to campaign in one burst, and the library ignores that
order while a configuration change is unapplied. The loop now applies before it.

## The disk

With asynchronous storage writes the library still applies only entries that the local
disk has synced, so a leader's slow disk would delay every verdict. The loop reports
entries as stored as soon as they are in memory, and holds back only acknowledgements
and votes until the sync. Heartbeats never wait for the disk.

Segments are filled with zeros in the background instead of being recycled. A sync
then changes no metadata either way, and a segment can never hold an old valid frame,
so an intact frame after a damaged one proves corruption. It doubles the bytes written.

## Snapshots

A snapshot is the state at the start of the log, not at its end. Order records and
verdicts then exist once, as log entries, and the same bytes go to disk, to followers
and to subscribers. The library refuses a snapshot that does not name its receiver,
which an old one cannot for a new learner, so the receiver adds itself.
