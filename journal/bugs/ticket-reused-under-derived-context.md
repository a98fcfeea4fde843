# A connection reused a ticket that another goroutine still read

**Found** by a model reviewing the code, with a test that the race detector reported and that once crashed. It was not seen on real nodes.

**Cause.** A call's `admission.Ticket` is its context, and the connection overwrites it for the next call unless the task was detached. `eventloop.WithCancel` derives a context without detaching. When another goroutine cancels that context, as the suspension of a peer or a change of the leader does, the `context` package wakes the call first and reads the parent afterwards.

**Fix.** Every cancellable context that is derived from a ticket calls its `Done`. That marks the ticket, and the connection does not reuse a marked one.

**Cost.** One more allocation for a forwarded call, and for one that waits over 25 ms. The pinned allocations of small calls are unchanged.

**Test.** `TestTicketWithADerivedContextIsNotReused` in `internal/api`.
