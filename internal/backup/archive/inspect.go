package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/beacon-ledger/lamina/internal/blob"
)

// Window is an interval of times, with both ends, that a chain can restore.
type Window struct {
	Chain                    Chain
	EarliestTime, LatestTime Second
}

func (w Window) String() string { return fmt.Sprintf("%v to %v", w.EarliestTime, w.LatestTime) }

// OpenEnd is the LatestTime of a Loss that lasts until the chain has a new snapshot.
const OpenEnd Second = math.MaxInt64 - 1

// Loss is an interval of times, with both ends, that a chain has saved but cannot restore.
type Loss struct {
	ChainID                  string
	EarliestTime, LatestTime Second
	Cause                    string
}

// Describe returns the times and the cause of a loss of chain.
func (l Loss) Describe(chain Chain) string {
	return fmt.Sprintf("%v to %v: %s", l.EarliestTime, min(l.LatestTime, chain.LatestTime), l.Cause)
}

// Report is what the files of a chain can restore. OpenView succeeds for exactly the times of Windows.
type Report struct {
	// Windows and Losses are oldest first.
	Windows []Window
	Losses  []Loss
	// IntactSnapshots have all of their own files.
	IntactSnapshots []Snapshot
	// NewestDamage is that of the newest snapshot or of the log after it, even if no time is lost.
	NewestDamage error
}

// Inspector compares chains with their files. It is not safe for concurrent use.
type Inspector struct {
	Location blob.Location
	// ShouldRead selects the data files whose checksums are verified. The others only have to exist.
	ShouldRead func(File) bool
	// Damage must not be nil. The Inspector adds the files that fail their verification.
	Damage Damage
	// VisitLog, unless it is nil, gets the log between each snapshot and the next.
	VisitLog func(context.Context, Log) error
}

// InspectChain reports on the given snapshots of chain and the log after them. Times before
// horizon have expired, and are not lost. A horizon of 0 stands for the first restorable time.
func (i *Inspector) InspectChain(ctx context.Context, chain Chain, snapshots []Snapshot, horizon Second) (Report, error) {
	snapshots = slices.DeleteFunc(slices.Clone(snapshots), func(snapshot Snapshot) bool { return snapshot.Time > chain.LatestTime })
	// Newest first, so that a limited ShouldRead covers the latest time.
	segments := make([]segment, len(snapshots))
	for index := range slices.Backward(snapshots) {
		var err error
		segments[index], err = i.inspectSegment(ctx, chain, snapshots, index)
		if err != nil {
			return Report{}, err
		}
	}
	cause := newDamageError(i.Location, getSnapshotPrefix(chain.ID), "a snapshot is missing")
	report, nextTime := Report{NewestDamage: cause}, max(chain.FirstTime, horizon)
	// addLoss accounts for the times from nextTime to latestTime.
	addLoss := func(latestTime Second) {
		if chain.FirstTime != 0 && nextTime <= min(latestTime, chain.LatestTime) {
			damage, _ := errors.AsType[*DamageError](cause)
			report.Losses = append(report.Losses, Loss{chain.ID, nextTime, latestTime, damage.Cause.Error()})
		}
	}
	var windowStart Second // of the oldest snapshot from which the log is unbroken, or 0
	var latestTime Second
	for index, current := range segments {
		report.NewestDamage, latestTime = cmp.Or(current.logDamage, current.snapshotDamage), max(latestTime, current.latestTime)
		if current.snapshotDamage == nil {
			report.IntactSnapshots = append(report.IntactSnapshots, snapshots[index])
		}
		if windowStart == 0 && current.snapshotDamage != nil {
			cause = current.snapshotDamage
			continue
		}
		if windowStart == 0 {
			windowStart = snapshots[index].Time
		}
		if current.logDamage == nil && index < len(segments)-1 {
			continue
		}
		if windowStart <= latestTime {
			if horizon != 0 || len(report.Windows) > 0 {
				addLoss(windowStart - 1)
			}
			report.Windows, nextTime = append(report.Windows, Window{chain, windowStart, latestTime}), max(nextTime, latestTime+1)
		}
		windowStart, cause = 0, current.logDamage
	}
	addLoss(OpenEnd)
	return report, nil
}

