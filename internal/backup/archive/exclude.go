package archive

// ExcludeIntervals returns the parts of windows that are in none of excluded.
func ExcludeIntervals(windows []Window, excluded []Interval) (parts []Window) {
	for _, window := range windows {
		for _, part := range subtractIntervals(Interval{window.EarliestTime, window.LatestTime}, excluded) {
			parts = append(parts, Window{window.Chain, part.EarliestTime, part.LatestTime})
		}
	}
	return parts
}
