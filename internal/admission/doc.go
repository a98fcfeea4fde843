// Package admission decides when the work of an API node may run. Work waits before its
// cost is paid, and is refused only after it has waited, because a refusal and its retry
// cost about as much as a small call. Under overload, work yields in this order:
//
//  1. New connections, whose handshakes have a CPU budget (connections.go).
//  2. Bulk calls and background jobs, which wait for memory and for their turn (queue.go),
//     at rates that follow the state of the small calls (pacer.go).
//  3. Small calls, which wait for a slot in one FIFO queue (slots.go). An overloaded store
//     lowers the slot count, and so slows reads and writes alike.
//
// Cost has one unit, the byte: the memory that a step needs, which is also roughly
// proportional to its CPU time here and in the store. Every call holds a Ticket, which
// is its context. Code calls Reserve or Spend before it uses memory or the store. A call
// is small until its cost exceeds SmallCallCost.
//
// Optional rate limits (limit.go) refuse without waiting. Nodes exchange their load through
// the store (exchange.go), which makes pacing and limits cluster-wide.
package admission
