# The HTTP server

## Problem

At peak the API nodes answer 550,000 calls a second, so each 10 µs of CPU per call costs 5.5 cores. A node must also stay within bounded memory whatever clients send.

## Options

An echo of 2,000 bytes with an SDK's headers: 64 keep-alive connections on loopback, 192,000 calls, `GOMAXPROCS=4`, the client in another process. The figure is the server process's CPU time per call from `getrusage`, in three alternating runs. The 32-core AMD EPYC machine was heavily loaded by other work, so trust the ratio more than the values.

| Server | Total, µs | Of which user, µs |
|---|---|---|
| net/http, bare echo | 59.2, 61.9, 62.0 | 36.0, 36.9, 40.1 |
| fasthttp, bare echo | 28.6, 28.9, 30.8 | 11.7, 11.2, 12.9 |
| Our server on fasthttp: admission, header parsing, checksum, request id, metrics | 41.2, 45.1, 37.7 | 20.7, 22.8, 19.5 |

fasthttp saves about 31 µs a call, or 17 cores at peak, so we use it. We give up HTTP/2. In a profile of our server, the one read and one write system call take 45%, and our own code 18%, with no single function standing out. Verifying the signature of a 2 kB request adds 3.6 µs and one allocation (`BenchmarkVerify2kB`), with the signing key and its HMAC state cached.

## What the library does not do for us

- **It allocates a declared `Content-Length` before any handler runs.** With a 16 MiB limit, a thousand idle connections could claim 16 GiB. We stream bodies instead, and reserve bytes from a shared budget in doubling steps as they arrive. A call takes an execution slot only once it is complete, so slow senders cannot hold those.
- **A streamed body that ends early looks like a normal end of input**, so we compare its length with `Content-Length`.
- **It keeps each connection's response buffer.** Responses above 32 KiB are sent from a pooled buffer, and count against the byte budget until they are written.
- **It does not recover from panics.**
- **Shutdown closes idle connections at once**, which races a client's next request. Draining first answers with `Connection: close` for a while, so busy clients leave on their own. An SDK retries the remaining race, and its token makes that safe.

Calls that arrive within 1% of the timeout of each other share one context and one timer, in place of a `context.WithTimeout` each. We did not measure that gain separately.

## A wrong guess

We assumed that a bound on body bytes bounds memory. A 16 MB string set of five million empty members allocated 714 MB and took 1.9 s to refuse, because three bytes of JSON become a 24-byte value in a growing slice. Every element adds to an item's size, so the decoder now stops collecting at 409,600 of them: 63 MB and 0.3 s, including the test's own copy of the body. Batches, transactions and legacy maps are capped while decoding for the same reason.

## Later changes

A server of our own saved another 10% of an API node's CPU, and was removed. Every response is now sent from a pooled buffer. See [the API node's cost](api-cost.md#cpu).

## 0.3.0: on the event loop

Each connection is now a task of an [event loop](event-loop.md). Plain requests are parsed in their input buffer, and fasthttp gets the connection for any other. Both feed one call path. The comparison with fasthttp found one difference, a Content-Length with leading zeros, which is no longer plain.

One API node on two cores of a busy machine, at 11,000 calls a second over HTTP:

| Variant | Cores |
|---|---|
| 0.2.0 | 1.02 |
| One loop | 0.67, 0.67 |
| Two loops that share a store client | 0.81, 0.77 |
| The same, with the second following the first one's ticks (99591e0) | 0.83, 0.80 |

So a node uses as few loops as it can, and moves connections when that count changes. Following the ticks saved 30% of the sleeps and no CPU time. Choosing the count by busy time alone started three loops on a node that was waiting for cores, so the process's CPU time caps it.

Over HTTPS, the kernel's send takes 20% of the node's profile, TLS about 8%, JSON decoding 6% and the signature 4.5%. These were measured as shares of the profile, in two runs each, and not kept:

| Change | Gain |
|---|---|
| A second, one-pass decoder for compact JSON (175 lines) | 2.7%, which is about 1.5% of a payment |
| Encoding strings a word at a time | 0.5% |
| A faster parser for X-Amz-Date | 0.2% |
| A short path for stored string attributes | None |

Leaving the loop costs two thread wake-ups. That halved the rate of DescribeLimits, which now stays on it. ListTables and ListStreams decode up to 100 descriptors, so they still leave, and are 30% slower than in 0.2.0. Pages of 1 MiB with small items were 12 to 17% slower in three alternating runs, also when only counted; the cause was not found.
