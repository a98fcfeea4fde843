package partiql

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table"
)

// A write to a contended item is forwarded to another API node, which rebuilds its
// request without I/O. So the request's Body has the key names too. In the binary
// format of package item, it is
//
//	forwardMarker, isTransaction, returnCapacity, (text, parameter count, parameter*, key names, ReturnOldOnFailure)+
//
// No JSON text starts with forwardMarker.
const forwardMarker = 0

// IsForwardedWrite reports whether body is the Body of a statement's write request.
func IsForwardedWrite(body []byte) bool { return len(body) > 0 && body[0] == forwardMarker }

func (w *write) encode() []byte {
	body := item.AppendValue(append(make([]byte, 0, 512*len(w.statements)), forwardMarker), item.Bool(w.isTransaction))
	body = item.AppendValue(body, item.Int(int64(w.returnCapacity)))
	for _, statement := range w.statements {
		var keyNames []item.Value
		for _, name := range statement.keyNames {
			keyNames = append(keyNames, item.String(name))
		}
		body = item.AppendValue(statement.appendSource(body), item.List(keyNames...))
		body = item.AppendValue(body, item.Bool(statement.ReturnOldOnFailure))
	}
	return body
}

// DecodeForwardedWrite rebuilds the request, except its Identity, from its Body.
func (p *Parser) DecodeForwardedWrite(body []byte) (*table.WriteRequest, error) {
	input := valueReader{rest: slices.Clone(body[1:])}
	w := write{isTransaction: input.readValue().Bool(), returnCapacity: table.CapacityDetail(input.readInteger())}
	for len(input.rest) > 0 {
		statement, err := input.readStatement(p)
		if err != nil {
			return nil, err
		}
		w.statements = append(w.statements, statement)
	}
	if w.statements == nil {
		return nil, errMalformedForward
	}
	request := w.buildRequest()
	request.Body = body
	return request, request.Refusal
}

var errMalformedForward = item.SerializationErrorf("A forwarded PartiQL write is malformed")

// valueReader consumes encoded values. After a failure, rest is empty and values are missing.
type valueReader struct{ rest []byte }

func (r *valueReader) readValue() (value item.Value) {
	value, r.rest, _ = item.DecodeValue(r.rest)
	return value
}

func (r *valueReader) readInteger() int {
	number, _ := r.readValue().Int64()
	return int(number)
}

func (r *valueReader) readStatement(parser *Parser) (bound boundStatement, err error) {
	text := r.readValue().Text()
	var parameters []item.Value
	for count := r.readInteger(); len(parameters) < count && len(r.rest) > 0; {
		parameters = append(parameters, r.readValue())
	}
	for name := range r.readValue().Elements() {
		bound.keyNames = append(bound.keyNames, name.Text())
	}
	returnsOld := r.readValue()
	if returnsOld.IsMissing() || bound.keyNames == nil {
		return bound, errMalformedForward
	}
	bound.Statement, err = parser.Parse(text, parameters)
	if err == nil {
		bound.ReturnOldOnFailure = returnsOld.Bool()
	}
	return bound, err
}
