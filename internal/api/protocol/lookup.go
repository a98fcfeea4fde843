package protocol

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table"
)

// LookupTokenRequest is the input of LookupToken, an operation that DynamoDB does not have.
type LookupTokenRequest struct {
	// Token is a ClientRequestToken or an Idempotency-Key.
	Token string
}

// TokenReport is the output of LookupToken, and of `lamina lookup --json`.
type TokenReport struct {
	Status           table.TokenStatus `json:"status"`
	Time             time.Time         `json:"time,omitzero"`
	TableNames       []string          `json:"tables,omitempty"`
	Failures         []ActionFailure   `json:"failures,omitempty"`
	Attributes       json.RawMessage   `json:"attributes,omitempty"`
	UnprocessedCount int               `json:"unprocessed_count,omitempty"`
}

// ActionFailure says why one action of a write was rejected.
type ActionFailure struct {
	ActionIndex int              `json:"action_index"`
	Code        table.ReasonCode `json:"code"`
	Message     string           `json:"message"`
}

// NewTokenReport returns the JSON form of result.
func NewTokenReport(result table.TokenResult) *TokenReport {
	report := &TokenReport{Status: result.Status, Time: result.Time.UTC(), TableNames: result.TableNames, UnprocessedCount: result.UnprocessedCount}
	for _, index := range slices.Sorted(maps.Keys(result.Failures)) {
		report.Failures = append(report.Failures, ActionFailure{index, result.Failures[index].Code, result.Failures[index].Message})
	}
	if len(result.Attributes) > 0 {
		report.Attributes = item.AppendJSON(nil, result.Attributes)
	}
	return report
}

// lookupToken refuses a result that the caller may not read. It must not answer
// NOT_FOUND instead, which would invite a second payment.
func (c *call) lookupToken(ctx context.Context, dst []byte) ([]byte, error) {
	var input LookupTokenRequest
	if err := c.unmarshalBody(&input); err != nil {
		return nil, err
	}
	result, err := c.service.LookupToken(ctx, input.Token)
	if err != nil {
		return nil, err
	}
	tableNames := result.TableNames
	if tableNames == nil {
		// The tables are unknown, so the caller needs the right on all.
		tableNames = []string{"*"}
	}
	isHidden := slices.ContainsFunc(tableNames, func(name string) bool { return !c.request.Rights.AllowsPattern(auth.Read, name) })
	if result.Status != table.TokenNotFound && isHidden {
		return nil, table.Errorf(codeAccessDenied, "Access key %s is not authorized to look up this token: it lacks the read right on a table of the write", c.request.AccessKeyID)
	}
	return appendMarshaled(dst, NewTokenReport(result))
}