// segment is the state of one snapshot, and of the log from its start to that of the next.
type segment struct {
	snapshotDamage, logDamage error
	// latestTime is the last for which the log has every commit.
	latestTime Second
}

func (i *Inspector) inspectSegment(ctx context.Context, chain Chain, snapshots []Snapshot, index int) (result segment, err error) {
	begin, end := snapshots[index].Begin, chain.Version
	if index+1 < len(snapshots) {
		end = snapshots[index+1].Begin
	}
	log, err := readLog(ctx, i.Location, chain.ID, begin, end, i.Damage)
	if err != nil {
		return result, err
	}
	err = i.verifySelectedFiles(ctx, listDataFiles(log.files))
	if errors.Is(err, ErrDamaged) {
		log, err = readLog(ctx, i.Location, chain.ID, begin, end, i.Damage)
	}
	if err == nil && i.VisitLog != nil {
		err = i.VisitLog(ctx, log)
	}
	if err != nil {
		return result, err
	}
	result.latestTime = log.getLatestTime(chain, snapshots)
	if log.end < end {
		result.logDamage = log.explainBreak(i.Location, chain.ID, i.Damage)
	}
	base, err := readSnapshot(ctx, i.Location, chain.ID, snapshots[index], i.Damage)
	if err == nil {
		err = i.verifySelectedFiles(ctx, base)
	}
	if errors.Is(err, ErrDamaged) {
		result.snapshotDamage, err = err, nil
	}
	return result, err
}

// InspectFiles returns the ErrDamaged of one of files, which are under prefix, or nil.
func (i *Inspector) InspectFiles(ctx context.Context, prefix string, files []File) error {
	if err := checkPresence(ctx, i.Location, prefix, files, i.Damage); err != nil {
		return err
	}
	return i.verifySelectedFiles(ctx, files)
}

func (i *Inspector) verifySelectedFiles(ctx context.Context, files []File) error {
	var selected []File
	for _, file := range files {
		if i.Damage[file.Name] == nil && i.ShouldRead(file) {
			selected = append(selected, file)
		}
	}
	return i.verifyFiles(ctx, selected)
}

// verifyFiles adds the damaged ones of files to i.Damage, and returns the error of the first.
func (i *Inspector) verifyFiles(ctx context.Context, files []File) error {
	damageByIndex := make([]error, len(files))
	err := forEachIndex(ctx, len(files), func(ctx context.Context, index int) error {
		err := verifyChecksums(ctx, i.Location, files[index])
		if errors.Is(err, ErrDamaged) {
			damageByIndex[index], err = err, nil
		}
		return err
	})
	if err != nil {
		return err
	}
	for index, damage := range slices.Backward(damageByIndex) {
		if damage != nil {
			i.Damage[files[index].Name], err = damage, damage
		}
	}
	return err
}

// VerifySuspects verifies those of the named files that exist, and returns their total size.
// Afterwards i.Damage has those that are damaged, and none of the others.
func (i *Inspector) VerifySuspects(ctx context.Context, names []string) (byteCount int64, err error) {
	var files []File
	for _, name := range names {
		listed, err := i.Location.List(ctx, name)
		if err != nil {
			return 0, err
		}
		if len(listed) > 0 && listed[0].Name == name {
			files, byteCount = append(files, File{Name: name, Size: listed[0].Size}), byteCount+listed[0].Size
		}
	}
	maps.DeleteFunc(i.Damage, func(name string, _ error) bool { return slices.Contains(names, name) })
	if err := i.verifyFiles(ctx, files); !errors.Is(err, ErrDamaged) {
		return byteCount, err
	}
	return byteCount, nil
}
