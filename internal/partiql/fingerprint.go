package partiql

import (
	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
	idempotency "github.com/beacon-ledger/lamina/internal/table/token"
)

// callKind is the protocol call that has a statement.
type callKind uint8

// Stored format: the values are part of fingerprints.
const (
	singleCall      callKind = 1
	transactionCall callKind = 2
	batchCall       callKind = 3
)

// fingerprintStatements returns a hash of what a call means, whatever its spelling and
// its tables' keys, or zero if it has no token. A nil statement is one that did not parse.
func fingerprintStatements(kind callKind, statements []*Statement, options Options) (fingerprint idempotency.RequestHash) {
	if !options.Identity.IsExplicit() && options.Identity.InvocationID == "" {
		return fingerprint
	}
	var scratch [1024]byte
	encoded := append(scratch[:0], byte(kind), byte(options.ReturnCapacity))
	fingerprint = fingerprint.AddPart(encoded)
	for _, s := range statements {
		encoded = encoded[:0]
		if s != nil {
			encoded = item.AppendValue(append(encoded, byte(s.Kind), byte(s.returning)), item.Bool(s.ReturnOldOnFailure))
			encoded = expr.NewTerm(expr.And, s.where...).AppendCanonical(item.AppendName(encoded, s.TableName))
			encoded = item.Append(s.update.AppendCanonical(encoded), s.inserted)
		}
		fingerprint = fingerprint.AddPart(encoded)
	}
	return fingerprint
}
