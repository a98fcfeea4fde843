# A paged SELECT repeated rows after its table was replaced

**Found by** a model testing the store.

**Symptom.** Just after a table was created again with another key, through another node, a SELECT of 6 items gave 9 rows or refused its own `NextToken`.

**Cause.** The first page was planned with the old descriptor, as a Scan, and succeeded. The second was planned as key ranges, in which the Scan's position means something else.

**Fix.** A page that takes or returns a `NextToken` confirms its descriptor, and is read again if that has changed.

**Test.** `TestPagedSelectUsesTheKeyOfATableThatAnotherNodeReplaced`.

**Cost.** One more round trip for each such page.
