# A feed never loaded its renewed client certificate

**Found by** a model testing the feed.

**Symptom.** After a webhook retired the old authority, the feed retried for ever with the old certificate.

**Cause.** `--to-tls-cert` and `--to-tls-key` were read once, for Kafka too.

**Fix.** Each handshake reads them, and resumes no session.

**Cost.** A full handshake for each new connection with a client certificate.

**Test.** `TestSinkHandshakeUsesARenewedClientCertificate`.
