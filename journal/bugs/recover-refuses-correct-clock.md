# `lamina recover` refused a correct clock

**Found by** a model testing the manual's caveats.

**How it showed.** The clocks were a day ahead when the majority was lost. After their correction, the command and its dry run refused for a day.

**Cause.** The version must jump by at least the time since the last record, which was taken from that record's clock reading.

**Fix.** If the clock is behind that reading, the jump counts from the record's [confirmed time](ttl-after-clock-jump.md). If it is behind that too, the operator gives `--max-downtime`. A dry run needs no clock.

**Cost.** One flag.

**Test.** `TestForcedRecoveryAfterFastClocks` in `internal/store/sequencer`.
