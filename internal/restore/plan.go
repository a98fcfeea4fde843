package restore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// Config describes one process's part in a restore or a verification.
type Config struct {
	Location blob.Location
	// Scratch holds temporary files.
	Scratch blob.Location
	// Concurrency is the number of parts that the process reads at one time.
	Concurrency int
	Logger      *slog.Logger
}

// Plan is the files of one state, and a division of their keys.
type Plan struct {
	Point      archive.Point
	config     Config
	chosen     choice
	view       *archive.View
	boundaries [][]byte
	// isLocationShared means that another cluster has a chain in the location.
	isLocationShared bool
	sourceProgress   sourceProgress
	// otherRestores has the recorded restores of the source. In a resumed restore it may have that one too.
	otherRestores []archive.RestoreVersions
}

// NewPlan finds the files of the selected state. It fails if one is missing, with the times that remain.
func NewPlan(ctx context.Context, config Config, selection Selection) (*Plan, error) {
	chains, err := archive.FindChains(ctx, config.Location)
	if err != nil {
		return nil, err
	}
	chosen, err := chooseState(chains, selection)
	if err != nil {
		return nil, appendWindows(ctx, config.Location, err)
	}
	plan := &Plan{Point: archive.Point{Chain: chosen.chain.Chain, Time: chosen.time}, config: config, chosen: chosen, isLocationShared: countOwners(chains) > 1}
	plan.sourceProgress = findSourceProgress(chains, chosen.chain.Source)
	plan.otherRestores, err = archive.ListRestoreVersions(ctx, config.Location, getSource(plan.Point.Chain))
	if err != nil && !errors.Is(err, fs.ErrPermission) { // recordRestore warns of that.
		return nil, err
	}
	err = plan.findFiles(ctx)
	err = plan.ExplainExpiry(ctx, err)
	if errors.Is(err, archive.ErrDamaged) {
		err = appendWindows(ctx, config.Location, fmt.Errorf("%v cannot be restored: %w", chosen.time, err))
	}
	if err != nil {
		return nil, err
	}
	return plan, nil
}

// ExplainExpiry returns cause, unless that reports as damage the files which the cluster has expired, possibly since NewPlan.
func (p *Plan) ExplainExpiry(ctx context.Context, cause error) error {
	if !errors.Is(cause, archive.ErrDamaged) {
		return cause
	}
	chains, _ := archive.FindChains(ctx, p.config.Location) // Without them, cause stands.
	// An expired chain is deleted with its checkpoint, and the Horizon of the cluster's later ones covers it.
	if p.Point.Time < p.chosen.chain.Horizon || slices.ContainsFunc(chains, func(chain archive.FoundChain) bool {
		return archive.GetOwnerID(chain.Source) == archive.GetOwnerID(p.Point.Chain.Source) && chain.ID >= p.Point.Chain.ID && p.Point.Time < chain.Horizon
	}) {
		return appendWindows(ctx, p.config.Location, fmt.Errorf("%v cannot be restored: it is beyond the retention, and has expired", p.Point.Time))
	}
	return cause
}

func (p *Plan) findFiles(ctx context.Context) (err error) {
	p.view, err = archive.OpenView(ctx, p.config.Location, p.Point)
	if err != nil {
		return err
	}
	p.view.Scratch = p.config.Scratch
	sample, err := p.view.ReadSample(ctx, kv.Range{End: kv.MaxKey})
	p.boundaries = sample.ListBoundaries(int(min(1+sample.ByteCount/bytesPerPart, maxPartCount)))
	return err
}

// explanationReadLimit keeps the listing in an error message quick.
const explanationReadLimit = 64 << 20

func appendWindows(ctx context.Context, location blob.Location, cause error) error {
	listing, err := ListBackups(ctx, location, explanationReadLimit)
	if err != nil || len(listing.Windows) == 0 {
		return errors.Join(cause, err)
	}
	var descriptions []string
	for _, window := range listing.Windows {
		descriptions = append(descriptions, DescribeWindow(window))
	}
	return fmt.Errorf("%w; the location restores %s", cause, strings.Join(descriptions, ", "))
}

// ListWarnings describes the faults that p has met so far, none of which changes the rows that it reads.
func (p *Plan) ListWarnings() []string {
	var warnings []string
	for _, damage := range p.view.ListBypassedDamage() {
		warnings = append(warnings, damage.Error()+"; other files had its rows")
	}
	return append(warnings, p.chosen.warnings...)
}

func (p *Plan) divideRange(keyRange kv.Range) []kv.Range {
	return jobs.DivideRange(keyRange, p.boundaries, maxPartCount)
}
