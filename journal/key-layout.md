# Key layout

## Problem
A payment writes 12 keys and its settlement six, each on three replicas. A probe of Pebble with payment-shaped writes cost 11 to 23 µs of CPU per key, and moving a byte between nodes about 12 ns. At 75,000 payments a second that is an estimated 77 cores for keys and 27 for bytes, of 294. The largest legal index key must also fit in the store's 10,000 bytes.

## Options
| Choice | Alternative | Why |
|---|---|---|
| Escape only sort values; length-prefix the rest | A tuple encoding that escapes every part | An index entry holds up to 6,144 bytes of key values: 12,288 if all are escaped, against about 7,200. A test writes that worst case. |
| Ids from one counter, as uvarints | Names, or randomly allocated prefixes | One byte for the first 127 ids. Tables are created too rarely for the counter to contend. |
| A 4-byte hash before the partition value | The value alone | Rising keys spread, ranges can be split before data exists, and a Scan segment is a key range. |
| One head per item, chunks above 8 KiB | A key per attribute | One key and one point read instead of 14 for a payment, and one conflict key. |
| Values omit what the key holds | Self-contained values | Four of a payment's five index entries have an empty value. The cost is one more allocation per decoded item. |
| A first byte per class of key | Everything under the table's prefix | Tokens and stream records are short-lived, and a store can keep them apart without knowing about tables. The cost is that a local index is not beside its items. |

Not built: short ids for attribute names. A dictionary in the descriptor would abort the writes in flight at each new name, and needs a bound for tables whose attribute names are data.

## Result
`go test -bench Write ./internal/table`, with a 600-byte payment and 300-byte accounts:

| Call | Keys | Bytes of keys and values |
|---|---|---|
| Pay | 12 | 2,908 |
| Settle | 6 | 1,499 |

The five index entries take 335 bytes and the token 30. Nearly all the rest is the three items, once as heads and once as stream images.

Evaluating a payment and deriving these took 17 to 33 µs on one core of a heavily loaded machine, 39% of it in the allocator. Going from 26 to 24 allocations made no difference that could be measured. The bytes and keys cost the store far more than that, so the tuning stopped there.

## A wrong first layout
Index entries first had the bucket inside the hash. See [index buckets](index-buckets.md) for why it moved in front.
