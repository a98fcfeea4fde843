# Invalid schema calls took gigabytes

**Found by** a model testing the API's limits.

**How it showed.** 60 clients sent UpdateTable with 170,000 empty attribute definitions, within the 512 KiB limit. The API node passed 3 GiB.

**Cause.** Every violation was formatted and kept, though only ten are reported. The call was charged by its bytes, and an element of three bytes decodes to far more.

**Fix.** Only the reported violations are kept. A schema call pays 256 bytes for each comma of its body before it is decoded. The same load now peaks at 499 MiB (one run).

**Cost.** A table definition with some hundreds of members counts as a bulk call.

**Test.** `TestSchemaCallWithManyElementsNeedsBulkMemory`.
