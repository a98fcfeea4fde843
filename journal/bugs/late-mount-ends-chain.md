# A mount that was 2 s late ended the chain

Found by a model testing the store.

**How it showed.** The API nodes were down for 35 s, and one started before its backup volume was mounted. In 0.2.0 all earlier times became unrestorable. That part was already fixed, but the chain still ended, with a gap.

**Cause.** The 30 s after which a missing chain is given up were measured from the last saved commit.

**Fix.** They are measured from the first round that misses the chain, and anew after 10 s without a round, since a model testing it showed that a reboot counted too. A coordinator that has failed also lets the other nodes claim its job first.

**Test.** `TestLateMountAfterARestartLeavesNoGap` in `test/backup`.

**Cost.** One optional member in the coordinator's state.
