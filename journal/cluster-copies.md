# A copy of a cluster

## Problem

Copied data directories, started on other ports with a `--join` that named only the
copy, changed the original's balances. The copy has the same certificates, and its
sequencer state has the original's addresses, which it passed on to its API node.

## Options

| Option | Result |
|---|---|
| Erase the stored addresses when a node has moved | Old order records, snapshots and storage's topology all hold addresses. One missed path reaches the original. |
| A second id in each connection, drawn anew when all seeds have moved | The copy would run without a command, but it needs an agreement before Raft runs, and a partial move splits a cluster. |
| Refuse to start until a seed that has not moved knows the cluster; a copy needs new certificates | Chosen. TLS already separates cluster ids, and one moved node still rejoins. |

A move is a change of the advertised address, or of all seeds, which catches a copy on
other machines that kept `--advertise`. A directory of 0.1.0 has no record of its seeds,
so only its address is compared at its first start. A copy that keeps both the address
and a seed of the original asks to join the original, and is refused only while the
node with its name is up.
