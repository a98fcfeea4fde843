# A Kafka quota stopped a feed for good

**Found by** a model testing the feed.

**Symptom.** Under a quota of 1 MiB a second, a transaction of 55 MB never arrived. Under 256 KiB a second, a backlog grew at half of that write rate.

**Cause.** Each batch of up to 64 MiB was one Kafka transaction, with 30 s for all of it. Each retry had the same size.

**Fix.** The sink divides a batch into commits whose size follows their duration, from 1 MiB. If one transaction times out although its messages are acknowledged, the next producer gets four times the timeout, up to Kafka's default maximum of 15 minutes.

**Cost.** A start takes up to six more commits to reach full batches. On three cores a backlog of 300 MB took 1.7 to 2.5 s in five runs, against 1.7 to 3.8 s before. After a longer timeout, a killed feed blocks consumers for that long, or until its restart.

**Test.** `TestSlowBrokersReceiveABacklogAndALargeTransaction`.

**Still open.** By reading, a message that needs over about 10 s on the link, or a transaction that needs over 15 minutes, still stalls the feed. Neither has a test.
