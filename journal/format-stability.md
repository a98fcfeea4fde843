# Format stability and upgrades

## The problem

Every test of 0.1.0 was a round trip within one build. Four small edits each broke existing data while all tests passed. The worst raised `MaxCallDuration`, which looks like a timeout: the token keys moved, and a payment retried across that change was charged twice. A node with another protocol version was dropped without a word, and logged that the cluster needed `lamina init`.

## Pinning the data

| Option | Outcome |
|---|---|
| Compare the current rows with a checked-in dump | Not enough alone. An intended change rewrites the dump, and then nothing reads the old bytes |
| Build the old commit in the test | Needs the git history and minutes. Kept for the test with real processes only |
| Check in the old release's data with a transcript of its calls and responses | Chosen, beside the dump. The test needs no knowledge of layouts, and survived the split of the table layer unchanged |

The rows are those of a store that is one day old. In a young store, every bucket span gives bucket 1, and the worst edit passes. The tests run on a fake clock that is set to the recording's time, so tokens and iterators do not expire with the calendar.

| Edit | On 0.1.0's code, with its data | On 0.2.0's code |
|---|---|---|
| `MaxCallDuration` from 30 to 60 s | The rows fail. The cluster, 30 s old, passes | Does not compile: the span is a literal with a checked bound |
| A seed for the item hash | Both data sets fail | Both, and the pinned rows |
| Two write operations swapped | Both fail | Both, and the pinned rows |
| A batch's two versions swapped in encoder and decoder | **Both pass** | The pinned messages fail |

We had expected the killed cluster to catch the last edit. It does not: a misread expiry only lets a log node trim early, and the replicas had what they needed by then. Since pinned files can be rewritten, a separate test now decodes a batch of 0.1.0.

The pinned rows were flaky at first, in about one run of ten: whether a write has a stream load sample depends on a hash that covers its random chunk ids. Samples are left out. Compressed bytes are not pinned either, since S2's assembly and portable encoders differ.

## Changing the protocol

| Option | Outcome |
|---|---|
| Speak both protocols for one release | Rejected. Every message would need two codecs and mixed-version fault tests, to save about a second |
| Restart all nodes together, as FoundationDB does | Chosen. No write committed for 745 ms in the first run. After the last format change, three runs gave 620, 648 and 652 ms, with errors for 100, 56 and 90 ms |

Stopping API nodes gracefully would add their drain delay, 8 s in the documented deployment, so the procedure kills them.

A 0.1.0 server closes without an answer. A server now sends its own preface, and a client takes a close before any preface for 0.1.0. A node that dies in a handshake looks the same, so the log waits for three in a row. Probing with the old preface would be certain, but is code for the old protocol.

## Stopping the wrong release

0.1.0 erases its storage on any error from Pebble that it does not know, so it must never get that far. The directory's version is raised before any other write, and 0.1.0 checks that first.

That made a mistaken rolling upgrade irreversible: the first node converted its directory, could not join, and could not go back. A node with an old directory now waits, changing nothing, while a seed speaks the old protocol. It also orders a restart of all nodes without a coordinator.

A test of each kind of newer file showed that a commit log was refused too late: that role opens after the node has joined, when the sequencer has already written. Its headers are now checked at the start.

API nodes have no directory, and on FoundationDB no protocol either, so one row holds the version of all table data. Checking it before listening would keep a node from answering 503 during an outage. Calls wait at a gate instead.

## The outage of a joint restart

In `TestUpgradeUnderLoad` (from 0.2.0 to a development build of 0.3.0 whose commit the history lacks, with six store and three API nodes on three cores of a shared machine, 24 clients and a small data set), calls failed for at most 0.24 s and no write committed for at most 1 s, in three runs. [The checks of 0.4.0](checks-of-0.4.0.md#upgrades) have the later figures.
