# Calls waited behind a silent proxy

**Found by** a model reviewing the budget for hedges of proxied calls (584ddac0), which caused it. No release has it.

**Symptom.** In simulated time, with 2,000 calls a second and a destination 70 ms away, a call through a proxy that had stopped answering took 22.7 s. With a destination 1 ms away there was no such delay.

**Cause.** The budget's burst of 64 was meant to cover the calls that a proxy gets before its failure is known, but their count is the rate times about two hedge delays. Later calls went directly and earned no credit, so only a tenth of the waiting calls were hedged in each hedge delay.

**Fix.** The calls of a relay that is known to have failed need no budget. A slow destination does not mark its relay as failed, because the relay's reply arrives with that of the hedge.

**Test.** `TestCallsBehindASilentRelayNeedNoBudget` allows four hedge delays, or 1.1 s in that case.
