// Package admission decides when the work of an API node may run. Work waits only while a
// resource has a measured queue, and is refused only after it has waited, because a refusal
// and its retry cost about as much as a small call.
//
// Cost has one unit, the byte: the memory that a step needs, which is also roughly
// proportional to its CPU time here and in the store. Every call holds a Ticket, which
// is its context. Code calls Reserve or Spend before it uses memory or the store. A call
// is small until its cost exceeds SmallCallCost, and bulk from then on.
//
// A flow is the calls of one access key and operation. Every queue serves its flows fairly
// by cost (fair.go). A call may wait for:
//
//  1. A slot, which bounds the calls in the store (slots.go).
//  2. Its event loop, while that has a backlog (loop.go).
//  3. Memory, if it is bulk (bulk.go). Groups of writes use the same (group.go).
//  4. Its flow's share, if it is batch work and interactive calls queue for a resource (batch.go).
//  5. The bulkhead, if it reads an overloaded range (bulkhead.go).
//
// New connections have a CPU budget (connections.go). Optional rate limits (limit.go) refuse
// without waiting, and are cluster-wide because nodes exchange their demands (exchange.go).
package admission
