# Unsigned uploads throttle a connection's first large call (partly fixed)

Found by a model reading [an earlier fix](unsigned-uploads.md).

**Symptom.** While four unsigned uploads of 16 MiB were in progress, a connection whose first call was above 512 KiB got `ThrottlingException`. So did every retry, so a client with only large calls made no progress.

**Cause.** Only a verified call made a connection trusted, and a refused upload was never verified.

**Fix.** The node hashes a refused body while it discards it. If the signature is right, the connection is trusted, and a retry on it bypasses the budget.

**Still open.** The first attempt is still refused, after about 2 s. A signature covers the body, so until the last byte the two kinds of sender look the same, and enough unsigned ones fill any bounded buffer. Evicting the oldest upload would instead fail signed uploads on slow links. More size classes, or a buffer on disk, only raise the count of uploads that it takes, and the latter would write payments to an API node's disk.

**Tests.** `TestRetryOfASignedUploadBypassesUntrustedUploads` in `internal/api`. The first attempt is an expected failure there.

**Cost.** One SHA-256 pass over each refused upload.
