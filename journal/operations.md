# Operations

## Stream retention across API nodes

Retention is a flag of each API node, and whichever node held the coordinator's lease applied its own. In a cluster set to seven days, one node started without the flag would trim six days of records.

| Option | Outcome |
|---|---|
| Store the last explicit value; a node without the flag inherits it | Rejected. After one experiment with 5 s, a start with default flags would keep records for 5 s. |
| Honour each value for its own duration after its last node stops | Rejected. Shortening the retention is a remedy for a full disk, and would take a day. |
| The longest value announced in the last ten minutes | Not enough. Store time passes while all API nodes are down, so the first node to return would find every announcement expired. |
| The same, but a value expires only during ten minutes in which another was announced without interruption | Chosen. |

The first version had every node write its announcement once a minute. The idle-cost test caught it: 730 commits a minute from 400 nodes, against a limit of 35. There is one key per distinct value, so a node now skips the write if the key is under 30 s old.

## Reaching a running `lamina dev`

Its store has no socket, but `verify` and `lookup` need one. A Unix socket in the data directory fails on paths over about 100 bytes. It now forwards one ephemeral loopback port, with the same mutual TLS as a cluster. The directory's lock decides whether it is running: trying the recorded address first would make a copy of the directory verify the original.

After `kill -9` during a bulk load, `verify` failed with `ThrottlingException`: the sequencer served read versions while the only replica was still replaying its log. The dev store now waits for a successful read before it serves.

## Health checks

The first HAProxy configuration checked every 500 ms, to fit inside a 2 s drain delay. HAProxy also limits a check's connection and TLS handshake to that interval. On an overloaded machine (load average 238 on 32 cores) it marked all three API nodes down three times in one minute. The example now allows 2 s and three failures, with an 8 s drain delay.
