package status

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// unknown stands for a figure that is not current.
const unknown = "-"

// maxListedNames bounds a list of names in a sentence or a cell.
const maxListedNames = 3

// View is a Report as text. The command and the page only lay it out.
type View struct {
	IsHealthy bool             `json:"healthy"`
	Headline  string           `json:"headline"`
	Problems  []health.Problem `json:"problems"`
	Facts     []health.Fact    `json:"facts"`
	Sections  []Section        `json:"sections"`
}

// Section is a table.
type Section struct {
	Title    string   `json:"title"`
	Headings []string `json:"headings"`
	// TextColumnCount columns come first, and the others hold figures.
	TextColumnCount int   `json:"text_column_count"`
	Rows            []Row `json:"rows"`
}

// Row is a line of a Section.
type Row struct {
	Cells      []string `json:"cells"`
	HasProblem bool     `json:"has_problem"`
}

// addRow fills the columns after cells with unknown.
func (s *Section) addRow(hasProblem bool, cells ...string) {
	for index := range cells {
		cells[index] = cmp.Or(cells[index], unknown)
	}
	s.Rows = append(s.Rows, Row{append(cells, slices.Repeat([]string{unknown}, len(s.Headings)-len(cells))...), hasProblem})
}

// BuildView formats r.
func (r *Report) BuildView() View {
	sections := []Section{r.formatUnavailableRanges(), r.formatAPINodes(), r.formatStoreNodes(), r.formatTables(), r.formatHotItems(), r.formatHotRanges()}
	return View{
		IsHealthy: r.IsHealthy, Headline: r.formatHeadline(), Problems: r.Details, Facts: append(r.listFacts(), r.Facts...),
		Sections: slices.DeleteFunc(sections, func(section Section) bool { return len(section.Rows) == 0 }),
	}
}

func (r *Report) formatHeadline() string {
	headline := "HEALTHY."
	if r.IsUnavailable {
		headline = "UNAVAILABLE."
	} else if !r.IsHealthy {
		headline = "NOT HEALTHY."
	}
	if !r.HasStoreStatus {
		return headline
	}
	tolerance := " Further failures tolerated: " + english.Plural(max(r.FailureTolerance, 0), "store node", "")
	servingCount := 0
	for _, node := range r.APINodes {
		if node.State == stateUp || node.State == stateUnreachable {
			servingCount++
		}
	}
	if servingCount == 0 {
		return headline + " No API node is serving calls." + tolerance
	}
	return headline + tolerance + ", " + english.Plural(servingCount-1, "API node", "")
}

func (r *Report) listFacts() (facts []health.Fact) {
	addFact := func(name, format string, arguments ...any) {
		facts = append(facts, health.Fact{Name: name, Value: fmt.Sprintf(format, arguments...)})
	}
	if traffic := r.Traffic; traffic != nil {
		addFact("Answered", "%s reads/s, %s writes/s, %s other calls/s", formatRate(traffic.Reads), formatRate(traffic.Writes), formatRate(traffic.OtherCalls))
		addFact("Errors", "%s/s throttled, %s/s failed: %s of all calls",
			formatRate(traffic.Refused), formatRate(traffic.Failed), formatPercent(getShare(traffic.Refused+traffic.Failed, traffic)))
		if traffic.Slow > 0 {
			addFact("Slow calls", "%s", r.formatSlowCalls())
		}
	}
	if !r.HasStoreStatus {
		return facts
	}
	var causes []string
	if r.ThrottleReason != "" {
		percent, scope := r.Admission.ShedPercent, ""
		if !r.Admission.ShedsBackground && percent == 0 {
			percent, scope = r.Admission.RangeShedPercent, " to some ranges"
		}
		causes = append(causes, fmt.Sprintf("the store refuses background work and %d%% of writes%s, because %s",
			percent, scope, r.ThrottleReason))
	}
	if r.Traffic != nil && r.Traffic.Refused > 0 {
		causes = append(causes, fmt.Sprintf("API nodes refuse %s of all calls", formatPercent(getShare(r.Traffic.Refused, r.Traffic))))
	}
	addFact("Throttling", "%s", cmp.Or(strings.Join(causes, "; "), "none"))
	addFact("Sequencer", "leader %s, term %d, %d of %d voters active", r.Leader, r.Term, r.ActiveVoterCount, r.TargetVoterCount)
	if len(r.Regions) > 0 {
		addFact("Regions", "%s", formatRegions(r.Regions, r.DownRegions))
	}
	addFact("Ranges", "%d with %d replicas; %d moving, %d under-replicated, %d unavailable",
		r.RangeCount, r.ReplicationFactor, r.MovingRangeCount, r.UnderReplicatedRangeCount-r.UnknownRangeCount, r.UnavailableRangeCount)
	if r.UnknownRangeCount > 0 {
		facts[len(facts)-1].Value += fmt.Sprintf(", %d not known yet", r.UnknownRangeCount)
	}
	return facts
}

