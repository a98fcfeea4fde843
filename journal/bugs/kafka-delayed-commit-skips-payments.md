# A delayed commit request skipped payments in Kafka

**Found by** a model testing the feed.

**Symptom.** With `transaction.version=1`, the protocol of Kafka 3.x, a proxy delayed one `EndTxn` request. The topic got 252 of 302 payments.

**Cause.** The client sent the request again, and the sink kept the producer's epoch. That protocol identifies a transaction only by the epoch, so the first copy committed the next transaction's cursor with a part of its messages.

**Fix.** The sink counts the `EndTxn` requests of each transaction. After more than one it initializes a new epoch, which fences every copy. Sending the cursor last would only have turned the gap into duplicates.

**Cost.** One more acquisition, about half a second, after a repeated commit request.

**Test.** `TestDelayedCommitRequestCannotCommitALaterTransaction`.
