package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// checkUnlistedTables returns pebble.ErrCorruption if a manifest without a watermark file, as of
// releases up to 0.2.0, has lost the record of a flush. The table with that flush's state is then
// in the directory, but not in the manifest. An interrupted flush also leaves such a table, but
// beside its staged original, which Pebble deletes only after the manifest's sync.
func (db *DB) checkUnlistedTables() error {
	fs, directory := db.config.FS, db.config.Directory
	names, err := fs.List(directory)
	if err != nil && !isMissingFile(err) {
		return err
	}
	if slices.Contains(names, manifestWatermarkFile) || !slices.ContainsFunc(names, func(name string) bool { return parseManifestName(name) != 0 }) {
		return nil
	}
	if err := checkManifest(fs, directory); err != nil {
		return err
	}
	listedNumbers, listedVersion, err := db.readListedTables()
	if err != nil {
		return err
	}
	var stagedVersion kv.Version
	laterVersions := map[string]kv.Version{}
	for _, name := range names {
		number, isTable := parseRunName(name)
		if !isStagedTable(name) && (!isTable || listedNumbers[number]) {
			continue
		}
		switch version, err := db.readTableVersion(fs.PathJoin(directory, name)); {
		case err != nil:
			return err
		case isStagedTable(name):
			stagedVersion = max(stagedVersion, version)
		case version > listedVersion:
			laterVersions[name] = version
		}
	}
	for name, version := range laterVersions {
		if version != stagedVersion {
			return fmt.Errorf("%w: the manifest in %s has lost its last records: it ends at version %d, but the table %s has version %d",
				pebble.ErrCorruption, directory, listedVersion, name, version)
		}
	}
	if len(laterVersions) == 0 {
		return nil
	}
	// The table must not outlast its staged original, which the caller deletes.
	if err := removeFiles(db.disk, directory, func(name string) bool { return laterVersions[name] != 0 }); err != nil {
		return err
	}
	return db.syncDirectory("")
}

// readListedTables returns the numbers of the table files in the manifest, and the version of their state.
func (db *DB) readListedTables() (numbers map[uint64]bool, version kv.Version, err error) {
	database, err := openReadOnly(db.config.FS, db.config.Directory)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return nil, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	levels, listErr := database.SSTables()
	numbers = map[uint64]bool{}
	for _, table := range slices.Concat(levels...) {
		numbers[uint64(table.BackingSSTNum)] = true
	}
	state, err := readOwnKey(database, stateKey)
	if state != nil {
		version = db.config.GetStateVersion(state)
	}
	return numbers, version, cmp.Or(listErr, err, database.Close())
}

// readTableVersion returns the version of the state in the table at path, or 0 if it has none or is unfinished.
func (db *DB) readTableVersion(path string) (version kv.Version, err error) {
	cursor, err := db.openTableCursor(path, kv.Range{Begin: []byte(stateKey), End: kv.KeyAfter([]byte(stateKey))}, false)
	if err == nil {
		if cursor.readRow() {
			version = db.config.GetStateVersion(cursor.Value)
		}
		err = cursor.close()
	}
	if err != nil && IsDamage(err) {
		return 0, nil
	}
	return version, err
}
