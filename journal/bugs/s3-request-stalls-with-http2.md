# With HTTP/2, an unanswered S3 request never ended

**Found by** a model that compared the code with the S3 client's source.

**Symptom.** Against a TLS mock with a stall timeout of 0.5 s, an unanswered request ended after 0.5 s with HTTP/1.1. With HTTP/2 it lasted until it was cancelled after 10 s. Exports, imports and merges have no deadline of their own, so they would hang.

**Cause.** The [stall timeout](unanswered-s3-request.md) is a deadline of the connection. With HTTP/2, the other requests on the connection extend it.

**Fix.** The S3 client uses only HTTP/1.1. Clearing `ForceAttemptHTTP2` alone breaks such endpoints, because the cloned TLS configuration still offers `h2`.

**Tests.** `TestS3RequestsShareNoConnection`, which failed before. `TestStalledS3RequestsEnd` covers the timeout.
