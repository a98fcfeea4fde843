# A catch-up waited for an unreachable source

**Found by** a model reviewing the catch-up, and shown in storage's test harness.

**Symptom.** One replica lacked the history of a range, and the other was up but unreachable from the returning node. That node stayed behind for as long as the partition lasted.

**Cause.** It fell back to a full copy only if every other source had refused or was marked as down.

**Fix.** A source whose pages have failed for 30 s counts as down for that decision. A source that accepts a call and never answers fails only after the call's timeout of a minute.

**Test.** `TestCatchUpCopiesInFullIfTheSourceWithHistoryIsUnreachable`.

**Cost.** A full copy where a longer wait might have needed only the changes.
