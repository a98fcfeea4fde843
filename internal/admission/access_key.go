package admission

import "context"

// HasAccessKey reports whether the node of ctx, a result of WithGate, accepts the access key with id.
// It is true if that is not known.
func HasAccessKey(ctx context.Context, id string) bool {
	gate, _ := ctx.Value(gateKey{}).(*Gate)
	return gate == nil || gate.config.HasAccessKey == nil || gate.config.HasAccessKey(id)
}
