// Package write executes the calls that change items. docs/design/write-path.md follows
// one of them from HTTP to disk.
//
// A call is a loop (call.go) over the states of package outcome. Each pass takes one step:
//
//   - An attempt (attempt.go) is one store transaction: read the tokens and items in one
//     round, evaluate (evaluate.go), record the result (replay.go), commit. An update
//     is submitted so that it conflicts only on its attribute paths (add.go, fields.go). One may use
//     the result of an earlier action (reference.go).
//   - A forward (forward.go) sends the call to the node that owns its contended item.
//   - A queue (queue.go) runs the calls of one contended item as groups (dispatcher.go, group.go). A
//     group is an attempt with several calls, and may follow others that are still in
//     flight (dependencies.go). It merges their adds (group_add.go), and may reserve their
//     other keys before it reads (reserve.go). Only part of its work is serial (parallel.go).
//     Queues that share items become one (assign.go, assign_table.go).
//
// Invariants:
//
//   - No answer leaves on a read that a commit has not validated, except a token's
//     record, which never changes.
//   - Every commit reads and writes its calls' token conflict keys, and stores their
//     records. So at most one attempt of a call commits, wherever and however often it runs.
//   - Routing, ownership and queues are only hints. A wrong one costs a conflict.
package write
