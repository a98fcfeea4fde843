# Representation of values

## Problem
One write decodes an item, compares old and new attributes for each index and for the no-op test, and encodes the item for the table, its projections and the stream. These operations must not allocate for each attribute.

## Options
Only the last was built. The others were rejected by analysis, not by measurement.

| Option | Consequence |
|---|---|
| A Go map of interface values | An allocation for each attribute, and a sort before each canonical encoding |
| A sorted slice of structs with child slices | 48 bytes a value, an allocation for each nested container, recursive equality and encoding |
| A sorted slice of values that hold their canonical bytes | 24 bytes a value, equality is `==`, encoding is a copy. A nested lookup is a linear scan, and a nested update re-encodes the containers on its path |

An update groups its targets in a trie, so that each container is rebuilt once however many actions touch it.

## Numbers
Canonical decimal text was the first idea, since it needs no conversion to JSON. But `1E125` counts 2 bytes towards the item limit and is 126 characters long, so a legal 400 kB list would take 17 MB, more than a store transaction. Numbers are instead a sign-and-exponent byte and base-100 digits; DynamoDB's range is exactly 128 base-100 exponents. That form sorts bytewise and is self-delimiting, so comparison, set order and the key encoding need no further code.

Sums that span at most 18 digits use `int64`; the rest use apd.

## Measurements
`go test -bench . -benchtime 300ms -cpu 2 ./internal/item`, one run on a loaded, shared AMD EPYC machine, with a 14-attribute payment.

| Operation | ns | Allocations |
|---|---|---|
| Encode | 209 | 0 |
| Decode, with a full check of canonical form | 754 | 1 |
| Difference between two images | 140 | 0 |
| Sum through `int64` | 84 | 1 (the result) |
| Sum through apd, 32 digits | 2,616 | 17 |
