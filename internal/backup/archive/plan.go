package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// Point names a state that a chain can restore.
type Point struct {
	Chain Chain
	// Time is at most Chain.LatestTime.
	Time Second
	// MaxSnapshotTime, if it is not 0, excludes the later snapshots.
	MaxSnapshotTime Second `json:",omitempty"`
	// MaxSnapshotVersion, if it is not 0, excludes the snapshots with a later Version.
	MaxSnapshotVersion kv.Version `json:",omitempty"`
}

// MarshalJSON omits the chain's records of the clock, which can be large, and which only the choice of a point needs.
func (p Point) MarshalJSON() ([]byte, error) {
	type plainPoint Point
	p.Chain.Skips, p.Chain.LastJump, p.Chain.Repeats = nil, Interval{}, nil
	return json.Marshal(plainPoint(p))
}

// Damage has the ErrDamaged of each file that is known to be unreadable, by its name.
type Damage map[string]error

// plan is the files that a View reads. It is immutable.
type plan struct {
	// base holds rows in key order, and logs the changes to them, oldest first.
	base []File
	logs []LogFile
	// version is that of the state, or an earlier one. logs has the changes after baseVersion.
	version, baseVersion kv.Version
	// damage has the files that the plan avoids.
	damage Damage
}

// OpenView finds the files of point. It reads no data file.
func OpenView(ctx context.Context, location blob.Location, point Point) (*View, error) {
	found, err := findFiles(ctx, location, point, nil)
	if err != nil {
		return nil, err
	}
	view := &View{Location: location, point: &point, endTime: point.Time}
	view.plan.Store(found)
	return view, nil
}

// NewFileView returns the rows of a Writer's files, which are in key order.
func NewFileView(location blob.Location, files []File) *View {
	view := &View{Location: location}
	view.plan.Store(&plan{base: files})
	return view
}

// OpenLaterChanges returns a view of the rows that were set after the state of v, a result of OpenView,
// and up to the version end or a later one. end must not exceed the chain's present Version.
func (v *View) OpenLaterChanges(ctx context.Context, end kv.Version) (*View, error) {
	changes := &View{Location: v.Location, IgnoresRangeClears: true, Scratch: v.Scratch, ScratchPrefix: v.ScratchPrefix, startTime: v.endTime}
	changes.plan.Store(&plan{})
	if end <= v.GetVersion() {
		return changes, nil
	}
	log, err := readLog(ctx, v.Location, v.point.Chain.ID, v.GetVersion(), end, nil)
	if err == nil && log.end < end {
		err = log.explainBreak(v.Location, v.point.Chain.ID, nil)
	}
	changes.plan.Store(&plan{logs: log.path})
	return changes, err
}

// findFiles uses the newest undamaged snapshot that can restore point.
func findFiles(ctx context.Context, location blob.Location, point Point, damage Damage) (*plan, error) {
	chain, maxTime := point.Chain, min(point.Time, cmp.Or(point.MaxSnapshotTime, point.Time))
	snapshots, err := ListSnapshots(ctx, location, chain.ID)
	if err != nil {
		return nil, err
	}
	end := chain.Version
	var firstDamage error
	for i, snapshot := range slices.Backward(snapshots) {
		if i > 0 && snapshots[i-1].Time >= point.Time && max(snapshots[i-1].Begin+1, snapshots[i-1].Version) <= snapshot.Begin {
			end = min(end, snapshot.Begin) // It began after its predecessor was complete.
		}
		if snapshot.Time > maxTime || (point.MaxSnapshotVersion != 0 && snapshot.Version > point.MaxSnapshotVersion) {
			continue
		}
		base, err := readSnapshot(ctx, location, chain.ID, snapshot, damage)
		if errors.Is(err, ErrDamaged) {
			firstDamage = cmp.Or(firstDamage, err)
			continue
		} else if err != nil {
			return nil, err
		}
		log, err := readLog(ctx, location, chain.ID, snapshot.Begin, end, damage)
		if err != nil {
			return nil, err
		}
		if log.end < end && log.getLatestTime(chain, snapshots) < point.Time {
			return nil, cmp.Or(firstDamage, log.explainBreak(location, chain.ID, damage))
		}
		found := &plan{base: base, version: snapshot.Begin, baseVersion: snapshot.Begin, damage: damage}
		for _, file := range log.path {
			if file.Second >= point.Time {
				break
			}
			found.logs = append(found.logs, file)
			// A merged file may end inside the second of its EndTime.
			if file.Level == 0 || file.EndTime < point.Time {
				found.version = file.Until
			}
		}
		return found, nil
	}
	return nil, cmp.Or(firstDamage, newDamageError(location, getSnapshotPrefix(chain.ID), "no snapshot is from %v or earlier", maxTime))
}

// readFiles calls read with the present plan. If a file of it is damaged, or has been merged and
// deleted since, it calls read again with other files that hold the same rows, while there are any.
func (v *View) readFiles(ctx context.Context, read func(*plan) error) error {
	for {
		used := v.plan.Load()
		readError := read(used)
		failure, isDamage := errors.AsType[*DamageError](readError)
		if !isDamage || v.point == nil || !used.hasFile(failure.FileName) {
			return readError
		}
		if v.plan.Load() != used {
			continue
		}
		damage := Damage{failure.FileName: failure}
		maps.Copy(damage, used.damage)
		switch replacement, err := findFiles(ctx, v.Location, *v.point, damage); {
		case errors.Is(err, ErrDamaged):
			return readError
		case err != nil:
			return err
		default:
			v.plan.CompareAndSwap(used, replacement)
		}
	}
}

// selectChanges returns the files of p that can have a change at minVersion or later.
func (p *plan) selectChanges(minVersion kv.Version) *plan {
	if minVersion <= p.baseVersion {
		return p
	}
	return &plan{logs: slices.DeleteFunc(slices.Clone(p.logs), func(file LogFile) bool { return file.Until < minVersion })}
}

func (p *plan) hasFile(name string) bool {
	return slices.ContainsFunc(p.base, func(file File) bool { return file.Name == name }) ||
		slices.ContainsFunc(p.logs, func(file LogFile) bool { return file.FormatName() == name })
}

// GetVersion returns the version of the view's state, or an earlier one.
func (v *View) GetVersion() kv.Version { return v.plan.Load().version }

// GetMaxVersion returns the version of the view's state, or a later one.
func (v *View) GetMaxVersion() kv.Version {
	files := v.plan.Load()
	if len(files.logs) == 0 {
		return files.version
	}
	return files.logs[len(files.logs)-1].Until
}

// ListBypassedDamage returns the errors of the damaged files in whose place the view has read others.
func (v *View) ListBypassedDamage() (bypassed []error) {
	damage := v.plan.Load().damage
	for _, name := range slices.Sorted(maps.Keys(damage)) {
		if wasMerged := strings.HasPrefix(name, logDirectory) && errors.Is(damage[name], blob.ErrNotFound); !wasMerged {
			bypassed = append(bypassed, damage[name])
		}
	}
	return bypassed
}
