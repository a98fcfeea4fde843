// Package history records what DynamoDB clients send and receive, and checks
// the record against Lamina's promises. It shares no code with the server.
//
//	run, err := history.Start(ctx, history.Config{Transport: transport, NodeCount: 3, Seed: seed})
//	// Inject faults, then repair them.
//	recorded, err := run.Finish(ctx)
//	err = history.Check(recorded).Err()
//
// Every write stores its id in each item that it changes and increments the
// item's version. The streams therefore propose a version order for each item.
// Check does not trust that order: it replays it on a model of the writes,
// compares it with every response and with a final scan, and then requires the
// dependency graph, with real-time edges, to be acyclic.
//
// A run uses only package time and the Transport, so it also works inside a
// testing/synctest bubble.
//
// # Promises and their checks
//
//   - No acknowledged write is lost. Each acknowledged write produced a
//     version, and the final scan has each item's last version.
//   - A write's items and index entries commit together. A write changed all
//     its items or none. Each index equals its table.
//   - Calls are strictly serializable. Each version follows from the previous
//     one. Reads, returned values and declines show committed states. The graph
//     of write, read and real-time dependencies has no cycle; the entries that
//     a query omitted count too.
//   - A token takes effect at most once. No write produced two versions of an
//     item. Of two writes under one token, at most one executed.
//   - A retry returns the original result. All results of a write are equal,
//     declines and returned items included.
//   - A refused or declined write changes nothing. It produced no version.
//     Clients abandon half of their refused writes, so that no retry hides one.
//     A retry is never answered as refused.
//   - Stream records are complete and in commit order. Each old image is the
//     previous new image. Sequence numbers increase. The records that were read
//     during the load equal those read afterwards, except for those past their
//     retention.
//   - A stream record is readable once its write is acknowledged. No later
//     GetRecords call returned an empty page before it.
//   - Errors are retryable and arrive within the deadline. Each is a failed
//     condition, a token mismatch, the expiry of an iterator after 15 minutes,
//     or one of the three retryable errors with x-amz-retry-after. The time is
//     checked only if a deadline is given.
//   - Service resumes. Every open call and every final read gets a result.
package history
