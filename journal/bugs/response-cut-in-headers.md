# A response that is cut inside its headers looks like a success (not our bug)

Found by a model testing the clients.

**Symptom.** A stub server closed the connection after each prefix of a response. From the status code to the first digit of `Content-Length`, boto3 1.43 returned a success with no members. On GetRecords that looks like a shard's end. The Java SDK was reported to do the same.

**Why an API node does not cause it.** Both response paths send the whole head in their first write. Over HTTPS that is one record, which a client accepts whole or not at all. Over HTTP it is below the size of a segment, and meets an empty send buffer unless the client pipelines, which no SDK does. The examples use Go, whose parser returns an error for every such prefix.

**Change.** The clients page tells users behind a proxy what to check.

**Test.** `TestResponseHeadIsSentInOneWrite` in `internal/api`.
