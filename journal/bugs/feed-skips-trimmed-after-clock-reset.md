# A feed from a time skipped trimmed records after a clock reset

**Found by** a model testing the operator's tools.

**How it showed.** After `lamina clock reset`, a feed from a time whose first records had been trimmed returned the later ones, with no error.

**Cause.** The time's age was taken as an age in store time. A reset, the slew of a time that is ahead, a forced recovery and a fast API node each make the real age greater.

**Fix.** `mayHaveTrimmed` allows for all four.

**Cost.** Near a reset, a start that is up to its length later than the trimmed records is refused. A reset from more than a day after the start time is ignored, or one jump of a year would refuse every start for a year.

**Test.** `TestFeedReportsTrimmedRecordsAfterAClockReset` in `test/backup`.
