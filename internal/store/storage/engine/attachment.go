package engine

import "github.com/cockroachdb/pebble/v2/sstable"

// attachment is a large part of the caller's state that rarely changes, and so has its own row.
type attachment struct {
	value []byte
	// isDirty means that the next flush must write value.
	isDirty bool
}

// SetAttachment makes the next Flush store value atomically with its state. Later flushes keep
// the row, and write it again only if they remove it. So a call must precede the first Flush after Open.
func (db *DB) SetAttachment(value []byte) {
	db.changeLock <- struct{}{}
	defer func() { <-db.changeLock }()
	db.attachment = attachment{value: value, isDirty: true}
}

// ReadAttachment returns the attachment as of the last flush, or nil if there is none.
func (db *DB) ReadAttachment() ([]byte, error) { return readOwnKey(db.tree, attachmentKey) }

// write clears isDirty at once, because no flush follows one that has failed.
func (a *attachment) write(writer *sstable.Writer) error {
	if !a.isDirty || a.value == nil {
		return nil
	}
	a.isDirty = false
	return writer.Set([]byte(attachmentKey), a.value)
}