func formatRegions(regions []wire.RegionStatus, downRegions []string) string {
	var names, losses []string
	for _, region := range regions {
		switch count := region.ReplicaCount; {
		case slices.Contains(downRegions, region.Name):
			names = append(names, region.Name+" (down)")
			continue
		case count == nil:
			names = append(names, region.Name+" (not listed)")
		case *count == 0:
			names = append(names, region.Name+" (witness)")
		default:
			names = append(names, fmt.Sprintf("%s (%s)", region.Name, english.Plural(*count, "replica", "")))
		}
		if !region.CanBeLost {
			losses = append(losses, fmt.Sprintf("%s cannot be lost now (%s)", region.Name, region.Risk))
		}
	}
	return strings.Join(names, ", ") + "; " + cmp.Or(strings.Join(losses, "; "), "any one can be lost now")
}

// formatZone returns the zone of a node, after its region unless the zone's name starts with that.
func formatZone(region, zone string) string {
	if strings.HasPrefix(zone, region) {
		return zone
	}
	return strings.TrimSpace(region + " " + zone)
}

func (r *Report) formatAPINodes() Section {
	section := Section{Title: "API nodes", TextColumnCount: 5, Headings: []string{
		"API node", "Zone", "Address", "State", "Version", "Reads/s", "Writes/s", "Throttled/s", "Failed/s", "Read p99", "Write p99",
	}}
	for _, node := range r.APINodes {
		cells := []string{node.Name, formatZone(node.Region, node.Zone), node.Address, node.State, node.Version}
		traffic := node.Traffic
		if traffic == nil {
			section.addRow(true, cells...)
			continue
		}
		section.addRow(node.isOutOfService() || getShare(max(traffic.Refused, traffic.Failed), traffic) > maxErrorShare, append(cells,
			formatRate(traffic.Reads), formatRate(traffic.Writes), formatRate(traffic.Refused), formatRate(traffic.Failed),
			formatLatency(traffic.ReadP99), formatLatency(traffic.WriteP99))...)
	}
	return section
}

func (r *Report) formatStoreNodes() Section {
	section := Section{Title: "Store nodes", TextColumnCount: 5, Headings: []string{
		"Store node", "Zone", "Roles", "State", "Version", "Replicas", "Data", "Log", "Disk free", "Lag", "Keys written/s", "Reads/s",
	}}
	compareZones := func(a, b StoreNode) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Zone, b.Zone))
	}
	for _, node := range slices.SortedStableFunc(slices.Values(r.Nodes), compareZones) {
		roles := strings.Trim(fmt.Sprint(node.Roles), "[]")
		cells := []string{node.Name, formatZone(node.Region, node.Zone), roles, node.State, node.Version}
		if r.HasStoreStatus {
			cells = append(cells, strconv.Itoa(node.ReplicaCount))
		}
		if node.IsReporting {
			cells = append(cells, formatBytes(node.Bytes), formatBytes(node.LogRetainedBytes), humanize.IBytes(node.DiskFreeBytes),
				fmt.Sprint(node.LagMilliseconds, " ms"), humanize.Comma(node.WriteKeys), humanize.Comma(node.Reads))
		}
		section.addRow(node.NeedsReset || slices.Contains([]string{stateDown, stateSilent, stateMismatch}, node.State), cells...)
	}
	return section
}

func (r *Report) formatTables() Section {
	section := Section{Title: "Tables and indexes, busiest first", TextColumnCount: 3, Headings: []string{
		"Table", "Index", "Stream consumers", "Calls/s", "Entry writes/s", "Items", "Size", "Measured",
	}}
	formatLoad := func(rate float64) string {
		if r.Traffic == nil {
			return unknown
		}
		return formatRate(rate)
	}
	formatUsage := func(usage *Usage) (cells []string) {
		if usage == nil {
			return nil
		}
		cells = []string{humanize.Comma(usage.ItemCount), formatBytes(usage.SizeBytes)}
		if usage.AgeSeconds != nil {
			cells = append(cells, formatAge(*usage.AgeSeconds))
		}
		return cells
	}
	for _, table := range r.Tables {
		consumers, hasProblem := describeConsumers(&table)
		section.addRow(hasProblem, append([]string{table.Name, "", consumers, formatLoad(table.Calls), ""}, formatUsage(table.Usage)...)...)
		for _, index := range table.Indexes {
			name := index.Name
			if index.IsBackfilling {
				name += " (backfilling)"
			}
			cells := []string{table.Name, name, "", formatLoad(index.Reads), formatLoad(index.EntryWrites)}
			section.addRow(false, append(cells, formatUsage(index.Usage)...)...)
		}
	}
	return section
}

