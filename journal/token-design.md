# Token design

## Problem
A reply can be lost after its commit, and SDKs then retry by themselves. With 5% of replies dropped, 10,000 calls of `ADD balance 1` with no id left a balance of **10,514**. With the SDK's invocation id as the token it was **10,000** (one run on the reference store). At 150,000 writes a second, ten minutes of tokens is 90 million records, so their expiry matters as much as their lookup.

## Where the record goes
| Option | Cost | Verdict |
|---|---|---|
| Ids packed by commit version, as FoundationDB's automatic idempotency does | Its design note reports 1% of throughput, against 30% for a key per single-key transaction | A retry through another node knows no version, so it could not find its id. |
| A key per token, deleted by a sweep | 150,000 more deletes a second, about 8 cores at 19 µs on three replicas (estimate), plus the scan | Rejected. |
| A key per token under a time bucket | Two point reads per write; 256 range clears per 11 minutes | Chosen. It is 1 of a payment's 12 keys, and 30 bytes. |

The digest's first byte precedes the time bucket. Both lookups then go to one storage node, and a new bucket is not one hot, unsplit range. Two attempts that straddle a boundary write different keys, so they conflict on a third key that names no bucket and holds no data. Buckets count store time, because versions jump 90 s at a FoundationDB recovery and wall clocks jump at will.

## What identifies a call
The Java SDK's invocation id has at most 48 random bits, which is about 14 colliding pairs among 90 million. The digest of an invocation id therefore also covers the access key and the request's fingerprint, and the record of a plain success is one byte. An explicit token's digest covers only the token, so that it survives key rotation and a different request can be reported as a mismatch. The digest is SHA-256 because clients choose its input. The fingerprint is XXH3, since it only compares one client's own requests.

## What is recorded
- **Declines.** Otherwise a delayed duplicate could charge after the caller was told "declined". The same holds for errors that depend on the stored item.
- **Not schema errors or a missing table.** The Go SDK writes its generated token into the caller's input, so a caller who corrects the request and resends it would get a mismatch. These answers are still validated by a commit, which writes the conflict key and so fences an earlier attempt.
- **Results of any size.** A cancellation can return 100 old images. Large ones refer to chunks, but 100 heads of 8 KiB still exceed one value, so such a result is cut into parts.

## Retries read at a fresh version
Replaced; see [Late attempts](#late-attempts). A write reads its token at a possibly stale version, and the commit validates that read. If the commit is refused, nothing has validated it, and "throttled" could hide an earlier attempt that committed. An SDK retry therefore first reads its token at a fresh version, and gets `OutcomeUnknown` if it cannot. First attempts do not pay for this.

Not measured here: the effect of expiry on write latency with 90 million live tokens.

## Late attempts
In 0.1.0 a record lasted 11 to 22 minutes, on the assumption that an attempt ends within its deadline. It does not: a request in a paused node's socket got a fresh deadline on resume, a forward carried no time, and a signature lasts 15 minutes. Payments were charged twice after a pause of 11 minutes.

| Option | Verdict |
|---|---|
| Detect the pause on the node, and drop what its sockets hold | Rejected. It misses a proxy, and a frozen machine whose monotonic clock stopped. |
| Check the request's date against the API node's clock | Not enough. That clock may have stopped too, and the node can freeze after the check. |
| Admit only a few minutes of skew, and keep short buckets | Rejected. Clients that DynamoDB accepts would be refused. |
| Bucket records by the request's date | Rejected. A retry from another client, or after an SDK corrects its clock, would look in another bucket. |
| Check the date against the read version's wall time, then count store time; 44-minute buckets | Chosen. `token/lifetime.go` has the argument. |
| The same, with five lookups in 11-minute buckets | Records would last 44 to 55 minutes instead of 44 to 88, but every write would read three more keys. |

The check has two sides. With only an age limit, a client and an API node that are both an hour fast commit a record that expires while a duplicate's date is still in the future. The price is that a store clock that is wrong by 15 minutes stops writes. The bound is 30 minutes, not 15, because a fast client's request is admitted for that long.

The cost is space: at 150,000 writes a second, up to 790 million records instead of 200 million (calculated).

A retry no longer reads its token at a fresh version first. The section above was wrong: a missing record does not show that an earlier attempt failed, since it may still be waiting. Every refused retry is an unknown outcome. For the same reason a retry now records a schema error or a missing table.

## Two explicit tokens
SDKs generate a `ClientRequestToken`, so giving it precedence made `Idempotency-Key` useless on transactions. Giving the header precedence would break callers who repeat only the parameter. The record is therefore stored under both, and a replay through one copies it to the other, in the original's bucket so that it cannot outlive its chunks. A hash of both would have protected only callers who repeat both.
