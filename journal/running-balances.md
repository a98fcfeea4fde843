# Running balances: let the server compute them

## Problem
A ledger entry records its account's new balance and a sequence number. With DynamoDB's protocol the client reads the account, and writes on the condition `version = :v`. One account then commits once per read and write: 182 to 225 payments a second with 64 clients, beside 7,572 to 8,551 for plain adds, on 4 busy cores. That is the protocol's limit, so no scheduling helps.

## Options
| Design | Verdict |
|---|---|
| Queue doomed attempts last | It would lift the 34 a second of clients without backoff to at most 208 |
| A placeholder in a `Put`'s item | SDKs validate attribute values, and a magic string would change what users' text means |
| The sequencer fills in an add's result, through a trailer | No queue is needed. But an entry number is an index key, and keys are routed before they are ordered. FoundationDB would need a second mechanism |
| **A function in the update expression** | SDKs treat expressions as text, and DynamoDB refuses unknown functions, so no valid request changes its meaning |

## Design
`new_value(N, path)` is resolved during the evaluation, from the result of action `N`. That action's item is read as an ordinary item, so the commit validates the value, and a hot account goes through its queue. Tokens, streams, indexes and FoundationDB needed no change.

- The action is named by its index, because an action has no other name, and its key would have to be repeated.
- A missing value is a `ValidationException`, where a missing attribute of the action's own item cancels the transaction. It is nearly always a misspelling.
- One call may copy 64 KiB. Without a bound, a request of 400 kB could build 40 MB of rows that no admission ticket covers.
- A table's key cannot be computed, because keys are bound and routed before the read. An index on the entry number gives the order.

## Results
2 API nodes, 3 store nodes and a generator with 256 clients in a closed loop shared four busy cores, at `c9bc9f1`. Every payment credited one account. The generator checked all balances and the sequence of entries.

| Payments a second, alternately | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Adds, with no entry | 9,517 | 8,084 | 12,515 |
| With an entry as a fourth action | 7,709 | 6,467 | 10,017 |
| Share | 81% | 80% | 80% |

`lamina bench --workload ledger` has the same checks, and [later runs](queue-pipeline.md#final-runs).
