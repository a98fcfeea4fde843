# Identifying disks and processes

## Problem

0.2.0 knew a store node by its name and reached it by its address. Directed tests in `internal/store` showed what that allows:

| Fault | Result on 0.2.0's membership code |
|---|---|
| A paused node resumes after a new one took its address | The new node applied both nodes' slices: 139 of 4,800 keys read as absent, and the status was healthy |
| The storage machines are cloned with their configuration | The clones registered, the originals exited, and nothing could connect to the clones |
| New nodes advertise an address that accepts no connection | One of them got 12 replicas, and the status was healthy |
| Two of five log nodes are wiped, then the leader changes | The status tolerated two failures while batches had one copy |

## Options

| Question | Options | Decision |
|---|---|---|
| Where a message names its recipient | In each connection's handshake; in the messages whose meaning depends on it | The second. Connections are pooled by address. A read or a copy is right on any node that holds the keys, so only slices and pulls needed a field. |
| Who gets a name that two processes claim | The later one; the one with the known directory id; the one that answers at the address | The third. A clone has the original's directory id, and a replaced disk has a new one. |
| A new directory under a known name | Refuse it; give it a new node id; accept it | Accept it, since a replaced disk must rejoin unattended. A new node id would put one name on two nodes, and voters and operators go by names. A storage directory states its own version, so a returning one is a rolled-back disk, which was already handled. |
| Which log nodes may lack batches | The leader's memory; the topology | The topology, which survives a leader change. |

The directory id has two uses. A cold start tolerates only one rolled-back disk that it cannot identify, and two voters that return from unmounted volumes are two; the id identifies them. And a node whose volume is mounted after its start stops before it opens a file there.

## Wrong guesses

- **The call back used the leader's open connection.** Simulation seed 22 showed that it still led to the address's former owner, so the new node could never join. A registration now dials anew, and the former owner is told to exit, which closes everyone's connections to it. The periodic call stays on the open connection: otherwise an expired certificate would mark every node down.
- **A check of the directory at each report seemed enough.** But a node flushes when it closes, so it wrote into the newly mounted volume. Each open, rename and deletion now checks.
- **Two down log nodes seemed to leave a tolerance of one.** A batch may have two holders in a zone, so it is zero until the next flush.

## A clone in a cold start

The first guard only asked whether the original still answered. With the original behind a partition, the clone took its Raft id, each then formed a majority with one other voter, and an acknowledged write was lost (`TestVoterAndItsCloneFormNoTwoMajorities`: two of three runs, and a forked log in the third).

| Option | Result |
|---|---|
| Refuse a cold start at another address | Breaks a move of all nodes, and misses a paused original whose address was reused |
| Register the process first | Needs the leader that the cold start is to elect |
| The fence also stores which process owns the Raft id | Passed the directed test and 100 random seeds. A longer run forked the log. A leader also exchanges a voter's id for that of its clone, with no joint configuration, and the two voter sets then have disjoint majorities |
| The fence and the leader both store which process owns the name | Chosen. It adds 18 bytes to a Raft message, and 24 for each of at most 16 claims |

Clients also accepted a voter's earlier term as the confirmation of a read version, which an isolated original gives for ever. They now need the leader's own term.

The first version made a new claim in each attempt. A voter with a short log repeated its cold start every 3 s, and with syncs of 500 ms no election finished. A process now keeps its claim, and repeats a cold start only if that lowers the log that it demands of candidates.

## What remains

If all replicas of a range are rebuilt on unmounted volumes, one after another, the real volumes are outdated, exactly as after three disk replacements.
