# A transaction's SELECT reported a stored item as missing

**Found by** a model testing the store.

**Symptom.** In ExecuteTransaction, an item with none of the selected attributes gave `{}`, as a missing one does.

**Cause.** The call shared its encoder with TransactGetItems, which omits an empty item.

**Fix.** It returns `{"Item": {}}`, as BatchExecuteStatement does.

**Test.** `TestTransactionSelectDistinguishesAnEmptyRowFromAMissingItem`.
