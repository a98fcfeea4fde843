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
package history
