package protocol

import (
	"encoding/json"
	"errors"
	"reflect"
	"strings"

	"github.com/go-faster/jx"

	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/resource"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// deepRequestDepth is the JSON nesting from which DynamoDB words its validation
// errors in an older form. A value that deep is always invalid, so this changes
// messages only, and only error paths measure the depth.
const deepRequestDepth = 128

var errTooDeep = errors.New("JSON nesting reaches deepRequestDepth")

func isDeepRequest(body []byte) bool {
	return errors.Is(skipWithinDepth(jx.DecodeBytes(body), deepRequestDepth), errTooDeep)
}

func skipWithinDepth(input *jx.Decoder, remainingDepth int) error {
	if remainingDepth == 0 {
		return errTooDeep
	}
	switch input.Next() {
	case jx.Object:
		return input.ObjBytes(func(*jx.Decoder, []byte) error { return skipWithinDepth(input, remainingDepth-1) })
	case jx.Array:
		return input.Arr(func(*jx.Decoder) error { return skipWithinDepth(input, remainingDepth-1) })
	}
	return input.Skip()
}

// addErrorCount words a validation error like a constraint violation, as DynamoDB
// does for the values and expressions of single-item writes.
func (c *call) addErrorCount(err error) error {
	invalid, ok := errors.AsType[*item.ValidationError](err)
	if !ok || strings.HasPrefix(invalid.Message, "1 validation error") || isDeepRequest(c.request.Body) {
		return err
	}
	return resource.Violations{invalid.Message}.Err()
}

// describeValueError returns p.valueError, which must not be nil.
func (c *call) describeValueError(p *parameters) error {
	if p.invalidPlaceholder == "" || !isDeepRequest(c.request.Body) {
		return p.valueError
	}
	return item.ValidationErrorf("ExpressionAttributeValues contains invalid value: %v for key %.255s", p.valueError, p.invalidPlaceholder)
}

// addConditionSize states the size of an oversized condition, as DynamoDB does in a transaction.
func addConditionSize(action *parameters, err error) error {
	if err.Error() != "Invalid ConditionExpression: "+expr.OversizedMessage {
		return err
	}
	return item.ValidationErrorf("%v expression size: %d", err, len(action.strings[memberConditionExpression]))
}

func describeTypeMismatch(mismatch *json.UnmarshalTypeError) error {
	if mismatch.Value == "string" && mismatch.Type == reflect.TypeFor[schema.EpochSeconds]() {
		return item.SerializationErrorf("STRING_VALUE cannot be converted to Date")
	}
	return item.SerializationErrorf("Unexpected JSON %.100s at '%s'", mismatch.Value, mismatch.Field)
}
