# Import

## Problem

A migration loads terabytes. The load has to resume after a crash, work through `kv` on both stores, and never leave a table that looks complete but is not. We also aimed at three times the rate of BatchWriteItem, and missed that. This entry describes 0.2.0, except for its last section; [a sort](bulk-loading.md) has since replaced the blind writes.

## Duplicate keys

If two records have one key, a blind write of each leaves the index entries of both. The options:

| Option | Cost |
|---|---|
| Read each key before writing it | A read and a conflict check for every item, to handle a rare case |
| Load the items, then backfill the indexes | Reads every item again. One of the two records still wins silently |
| Write blindly, then count the items | One range scan. Kept |

If the count equals the number of records, there was no duplicate. Otherwise the files are compared with the table: equal records are harmless, and different ones fail the import with their file and line. The first two options were not built.

DynamoDB skips bad records and keeps the table. For balances, a table with records missing is worse than none, so the first fault deletes it.

Blind writes can be repeated, so a job resumes from a record count that is saved once a second. Each transaction reads the descriptor, so a write that was delayed cannot reach a table that has become active. Only an item with chunks is read first, because chunk ids are random.

## Speed

`test/import-speed` against `lamina cluster` (3 API and 5 store nodes) on one 32-core machine. Thousands of items a second, with one global index:

| Load | BatchWriteItem | Import | Ratios |
|---|---|---|---|
| 2 million items, 128 calls, 16 files | 222, 268, 232 | 338, 375, 307 | 1.5, 1.4, 1.3 |
| 2 million items, 512 calls, 16 files | 421, 433, 416 | 305, 281, 431 | 0.7, 0.7, 1.0 |
| 1 million items, 256 calls, 1 file | 347, 320, 369 | 308, 269, 342 | 0.9, 0.8, 0.9 |

About two seconds of each import go to starting its jobs and to the count, so a larger one is faster. With 5 million items in 24 files we tried these changes, in single runs:

| Change | Seconds |
|---|---|
| None | 9.3 (540,000 items/s) |
| Mutations sorted in each transaction | 9.1 |
| 2 batches in flight for each file, not 8 | 9.8 |
| Sorted, 3 batches in flight, a shorter delay after a refusal | 9.4 |

None was kept. Five more runs, two of them with other changes, took 13 to 36 s while the host withheld CPU time, and show nothing.

The unchanged run used 149 CPU-seconds, or 30 µs for each item, and 105 of them in the store nodes. BatchWriteItem already shares a transaction and a token among 25 items, so an import saves little else than HTTP and one read. Three times 421,000 items a second would need 38 cores at that cost. Half of the machine was idle, and we did not find what it waited for.

A large gain needs the storage nodes to ingest sorted table files, past the commit log and the write buffer. That needs an external sort, has no equivalent on FoundationDB, and hides the items from the continuous backup, which reads the log.

## Files with two readings

Trials with files as ledger teams produce them found silent misreads in 0.2.0.

| Input | Was | Options | Chosen |
|---|---|---|---|
| A quoted CR LF | LF: `encoding/csv` removes the CR | Our own CSV parser; or double that CR beforehand | Doubling, in the one pass that converts line endings |
| `1;12,50` with `HeaderList` | `1;12` and `50` | Always require `Delimiter`, which breaks DynamoDB's default; prefer the semicolon; refuse if two delimiters fit most rows | Refuse. Colon and space do not compete, or timestamps would be ambiguous |
| A title with a cell `ID`; a header beside `HeaderList` | Items | Skip such rows, which loses an item when the guess is wrong; refuse | Skip only a repetition of the header, and refuse the rest |
| `_committed_1` | Refused | Skip every name with an underscore, as Hadoop does; skip known markers | Known markers, so that `_accounts.csv` is not lost |

A row of 36 MiB of commas allocated 5.6 GB, at 40 bytes a field and in growing slices. Rows are now limited to 1 MiB. Blank lines were free of charge and of cancellation, since both applied only to records; they now apply to the decompressed text.
