# Expression cache

## Problem
A payment carries several expressions, and each is parsed, validated and fingerprinted before any read. For the debit alone (one update and one condition) that is 14 µs and 70 allocations without a cache.

## Options
| Cache key | Work left for each request |
|---|---|
| None | Everything: 13,975 ns, 70 allocations |
| Text (not built) | Resolve names, check path overlaps, sort the actions, encode the tree for the fingerprint, bind values |
| Text and the attribute names behind its placeholders | Scan the text for `#`, bind and type-check values: 829 ns, 4 allocations |

The figures are one run of `go test -bench . -benchtime 300ms -cpu 2 ./internal/expr` on a loaded, shared AMD EPYC machine.

## Decision
Text and names. SDK expression builders give unrelated expressions the same text (`SET #0 = :0`), so an entry keyed by text could hold nothing that depends on paths. With the names in the key, the entry holds the sorted target trie and a digest of the tree, and the fingerprint input is that digest plus the values: 48 ns for the debit.

The cache is emptied when its keys reach 512 kB. An LRU list would need an exclusive lock on each hit, and an application's fixed set of expressions is cheap to parse again.
