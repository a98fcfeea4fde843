# Unsigned uploads throttled other bulk calls

Found by a model testing the store.

**Symptom.** Fourteen slow uploads of 16 MiB, with a known key id and a wrong signature, made a node refuse over half of the valid bulk writes.

**Cause.** A signature covers the body, so the body's memory was reserved before the sender was known. Two uploads filled the half that new calls may use.

**Fix.** Uploads on a connection that has never authenticated count against budgets of their own, three eighths of `--max-in-flight-bytes` in all. Beside the same uploads, all 238 valid calls succeeded.

**Test.** `TestUntrustedUploadsLeaveMemoryForOtherCalls` in `internal/admission`, and `TestUploadsOfUnauthenticatedConnectionsShareAQuarterOfTheMemory` in `internal/api`.

**Cost.** A large request that is its connection's first call shares those budgets, so four unsigned uploads of 16 MiB can still [throttle its first attempt](unsigned-uploads-throttle-first-call.md) above 512 KiB. The budgets add 96 MiB to a node's memory bound. A load balancer that reuses connections can put an unsigned upload on an authenticated one.

**What the first fix broke.** A model testing the store found that it charged these budgets four times the announced length. One unsigned upload then throttled every first call above 128 KiB, and of three slow, signed batches of 8.6 MB two were refused. Now an upload holds only its length, and its call is admitted once the body has arrived. `TestUntrustedUploadsHoldOnlyTheirLength` shows it.
