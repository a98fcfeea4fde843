# A restore of the latest state could not be resumed after a clock step

**Found by** a model testing the operator's tools.

**How it showed.** A cluster was lost while its clock repeated seconds. `lamina restore` without `--time` started, but a second run or a second machine failed with "the store's clock skipped or repeated".

**Cause.** The command resumed by naming the first run's second, to which the rule for repeated seconds applies.

**Fix.** It resumes by that run's chain and second, which name one state whatever the clock did.

**Test.** `TestRestoreOfTheLatestStateResumesAfterAClockStep` in `test/backup`.
