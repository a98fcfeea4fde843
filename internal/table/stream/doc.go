// Package stream implements a table's change stream.
//
// A record is written in its item's transaction under a versionstamped key, so
// writers share no key and a cursor never passes a record that commits later.
//
// A shard is a range of 16-bit partition hashes during an interval of versions.
// Shards with the same lowest hash follow each other in one key range, a log.
// Besides records, a log holds two kinds of marker, so that reading it takes one
// range read and no shard metadata:
//
//   - An end marker closes a shard. It commits together with the shard's
//     children, so a consumer that has seen it can list them on any node.
//   - A trim marker replaces the newest trimmed row. A cursor meets it if and
//     only if the cursor has missed a row.
//
// A feed (feed.go) merges all logs of several streams into commit order.
//
// A log value starts with a byte that holds the format version (high 4 bits)
// and the rowKind. A marker ends there. A record continues with a layout byte,
// the time in Unix milliseconds as a uvarint, and then the images or the key.
package stream
