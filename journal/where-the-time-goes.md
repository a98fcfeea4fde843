# Where the time goes at full size, after 0.3.0

[The table for 0.3.0](where-the-time-goes-0.3.0.md) has the method and the limits.

## Questions that need separate machines

1. The leader's connection loops, self-clocked messages, resident reads and fair queueing have run only on one machine. On 40 API and 60 store machines, what do they do to latency and to CPU per payment, beside 0.3.0 on the same machines?
2. Why do four of 40 storage nodes get most reads of newly loaded tables?
3. With proxies, the order tree, spread tables and the choice of a healthy leader, do the three hard cases of 0.3.0 remain: new tables, overload, and the loss of the leader's zone? Does an erased node's refill finish, and does one feed follow the peak?

Each depends on the number of nodes, so the smallest cluster that answers them is the full size.

4. Proxies, the order tree and relayed pushes start at 48 storage nodes, and have run only in the model. At twice the size, do they work, and what saturates first now that the leader's loop does not?
