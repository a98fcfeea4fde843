package protocol

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/partiql"
)

const maxNextTokenLength = 32768

// statementRequest is a decoded ExecuteStatement, BatchExecuteStatement or ExecuteTransaction.
type statementRequest struct {
	statements []statementInput
	options    partiql.Options
	// hasList, hasLimit and hasNextToken tell an absent member from an empty one.
	hasList, hasLimit, hasNextToken bool
}

// statementInput is one statement with its own members.
type statementInput struct {
	text *string
	// members has ConsistentRead and ReturnValuesOnConditionCheckFailure.
	members        parameters
	values         []item.Value
	parameterError error // The first invalid element of values.
}

func (input *statementInput) parse(parser *partiql.Parser) (*partiql.Statement, error) {
	if input.parameterError != nil {
		return nil, input.parameterError
	}
	statement, err := parser.Parse(*input.text, input.values)
	if err != nil {
		return nil, err
	}
	statement.ConsistentRead = input.members.consistentRead
	statement.ReturnOldOnFailure = input.members.strings[memberReturnValuesOnFailure] == "ALL_OLD"
	return statement, nil
}

var (
	statementShape     = shape{members: []member{memberConsistentRead, memberReturnValuesOnFailure}}
	statementCallShape = shape{members: []member{memberReturnCapacity}}
	// Of the three calls, only ExecuteTransaction has a ClientRequestToken.
	transactionCallShape = shape{members: []member{memberReturnCapacity, memberClientRequestToken}}
)

// decodeStatementRequest decodes and validates a call whose member listName has up to
// maxCount statements. With no listName, the request object is itself the statement.
func (c *call) decodeStatementRequest(listName string, maxCount int) (*statementRequest, error) {
	request := new(statementRequest)
	c.root.shape = &statementCallShape
	switch listName {
	case "":
		request.statements = []statementInput{{members: parameters{shape: &statementShape}}}
	case "TransactStatements":
		c.root.shape = &transactionCallShape
	}
	err := c.finishDecoding(c.decodeMembers(func(name []byte) error {
		switch _, isCallMember := c.root.shape.findMember(name); {
		case isCallMember:
			return c.decodeNamedMember(&c.root, name)
		case listName == "":
			return c.decodePageMember(request, name)
		case string(name) == listName && !request.hasList:
			return c.decodeStatements(request, maxCount)
		case string(name) == listName:
			return newRepeatedMemberError(listName)
		}
		return c.input.Skip()
	}))
	if err != nil {
		return nil, err
	}
	request.options.Identity, request.options.ReturnCapacity = c.getIdentity(), c.root.getCapacityDetail()
	request.options.Identity.ClientToken = strings.Clone(c.root.strings[memberClientRequestToken])
	return request, c.validateStatementRequest(request, listName, maxCount)
}

// decodeStatements keeps at most one statement more than maxCount, which is enough to report it.
func (c *call) decodeStatements(request *statementRequest, maxCount int) error {
	request.hasList = true
	return c.input.Arr(func(*jx.Decoder) error {
		if len(request.statements) > maxCount {
			return c.input.Skip()
		}
		input := statementInput{members: parameters{shape: &statementShape}}
		err := c.decodeMembers(func(name []byte) error { return c.decodeStatementMember(&input, name) })
		request.statements = append(request.statements, input)
		return err
	})
}

func (c *call) decodePageMember(request *statementRequest, name []byte) (err error) {
	switch string(name) {
	case "Limit":
		request.hasLimit = true
		request.options.Limit, err = c.decodeStatementLimit()
	case "NextToken":
		request.hasNextToken = true
		request.options.NextToken, err = c.input.Str()
	default:
		err = c.decodeStatementMember(&request.statements[0], name)
	}
	return err
}

// decodeStatementLimit truncates any JSON number to a 32-bit integer, as DynamoDB does here.
func (c *call) decodeStatementLimit() (int, error) {
	if c.input.Next() == jx.String {
		return 0, item.SerializationErrorf("STRING_VALUE cannot be converted to Integer")
	}
	limit, err := c.input.Float64()
	return int(min(max(limit, math.MinInt32), math.MaxInt32)), err
}

func (c *call) decodeStatementMember(input *statementInput, name []byte) (err error) {
	switch {
	case string(name) == "Statement" && input.text == nil:
		var text string
		text, err = c.decodeStringView()
		input.text = new(strings.Clone(text))
	case string(name) == "Parameters" && input.values == nil:
		input.values, err = decodeList(c, func() (item.Value, error) {
			value, err := c.items.DecodeParameter(&c.input)
			return value, deferValidationError(err, &input.parameterError)
		})
	case string(name) == "Statement" || string(name) == "Parameters":
		err = newRepeatedMemberError(string(name))
	default:
		err = c.decodeNamedMember(&input.members, name)
	}
	return err
}

func (c *call) validateStatementRequest(request *statementRequest, listName string, maxCount int) error {
	v := validator{call: c}
	v.checkMembers(&c.root)
	if request.hasLimit && request.options.Limit < 1 {
		v.Add(strconv.Itoa(request.options.Limit), "limit", describeRangeViolation("value", request.options.Limit, 1, math.MaxInt))
	}
	if request.hasNextToken {
		v.checkRange("nextToken", "length", len(request.options.NextToken), 1, maxNextTokenLength)
	}
	switch {
	case listName == "":
		v.checkStatement(&request.statements[0], "")
	case !request.hasList:
		v.AddMissing(toLowerCamelCase(listName))
	default:
		v.checkRange(toLowerCamelCase(listName), "length", len(request.statements), 1, maxCount)
		for i := range request.statements {
			v.checkStatement(&request.statements[i], fmt.Sprintf("%s.%d.member.", toLowerCamelCase(listName), i+1))
		}
	}
	return v.Err()
}

func (v *validator) checkStatement(input *statementInput, pathPrefix string) {
	v.checkMembers(&input.members)
	if input.values != nil {
		v.checkRange(pathPrefix+"parameters", "length", len(input.values), 1, math.MaxInt)
	}
	if input.text == nil {
		v.AddMissing(pathPrefix + "statement")
	} else if violation := describeRangeViolation("length", utf8.RuneCountInString(*input.text), 1, partiql.MaxStatementLength); violation != "" {
		v.Add(*input.text, pathPrefix+"statement", violation)
	}
}
