# A second restart with a fast clock refused the next hour

Found by a model testing the store. It was a regression of [counting an outage as a pass](outage-hides-repeated-seconds.md). No release had it, and no restore returned wrong data.

**Symptom.** The store was restarted twice with a clock 2 h ahead, which was corrected within 20 s each time. A restore then refused every second of the next hour.

**Cause.** The first hour of the second jump counted as a downtime, and so repeated the seconds of the first chain. Those included that chain's own jump, whose seconds the clock had not passed.

**Fix.** A chain that starts inside an earlier chain's skip records the end of that skip, and a later outage in the chain repeats no second before that end. If the outage was a real downtime, its seconds stay refused, because it is a skip that overlaps the earlier chain. An outage in a gap counts as before: no chain covers it, so only its repeats keep the earlier skip refused once the chain between them has expired.

**Tests.** In `test/backup`: `TestRepeatedRestartsWithAFastClockCostNoLaterSecond`. `TestDowntimeAfterARestartWithAFastClockRestoresNoEarlierState` guards the refusal.

**Cost.** One optional member in the coordinator's state. A [step back into an outage](step-back-into-outage.md) was refused by accident inside such a skip, and is now accepted there as elsewhere.

**Limit.** Only the skip in which the chain starts is exempt. If earlier fast clocks had different offsets, one of them below an hour, another such restart can still refuse the seconds from that offset to the end of the hour.
