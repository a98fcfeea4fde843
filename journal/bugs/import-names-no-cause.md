# An import named no cause for common JSON files, and misread a grouped number

**Found by** a model that imported files as users save them.

**Symptom.** The output of `aws dynamodb scan` and indented JSON failed with "unexpected EOF", and `{"N":1}` with "unexpected byte 49". In a CSV file with decimal commas, the number key `1.010` was stored as 1.01.

**Cause.** The messages were the tokenizer's. A number key was parsed without regard to the rest of its file.

**Fix.** The message names the layout with a `jq` command that converts it, or the attribute and the expected type. A number key whose point may group digits fails the import if any row of its file has a decimal comma, before or after it. Refusing every such key would refuse ordinary prices with three decimals. A file with no decimal comma gives no sign, and its point is read as a decimal point.

**Tests.** `TestOtherJSONLayoutsAreNamed` and `TestPointThatMayGroupDigitsIsRefusedBesideDecimalCommas`, which failed before.
