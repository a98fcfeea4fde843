# JSON tokenizer

## Problem
Every call parses JSON and most replies encode items, so JSON is a fixed CPU cost of each payment.

## Options
A 1,907-byte TransactWriteItems payment (one Put of 14 attributes, two Updates), three 200 ms runs on one core of a shared AMD EPYC machine, Go 1.26. The two tokenizers only visited every key and string, while `encoding/json` also built structs and maps, so its row includes work that the others leave to the caller.

| Parser | µs per request | Allocations |
|---|---|---|
| go-faster/jx 1.2.0 | 3.95 to 4.01 | 0 |
| valyala/fastjson 1.6.10 | 4.65 to 4.89 | 0 |
| fastjson with its separate validation pass | 8.01 to 8.30 | 0 |
| `encoding/json` into structs | 60.0 to 62.5 | 137 |

## Decision
jx. It is the fastest, checks syntax in the same pass, and builds no tree, so an item decodes directly into its final form. It does not check UTF-8; `item.JSONDecoder` does.

The decoder copies strings into an append-only arena instead of referring to the request body. The copy is 8% of the decode profile. Without it, any item that outlived its HTTP handler would change when the server reused the buffer.

Decoding a 14-attribute payment item took 4.6 to 5.0 µs and one allocation on the loaded machine. Sorting the attributes by name is 22% of that profile and has not been optimized.

## A wrong guess
Wrapping the output slice in a `jx.Writer` for each string was expected to be free. The writer escapes to the heap. Testing eight bytes at a time for characters that need escaping, and appending directly when there are none, removed the allocations. Encoding the payment item, three alternating runs:

| Encoder | ns per item | Allocations |
|---|---|---|
| `jx.Writer` for every string | 1,966, 2,287, 2,081 | 24 |
| `jx.Writer` only for strings with escapes | 660, 650, 684 | 0 |
