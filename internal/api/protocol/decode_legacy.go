package protocol

import (
	"strings"

	"github.com/go-faster/jx"

	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
)

// legacyEntry is an entry of Expected, AttributeUpdates, KeyConditions,
// QueryFilter or ScanFilter. Each of them uses some of the fields.
type legacyEntry struct {
	expr.ExpectedValue
	action string
}

func (e legacyEntry) toExpectedValue() expr.ExpectedValue { return e.ExpectedValue }

func (e legacyEntry) toUpdate() expr.AttributeUpdate {
	return expr.AttributeUpdate{Name: e.Name, Action: e.action, Value: e.Value}
}

func (e legacyEntry) toCondition() expr.LegacyCondition {
	return expr.LegacyCondition{Name: e.Name, Operator: e.Operator, Values: e.Values}
}

func (c *call) decodeLegacyMember(p *parameters, m member) (err error) {
	switch legacy := p.ensureLegacy(); m {
	case memberAttributesToGet:
		legacy.AttributesToGet, err = decodeList(c, func() (string, error) {
			name, err := c.decodeStringView()
			return strings.Clone(name), err
		})
	case memberAttributeUpdates:
		legacy.AttributeUpdates, err = decodeLegacyMap(c, p, legacyEntry.toUpdate)
	case memberExpected:
		legacy.Expected, err = decodeLegacyMap(c, p, legacyEntry.toExpectedValue)
	case memberKeyConditions:
		legacy.KeyConditions, err = decodeLegacyMap(c, p, legacyEntry.toCondition)
	case memberQueryFilter:
		legacy.QueryFilter, err = decodeLegacyMap(c, p, legacyEntry.toCondition)
	case memberScanFilter:
		legacy.ScanFilter, err = decodeLegacyMap(c, p, legacyEntry.toCondition)
	}
	return err
}

func decodeList[T any](c *call, decodeElement func() (T, error)) ([]T, error) {
	elements := []T{}
	err := c.input.Arr(func(*jx.Decoder) error {
		if err := checkEntryCount(len(elements)); err != nil {
			return err
		}
		element, err := decodeElement()
		elements = append(elements, element)
		return err
	})
	return elements, err
}

func decodeLegacyMap[T any](c *call, p *parameters, convertEntry func(legacyEntry) T) ([]T, error) {
	entries := []T{}
	err := c.input.ObjBytes(func(_ *jx.Decoder, key []byte) error {
		if err := checkEntryCount(len(entries)); err != nil {
			return err
		}
		name, err := viewText(key)
		if err != nil {
			return err
		}
		entry, err := c.decodeLegacyEntry(p)
		entry.Name = strings.Clone(name)
		entries = append(entries, convertEntry(entry))
		return err
	})
	return entries, err
}

func (c *call) decodeLegacyEntry(p *parameters) (legacyEntry, error) {
	decodeValue := func() (item.Value, error) {
		value, err := c.items.DecodeValue(&c.input)
		return value, deferValidationError(err, &p.valueError)
	}
	var entry legacyEntry
	err := c.decodeMembers(func(name []byte) (err error) {
		switch string(name) {
		case "Value":
			entry.Value, err = decodeValue()
		case "AttributeValueList":
			entry.Values, err = decodeList(c, decodeValue)
		case "Exists":
			entry.Exists = new(bool)
			*entry.Exists, err = c.input.Bool()
		case "ComparisonOperator":
			entry.Operator, err = c.input.Str()
		case "Action":
			entry.action, err = c.input.Str()
		default:
			err = c.input.Skip()
		}
		return err
	})
	return entry, err
}
