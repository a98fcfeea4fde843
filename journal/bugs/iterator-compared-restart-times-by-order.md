# An iterator's check for a restart depended on the order of wall times

**Found by** a model testing the fixes of stream positions.

**Symptom.** A relocated copy accepted an iterator that the original issued after the copy's start, and skipped 20 of 25 payments. After `lamina clock reset`, each restart of the store expired every iterator.

**Cause.** The check looked for a restart with a later time than the iterator's. The copy's restart had an earlier one, and a restart from before the reset a later one.

**Fix.** An iterator has the time of the last restart before its issue, which must equal this cluster's, as for a feed cursor.

**Cost.** One call to the sequencer's leader for each `GetShardIterator`, and about one each second from an API node that serves `GetRecords`.

**Test.** `TestCopyRefusesAnIteratorThatTheOriginalIssuedAfterTheCopyStarted` and `TestIteratorSurvivesARestartAfterAClockReset`.
