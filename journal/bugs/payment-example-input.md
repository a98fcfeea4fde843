# The payment example misread amounts and paid an order twice

Found by a model testing the store.

**Symptom.** `-amount 000000002500` charged 1344. One `-id` was paid again under another `-payer`. `-h` exited with 0, which means paid, and an overlong id was reported as unknown, which asks for a retry.

**Cause.** `flag.Int64Var` reads a leading zero as octal, and `flag.Parse` chooses its own exit codes. The order's item and the token both included the payer. Key lengths were not checked.

**Fix.** Numbers are parsed in base 10. Every malformed argument, a stray one or invalid UTF-8 included, is `invalid` before any call. The charge puts a guard item that is keyed by the order alone. Its token has changed with the request, so that a retry of the earlier program's payment is answered from the order's item and not as a mismatch.

**Test.** `TestZeroPaddedNumbersAreDecimal`, `TestOrderIsPaidByOnlyOnePayer` and `TestMalformedArgumentsAreInvalid` in `examples`.

**Cost.** One more item for each payment. Orders that were paid without a guard are protected only for their own payer.
