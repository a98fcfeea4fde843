package resource

import (
	"fmt"
	"strings"

	"github.com/beacon-ledger/lamina/internal/item"
)

// Violations collects a request's violated constraints. The zero value is empty.
// A path names a member, such as "transactItems.1.member.put.tableName".
type Violations []string

// Add records that value, at path, violates constraint.
func (v *Violations) Add(value, path, constraint string) {
	*v = append(*v, fmt.Sprintf("Value '%.2048s' at '%s' failed to satisfy constraint: %s", value, path, constraint))
}

// AddWithoutValue is Add for the members whose value DynamoDB does not echo.
func (v *Violations) AddWithoutValue(path, constraint string) {
	*v = append(*v, fmt.Sprintf("Value at '%.2048s' failed to satisfy constraint: %s", path, constraint))
}

// AddMissing records that the required member at path is absent.
func (v *Violations) AddMissing(path string) {
	*v = append(*v, "Value null at '"+path+"' failed to satisfy constraint: Member must not be null")
}

// Err returns nil, or an *item.ValidationError that lists the violations.
func (v Violations) Err() error {
	switch len(v) {
	case 0:
		return nil
	case 1:
		return item.ValidationErrorf("1 validation error detected: %s", v[0])
	}
	return item.ValidationErrorf("%d validation errors detected: %s", len(v), strings.Join(v, "; "))
}