func describeConsumers(table *Table) (text string, hasProblem bool) {
	switch consumer := table.Consumer; {
	case !table.HasStream:
		return "no stream", false
	case table.IsConsumerUnknown:
		return unknown, false
	case consumer == nil:
		return "none seen", false
	case consumer.isStopped():
		return "stopped " + formatAge(consumer.IdleSeconds), true
	case len(consumer.StoppedAccessKeys) > 0:
		return joinNames(consumer.StoppedAccessKeys) + " stopped, others read", true
	case len(consumer.PartialReaders) > 0:
		return consumer.formatPartialReaders(), true
	case consumer.LagSeconds == 0:
		return "caught up, last read " + formatAge(consumer.IdleSeconds), false
	default:
		return formatSeconds(consumer.LagSeconds) + " behind, last read " + formatAge(consumer.IdleSeconds), consumer.isLagging()
	}
}

func (r *Report) formatUnavailableRanges() Section {
	section := Section{Title: "Unavailable ranges", TextColumnCount: 2, Headings: []string{"Unavailable range", "Replicas"}}
	for _, lost := range r.UnavailableRanges {
		section.addRow(true, lost.Content, strings.Join(lost.Replicas, " "))
	}
	return section
}

func (r *Report) formatHotItems() Section {
	section := Section{
		Title: "Hot items, which a Scan of their segment returns", TextColumnCount: 1,
		Headings: []string{"Hot item in", "Scan segment", "Total segments", "Grouped writes/s", "Failed conditions/s", "Operations/s per replica"},
	}
	formatSampledRate := func(rate float64) string {
		if rate == 0 {
			return unknown
		}
		return formatRate(rate)
	}
	for _, hot := range r.HotItems {
		section.addRow(false, hot.Table, strconv.Itoa(hot.Segment), strconv.Itoa(hot.TotalSegments),
			formatSampledRate(hot.GroupedWrites), formatSampledRate(hot.FailedConditions), formatSampledRate(hot.StoreOperations))
	}
	return section
}

func (r *Report) formatHotRanges() Section {
	section := Section{Title: "Hot ranges, per replica", TextColumnCount: 2, Headings: []string{"Hot range", "Replicas", "Data", "Keys written/s", "Reads/s"}}
	for _, hot := range r.HotRanges {
		section.addRow(false, hot.Content, strings.Join(hot.Replicas, " "), formatBytes(hot.Bytes), humanize.Comma(hot.WriteKeys), humanize.Comma(hot.Reads))
	}
	return section
}

// String lays v out for a terminal.
func (v View) String() string {
	var text strings.Builder
	fmt.Fprintln(&text, v.Headline)
	for _, problem := range v.Problems {
		prefix := ""
		if problem.IsWarning {
			prefix = "warning: "
		}
		fmt.Fprintf(&text, "  - %s%s\n    %s\n", prefix, problem.Message, problem.Action)
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	if len(v.Facts) > 0 {
		fmt.Fprintln(table)
	}
	for _, fact := range v.Facts {
		fmt.Fprintf(table, "%s:\t%s\n", fact.Name, fact.Value)
	}
	for _, section := range v.Sections {
		fmt.Fprintf(table, "\n%s\n", strings.ToUpper(strings.Join(section.Headings, "\t")))
		for _, row := range section.Rows {
			fmt.Fprintln(table, strings.Join(row.Cells, "\t"))
		}
	}
	_ = table.Flush() // A strings.Builder cannot fail.
	return text.String()
}

func joinNames(names []string) string {
	if len(names) <= maxListedNames {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
}

func formatBytes(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }

// formatRate keeps a rate below 1 distinct from none.
func formatRate(rate float64) string {
	if rate < 10 {
		return humanize.Ftoa(math.Round(10*rate) / 10)
	}
	return humanize.Comma(int64(math.Round(rate)))
}

func formatPercent(share float64) string {
	if share > 0 && share < 0.001 {
		return "under 0.1%"
	}
	return formatRate(100*share) + "%"
}

func formatLatency(seconds *float64) string {
	if seconds == nil {
		return unknown
	}
	return formatSeconds(*seconds)
}

func formatAge(seconds float64) string { return formatSeconds(max(1, math.Round(seconds))) + " ago" }

func formatSeconds(seconds float64) string {
	switch {
	case seconds < 1:
		return formatRate(1000*seconds) + " ms"
	case seconds < 2*time.Minute.Seconds():
		return formatRate(seconds) + " s"
	case seconds < 2*time.Hour.Seconds():
		return formatRate(seconds/time.Minute.Seconds()) + " min"
	default:
		return formatRate(seconds/time.Hour.Seconds()) + " h"
	}
}
