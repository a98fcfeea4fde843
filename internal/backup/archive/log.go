package archive

import (
	"context"
	"fmt"
	"math"
	"path"
	"slices"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// LogFile identifies the changes of the versions (After, Until]. It has the last change of each key in each second.
type LogFile struct {
	ChainID      string
	After, Until kv.Version
	// Second is that of the first commit.
	Second Second
	// EndTime is a second before which no commit follows Until. It is 0 in format version 1.
	EndTime Second
	// Level is 0 for a file of one second. A merged file is one level above its inputs.
	Level int `json:",omitempty"`
	// Size is 0 until the file is listed.
	Size int64 `json:",omitempty"`
}

// The versions of a period, 71 minutes, share a directory, which bounds its size.
const periodBits = 32

// getLogNamePrefix returns the prefix of the names of the files that end at until. Names sort by it.
func getLogNamePrefix(chainID string, until kv.Version) string {
	return fmt.Sprintf("%s%s/%08x/%016x", logDirectory, chainID, until>>periodBits, until)
}

// FormatName returns the name of the file in its location.
func (f LogFile) FormatName() string {
	name := fmt.Sprintf("%s-%016x-%d", getLogNamePrefix(f.ChainID, f.Until), f.After, int64(f.Second))
	if f.EndTime == 0 {
		return name
	}
	return fmt.Sprintf("%s-%d-%d", name, int64(f.EndTime), f.Level)
}

func parseLogName(chainID string, listed blob.File) (file LogFile, isValid bool) {
	file = LogFile{ChainID: chainID, Size: listed.Size}
	// The comparison detects every error but the missing fields of format version 1.
	_, _ = fmt.Sscanf(path.Base(listed.Name), "%x-%x-%d-%d-%d", &file.Until, &file.After, &file.Second, &file.EndTime, &file.Level)
	return file, file.After < file.Until && file.FormatName() == listed.Name
}

func (f LogFile) getEndTime() Second { return max(f.Second, f.EndTime) }

func (f LogFile) getFile() File { return File{Name: f.FormatName(), Size: f.Size} }

func listDataFiles(logFiles []LogFile) []File {
	files := make([]File, len(logFiles))
	for i, file := range logFiles {
		files[i] = file.getFile()
	}
	return files
}

// listLogFiles returns the files that end in (begin, end], by Until and then by After.
func listLogFiles(ctx context.Context, location blob.Location, chainID string, begin, end kv.Version) ([]LogFile, error) {
	// '.' follows the '-' after a name's prefix.
	listed, err := location.ListRange(ctx, logDirectory+chainID+"/", getLogNamePrefix(chainID, begin)+".", getLogNamePrefix(chainID, end)+".")
	var files []LogFile
	for _, candidate := range listed {
		if file, isValid := parseLogName(chainID, candidate); isValid {
			files = append(files, file)
		}
	}
	return files, err
}

// Log is the part of a chain's log that follows one version.
type Log struct {
	// path leads from that version to end without a break, and has every commit before endTime.
	path    []LogFile
	end     kv.Version
	endTime Second
	// files has path and the listed files that are not on it.
	files []LogFile
}

// traceLog follows files, as listLogFiles orders them, from begin to end, or as far as the undamaged ones lead.
// It prefers long files. Others overlap them: a merge's inputs, and the files of writers that were replaced.
func traceLog(files []LogFile, begin, end kv.Version, damage Damage) Log {
	log, lastFileIndexes := Log{end: begin, files: files}, map[kv.Version]int{}
	for i, file := range files {
		_, isLinked := lastFileIndexes[file.After]
		// Replaying changes from before begin does no harm.
		if (isLinked || file.After <= begin) && file.Until > log.end && log.end != end && (len(damage) == 0 || damage[file.FormatName()] == nil) {
			lastFileIndexes[file.Until], log.end, log.endTime = i, file.Until, file.getEndTime()
		}
	}
	for version := log.end; version > begin; version = log.path[len(log.path)-1].After {
		log.path = append(log.path, files[lastFileIndexes[version]])
	}
	slices.Reverse(log.path)
	for _, file := range files {
		if file.After == log.end {
			log.endTime = max(log.endTime, file.Second)
		}
	}
	return log
}

// readLog lists and traces the log from begin to end.
func readLog(ctx context.Context, location blob.Location, chainID string, begin, end kv.Version, damage Damage) (log Log, err error) {
	// A listing is not atomic, so a second one confirms a break. It also finds a file that spans end.
	for _, listedEnd := range []kv.Version{end, math.MaxInt64} {
		files, err := listLogFiles(ctx, location, chainID, begin, listedEnd)
		log = traceLog(files, begin, end, damage)
		if err != nil || log.end >= end {
			return log, err
		}
	}
	return log, nil
}

// getLatestTime returns the last time for which the log is known to have every commit.
func (l Log) getLatestTime(chain Chain, snapshots []Snapshot) Second {
	if l.end >= chain.Version {
		return chain.LatestTime
	}
	latestTime := l.endTime
	for _, snapshot := range snapshots {
		if snapshot.Version != 0 && snapshot.Version <= l.end {
			latestTime = max(latestTime, snapshot.Time)
		}
	}
	return min(latestTime, chain.LatestTime)
}

// explainBreak returns the ErrDamaged of the file that should follow the path.
func (l Log) explainBreak(location blob.Location, chainID string, damage Damage) error {
	for _, file := range l.files {
		if err := damage[file.FormatName()]; err != nil && file.After <= l.end && l.end < file.Until {
			return err
		}
	}
	return newDamageError(location, fmt.Sprintf("%s%s/*/*-%016x-*", logDirectory, chainID, l.end), "the log file is missing")
}
