# PartiQL as a front end

## Problem

Consoles and some applications speak only PartiQL. Its writes need the tokens, rights, limits and hot-item handling of the other writes, and a second write path would have to be proved again.

## Design

A statement compiles to the request of an item call. `internal/partiql` builds the expression package's own trees; generating expression text was the alternative, but it would parse twice, and the 4 kB limit on an expression would refuse valid statements.

**The key schema.** Unlike an item call, a statement does not say which attributes are the key, so compiling needs the descriptor. We use the cached one. If it leads to a refusal, the descriptor is confirmed before the refusal is returned; otherwise the transaction validates it as usual. A forwarded statement carries the key names, so the receiving node compiles the same request without a read.

**INSERT** requires that none of its attributes exists. The key is among them, so that is exactly "the item is missing", and it needs no schema.

**Several ranges.** `IN` and `OR` name many key ranges. One Query for each would give a page several snapshots, so `QueryRanges` reads them at one version. A property test compares 3,000 random statements with a filter over all items.

**Batches.** The writes of BatchExecuteStatement are independent, and DynamoDB reports a throttled one in its own entry. The application would then resend it under a new token, and a statement with an unknown outcome would apply twice. So any retryable failure fails the whole call, the SDK repeats it, and each statement replays under its own token.

## Conformance

714 of the suite's 748 PartiQL tests pass. The suite was our specification, so this is not a held-out score.

| Left failing | Tests | Why |
|---|---|---|
| A Scan's capacity by physical partition | 15 | As in [conformance.md](conformance.md) |
| Order among equal index keys | 3 | The same |
| `ConsistentRead` on a global index is accepted | 2 | Our indexes are consistent |
| Wording of lexer errors | 6 | Ours say more |
| Wording for an exponent near 2³¹, a duplicate set member and a list of unprojected attributes | 7 | The error code is the same |
| `ORDER BY` with a contradictory `OR` is accepted | 1 | The result is correct |

`FuzzStatement` ran 4 million inputs without a failure.
