package auth

import "slices"

// ListKeyIDs returns, in any order, the id of each access key that has a right on all of tableNames.
func (c *Credentials) ListKeyIDs(tableNames []string) (ids []string) {
	for id, key := range c.keys {
		if !slices.ContainsFunc(tableNames, func(tableName string) bool { return !key.Rights.Allows(Describe, tableName) }) {
			ids = append(ids, id)
		}
	}
	return ids
}
