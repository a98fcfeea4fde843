// Package admission decides when the work of an API node may run. Small calls run
// at once, and bulk calls share the capacity that they leave.
//
// Cost has one unit, the byte: the memory that a step needs, which is also roughly
// proportional to its CPU time here and in the store. Every call holds a Ticket, which
// is its context. Code calls Reserve or Spend before it uses memory or the store. A call
// is small until its cost exceeds SmallCallCost. It then waits at the Gate, for
//
//   - memory: the costs of the running bulk calls stay within a budget (queue.go); and
//   - its turn: bulk calls start at a rate that keeps the latency of small calls near
//     the value that it has without them (pacer.go).
//
// Latency is the signal because it covers every resource that small calls need: this
// node's CPU, the network, the logs and the storage nodes. With no small calls in the
// cluster, bulk calls are not paced.
//
// A call that has waited too long is refused with ErrRefused, before it has spent its
// cost. Optional rate limits (limit.go) refuse without waiting. Nodes exchange their
// load through the store (exchange.go), which makes pacing and limits cluster-wide.
package admission
