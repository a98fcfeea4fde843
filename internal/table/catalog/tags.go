package catalog

import (
	"maps"
	"slices"
	"strings"
)

// ReservedTagPrefix starts the key of every tag that changes a table's behaviour.
const ReservedTagPrefix = "lamina:"

// The reserved tags. Each takes the value true or false, in any letter case.
const (
	RequireTokenTag = "lamina:require-token"
	AuditWritesTag  = "lamina:audit-writes"
)

// reservedTags maps each reserved tag to its effect.
var reservedTags = map[string]func(settings *Settings, value bool){
	RequireTokenTag: func(settings *Settings, value bool) {
		settings.TokenPolicy = TokenOptional
		if value {
			settings.TokenPolicy = TokenRequired
		}
	},
	AuditWritesTag: func(settings *Settings, value bool) { settings.AuditsWrites = value },
}

// ListReservedTags returns the keys of the reserved tags in order.
func ListReservedTags() []string { return slices.Sorted(maps.Keys(reservedTags)) }

// TokenPolicy says which writes need a token from the client.
type TokenPolicy uint8

const (
	// TokenRequiredIfUnsafe, the default, covers the writes that are unsafe to repeat.
	TokenRequiredIfUnsafe TokenPolicy = iota
	// TokenRequired covers every write.
	TokenRequired
	// TokenOptional covers none.
	TokenOptional
)

// Settings is what a table's reserved tags select.
type Settings struct {
	TokenPolicy TokenPolicy
	// AuditsWrites adds the table's item writes to the audit log.
	AuditsWrites bool
}

// ParseTagValue returns the value of a reserved tag.
func ParseTagValue(text string) (value, ok bool) {
	value = strings.EqualFold(text, "true")
	return value, value || strings.EqualFold(text, "false")
}

// ParseSettings returns the settings that tags select. It ignores the tags that it
// does not know, which an earlier release may have stored.
func ParseSettings(tags map[string]string) Settings {
	var settings Settings
	for key, apply := range reservedTags {
		if value, ok := ParseTagValue(tags[key]); ok {
			apply(&settings, value)
		}
	}
	return settings
}
