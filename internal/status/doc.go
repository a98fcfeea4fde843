// Package status describes a whole cluster in its users' terms, for `lamina status`
// and the status page.
//
// Every node runs a Reporter, which says what only that process knows: its release,
// its local problems and, on an API node, the calls of the last few seconds. A
// Collector joins those reports with the leader's view of the store and with the
// catalog. Any of these sources may be silent, and the Report then says so: a figure
// is current or absent, never old or zero by default.
//
// A Report holds table and index names, but no item data.
package status
