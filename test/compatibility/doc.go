// Package compatibility tests that this build opens the data of earlier releases.
//
// Each directory under testdata that is named for a release, or for the commit of one without a number, holds the data sets
// that its code wrote, which are never regenerated:
//
//	rows.txt.gz, rows.json        every row of a store that is one day old
//	cluster.tar.gz, cluster.json  three store nodes' directories after SIGKILL
//	backup.tar.gz, backup.json    a continuous backup, from 0.2.0 on
//	statements.*                  rows that PartiQL statements wrote, from 0.2.0 on
//	ledger.tar.gz, ledger.json    a killed cluster in three regions, with contended writes and feed cursors, from b3752cb on
//
// The JSON files are transcripts: the calls that produced the data, with the
// release's responses. A test loads the data, repeats the reads, retries the writes,
// continues the streams and finishes the background jobs. It runs on a fake clock
// that starts at the time of the recording, so the date does not affect it.
//
// testdata/current pins the bytes that this build writes. A difference there is a
// format change: see docs/develop/formats.md before running with -update.
package compatibility
