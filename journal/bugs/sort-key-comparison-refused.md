# A SELECT that compared a path with a condition on the sort key was refused

**Found by** a model testing the store.

**Symptom.** `WHERE pk = 1 AND ok = (sk <> 2)` got "Filter Expression can only contain non-primary key attributes", though the form is documented.

**Cause.** Such a comparison becomes an OR of two cases. The planner refuses an OR that filters on the sort key, and took this one for a written one.

**Fix.** The planner recognizes that OR and uses it as a filter. The terms are unchanged, since fingerprints cover them.

**Test.** `TestSelectComparesAPathWithAConditionOnTheSortKey`.
