# A page of an INCLUDE index loaded hundreds of whole items

Found by a model testing the store.

**Symptom.** With 300 items of 101,000 attributes and a projected attribute of 2,100 bytes, every Query of the index ended with `ServiceUnavailable`, and the API node reached 2,024 to 2,191 MiB. With ordinary items of 380 kB, four such clients were mostly throttled.

**Cause.** A projection above 2 KiB is stored as a pointer, and the page loads all chunks of the item. Only the projected size counted towards its 1 MiB. The page also kept every decoded item of a batch, and `index.Project` returned an array with the capacity of the whole item.

**Fix.** A page also ends after the item that brings the chunked attributes read to 8 MiB, and reserves admission for that amount. It drops each image after use, and a projection has an array of its own size. Tables, `ALL` indexes and local indexes that fetch from the table already counted whole items.

**Tests.** `TestIndexPageReadsBoundedChunks`, `TestIndexPageKeepsNoArrayOfAWideItem`.

**Result.** In one run on a loaded machine, the wide items gave 56 pages in 20 s with no error, and 582 MiB. With the items of 380 kB, four clients got 272 pages and no throttle, against 8 pages and 23 throttles.

**Cost.** Such a page can have fewer than `Limit` entries and far less than 1 MiB: 21 entries of 400 kB items. It has `LastEvaluatedKey`. Consumed capacity is still by projected size, rounded up for each page.
