package partiql

import (
	"strconv"

	"github.com/beacon-ledger/lamina/internal/item"
)

// rootLocation stands for a whole value in messages, as in "root.a[0]".
const rootLocation = "root"

// convertValue converts a parameter or a literal. As in DynamoDB, a parameter
// cannot be part of a literal, except as an attribute of an inserted item.
func (c *converter) convertValue(written *syntax) item.Value {
	switch written.kind {
	case syntaxParameter:
		return c.parameters[written.parameterIndex]
	case syntaxPath:
		c.reportErrorAt(written, "Unsupported data type: %s under key %s", written.text, rootLocation)
	}
	return c.convertLiteral(written, rootLocation, 1)
}

func (c *converter) convertItem(written *syntax) item.Item {
	if written.kind != syntaxTuple {
		c.reportErrorAt(written, "INSERT needs one item, such as {'id': ?},")
		return nil
	}
	return c.convertEntries(written, rootLocation, func(_ string, value *syntax) item.Value { return c.convertValue(value) })
}

// convertLiteral converts the value at location, which is at the given nesting level.
func (c *converter) convertLiteral(written *syntax, location string, level int) item.Value {
	c.reportError(item.Null().CheckDepth(level))
	if c.err != nil {
		return item.Null()
	}
	switch written.kind {
	case syntaxString:
		return item.String(written.text)
	case syntaxNumber:
		number, err := item.ParseNumber(written.text)
		if err != nil {
			c.reportErrorf("%v under %s", err, location)
		}
		return number
	case syntaxBool:
		return item.Bool(written.token.is("TRUE"))
	case syntaxNull:
	case syntaxList:
		elements := make([]item.Value, len(written.children))
		for i, element := range written.children {
			elements[i] = c.convertLiteral(element, location+"["+strconv.Itoa(i)+"]", level+1)
		}
		return item.List(elements...)
	case syntaxTuple:
		return item.Map(c.convertEntries(written, location, func(name string, value *syntax) item.Value {
			return c.convertLiteral(value, location+"."+name, level+1)
		}))
	case syntaxBag:
		return c.convertBag(written, location, level)
	default:
		c.reportErrorAt(written, "Unsupported data type: %s under key %s", written.describeKind(), location)
	}
	return item.Null()
}

func (c *converter) convertEntries(tuple *syntax, location string, convertEntry func(name string, value *syntax) item.Value) item.Item {
	entries := make([]item.Attribute, 0, len(tuple.children)/2)
	for i := 0; i < len(tuple.children); i += 2 {
		key := tuple.children[i]
		if key.kind != syntaxString {
			c.reportErrorAt(key, "Tuple keys must be of type String. Actual type: %s under %s", key.describeKind(), location)
		}
		c.reportError(item.CheckName(key.text))
		entries = append(entries, item.Attribute{Name: key.text, Value: convertEntry(key.text, tuple.children[i+1])})
	}
	converted := item.New(entries...)
	if len(converted) < len(entries) {
		c.reportErrorAt(tuple, "Duplicate keys in a tuple under %s", location)
	}
	return converted
}

func (c *converter) convertBag(bag *syntax, location string, level int) item.Value {
	if len(bag.children) == 0 {
		c.reportErrorf("Empty bags are not supported")
		return item.Null()
	}
	setType, isSupported := map[syntaxKind]item.Type{syntaxString: item.TypeStringSet, syntaxNumber: item.TypeNumberSet}[bag.children[0].kind]
	if !isSupported {
		c.reportErrorAt(bag.children[0], "Unsupported data type in Bag. DynamoDB only supports either numbers or strings in bags")
	}
	members := make([]item.Value, len(bag.children))
	for i, member := range bag.children {
		members[i] = c.convertLiteral(member, location, level)
		if member.kind != bag.children[0].kind {
			c.reportErrorAt(member, "All members of a bag must have the same type under %s", location)
		}
	}
	if c.err != nil {
		return item.Null()
	}
	set, err := item.NewSet(setType, members...)
	c.reportError(err)
	return set
}
