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

## Addresses change only by a command

The rule above let a node move once a seed had confirmed it, and [four further fixes](bugs/copy-leads-clients-to-original.md) tried to tell such a move from a copy. A directory that has joined now starts only at the address in its `addresses.json`, and `lamina set-address` changes that. The generation, its synced write each minute, the state "may be a copy" and three fields of the protocol are gone: 177 lines removed and 141 added outside tests, with the command.

| Decision | Alternative | Why |
|---|---|---|
| The command changes the directory | It changes the topology, as etcd's `member update` does | Voters that move together have no leader to ask, and a copy could use a permission that the cluster holds |
| It names the address | It permits any next address, as `relocate` does | A copy of that directory is then refused too |
| The first start still probes the previous address | Trust the command | The refusal names the command, so someone will run it on a copy |
| A change of all seeds is still confirmed by a seed | Require the command for that too | Seeds change whenever nodes are replaced, and they identify nothing |

None of the alternatives was built.

| Deployment | Effect |
|---|---|
| Kubernetes | None. A store pod advertises its stable DNS name, and API nodes store nothing. Another namespace or release name moves all nodes, and needed `relocate` already |
| `lamina dev` | None. Its node has a constant address |
| `lamina cluster` | None. It keeps the store addresses in `nodes.json` |
| A machine with a new host name or port, or a new IP address that it advertises | One command, which the refusal prints |
| A replaced or emptied disk | None. An empty directory joins at any address |

A copy that keeps both `--advertise` and `--join` has the original's bytes and configuration, so nothing can refuse it. A directory of 0.1.0 that never voted has no record of its address, and its first start is accepted.
