package capture

import (
	"context"
	"net/url"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// migrateLocationURL replaces State.Location if it is this node's S3 location as release 0.2.0 stored it,
// unescaped and without its query. Any other value stays, because that location has the last backup.
func (c *coordinator) migrateLocationURL(ctx context.Context) error {
	locationURL, storedURL := c.config.Location.String(), c.lease.State.Location
	if parsed, err := url.Parse(locationURL); err == nil && storedURL != locationURL && storedURL == "s3://"+parsed.Host+parsed.Path {
		return c.lease.Change(ctx, func(_ *kv.Transaction, state *State) error {
			state.Location = locationURL
			return nil
		})
	}
	return nil
}
