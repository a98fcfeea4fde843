# CSV import changed values silently

**Found by** a model testing the store.

**Symptom.** A quoted CR LF lost its CR. With `HeaderList`, `1;12,50` became the id `1;12` and the balance `50`. A title row with a cell `ID` became the header. Zero-byte parts, marker files and pandas' index column were refused.

**Cause.** `encoding/csv` removes that CR. The import guessed the delimiter and the header of an ambiguous file.

**Fix.** The CR is kept, ambiguous files are refused, and the three refused inputs are accepted. See [files with two readings](../import.md#files-with-two-readings).

**Tests.** `TestCSVValuesAreKept`, `TestAmbiguousCSVIsRefused`, `TestEmptyPartsAndMarkersAreSkipped`.

**Limit.** A header that shares no name with `HeaderList` still becomes an item, as in DynamoDB.
