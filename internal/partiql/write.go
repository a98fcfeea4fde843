package partiql

import (
	"errors"
	"slices"

	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/bind"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	idempotency "github.com/beacon-ledger/lamina/internal/table/token"
	tablewrite "github.com/beacon-ledger/lamina/internal/table/write"
)

// This file turns statements about one item into write requests. It does no I/O.

// boundStatement is a statement with what it needs of its table's schema.
type boundStatement struct {
	*Statement
	keyNames []string // Nil if the table is missing.
}

func bindStatement(descriptor *catalog.Table, statement *Statement) boundStatement {
	bound := boundStatement{Statement: statement}
	if descriptor == nil {
		return bound
	}
	for _, attribute := range descriptor.KeySchema.ListAttributes() {
		bound.keyNames = append(bound.keyNames, attribute.Name)
	}
	return bound
}

// splitKey returns the key that the WHERE clause gives, or nil if it gives none, and
// the clause's other conjuncts. The key of an INSERT is that of its item.
func (s boundStatement) splitKey() (key item.Item, others []*expr.Term) {
	for _, attribute := range s.inserted {
		if slices.Contains(s.keyNames, attribute.Name) {
			key = append(key, attribute)
		}
	}
	for _, conjunct := range s.where {
		term, ok := conjunct.ToKeyTerm()
		if ok && term.Operator == expr.Equal && slices.Contains(s.keyNames, term.Name) && key.Index(term.Name) < 0 {
			key = key.With(term.Name, term.Value)
		} else {
			others = append(others, conjunct)
		}
	}
	if len(key) < len(s.keyNames) {
		return nil, nil
	}
	return key, others
}

// completeAction sets the fields of action that depend on the table's key.
func (s boundStatement) completeAction(action *table.Action) (err error) {
	key, conditions := s.splitKey()
	action.Item = key
	firstKey := expr.NewAttribute(s.keyNames[0])
	switch {
	case s.Kind == Insert:
		// An existing item has the key attributes, whichever they are. So this condition
		// is right even if the table was replaced after its key schema was read.
		action.Kind, action.Item = table.ActionPut, s.inserted
		for _, attribute := range s.inserted {
			conditions = append(conditions, expr.NewTerm(expr.NotExists, expr.NewAttribute(attribute.Name)))
		}
	case s.Kind == Exists && (key == nil || conditions == nil || s.indexName != ""):
		return item.ValidationErrorf("EXISTS() must contain a single item read with additional condition")
	case key == nil:
		return item.ValidationErrorf("Where clause does not contain a mandatory equality on all key attributes")
	case s.Kind == Delete:
		action.Kind = table.ActionDelete
		if conditions != nil { // Deleting a missing item succeeds, whatever the conditions.
			conditions = []*expr.Term{expr.NewTerm(expr.Or, expr.NewTerm(expr.NotExists, firstKey), expr.NewTerm(expr.And, conditions...))}
		}
	case s.Kind == Update:
		action.Kind = table.ActionUpdate
		conditions = append(conditions, expr.NewTerm(expr.Exists, firstKey))
	default:
		withItem := slices.Concat(conditions, []*expr.Term{expr.NewTerm(expr.Exists, firstKey)})
		if !followsFromAbsence(expr.NewTerm(expr.And, conditions...), true) {
			conditions = withItem
			break
		}
		action.Version2Condition, err = s.expressions.CompileCondition(withItem...)
		if err != nil {
			return err
		}
	}
	action.Condition, err = s.expressions.CompileCondition(conditions...)
	return err
}

// followsFromAbsence reports whether term has the value expected for a missing item through its tests for
// missing attributes alone. Only then can EXISTS hold for that item, which would otherwise pass any inequality.
func followsFromAbsence(term *expr.Term, expected bool) bool {
	switch term.Operator {
	case expr.Exists, expr.NotExists:
		return (term.Operator == expr.NotExists) == expected
	case expr.Not:
		return followsFromAbsence(term.Operands[0], !expected)
	case expr.And, expr.Or:
		needsAll := (term.Operator == expr.And) == expected
		return needsAll != slices.ContainsFunc(term.Operands, func(operand *expr.Term) bool { return followsFromAbsence(operand, expected) != needsAll })
	}
	return false
}

// write is the statements of one store transaction.
type write struct {
	statements     []boundStatement
	isTransaction  bool
	returnCapacity table.CapacityDetail
	fingerprint    idempotency.RequestHash
}

func newWrite(tables []*catalog.Table, statements []*Statement, kind callKind, options Options) *write {
	w := &write{statements: make([]boundStatement, len(statements)), isTransaction: kind == transactionCall, fingerprint: fingerprintStatements(kind, statements, options)}
	for i, statement := range statements {
		w.statements[i] = bindStatement(tables[i], statement)
	}
	return w
}

var operationsByKind = map[Kind]table.WriteOperation{Insert: table.PutItem, Update: table.UpdateItem, Delete: table.DeleteItem}

// buildRequest returns the request without its Identity and Body. It has a Refusal if
// a statement does not fit its table.
func (w *write) buildRequest() *table.WriteRequest {
	request := &table.WriteRequest{
		Operation: table.TransactWriteItems, Actions: make([]table.Action, len(w.statements)),
		ReturnCapacity: w.returnCapacity, StatementFingerprint: w.fingerprint,
	}
	if !w.isTransaction {
		request.Operation, request.ReturnValues = operationsByKind[w.statements[0].Kind], w.statements[0].returning
	}
	if w.isTransaction {
		request.Refusal = w.checkTransaction()
	} else if w.statements[0].keyNames == nil {
		request.Refusal = catalog.ErrTableNotFound
	}
	for i, statement := range w.statements {
		action := &request.Actions[i]
		*action = table.Action{TableName: statement.TableName, Update: statement.update, ReturnOldOnFailure: statement.ReturnOldOnFailure}
		if statement.Kind == Exists {
			action.Kind = table.ActionConditionCheck // The audit log needs it even in a refused request.
		}
		if request.Refusal != nil {
			continue
		}
		request.Refusal = statement.completeAction(action)
		if request.Refusal != nil && w.isTransaction {
			request.Refusal = NewStatementError(i, request.Refusal)
		}
	}
	return request
}

// checkTransaction returns the errors that cancel a transaction before any item is read.
func (w *write) checkTransaction() error {
	errs := make(tablewrite.ActionErrors, len(w.statements))
	for i, statement := range w.statements {
		switch key, _ := statement.splitKey(); {
		case statement.keyNames == nil:
			errs[i] = catalog.ErrTableNotFound
		case key == nil && (statement.Kind == Update || statement.Kind == Delete):
			errs[i] = bind.ErrKeyMismatch
		default:
			errs[i] = bind.ValidateUpdatedNames(statement.update.AttributeNames(), func(name string) bool { return slices.Contains(statement.keyNames, name) })
		}
	}
	if errs.Unwrap() == nil {
		return nil
	}
	return errs
}

const duplicateItemMessage = "Duplicate primary key exists in table"

// convertError reports the failed condition of an INSERT as a duplicate.
func (w *write) convertError(err error) error {
	refusal, ok := errors.AsType[*table.Error](err)
	switch {
	case ok && refusal.Code == table.CodeConditionFailed && w.statements[0].Kind == Insert:
		return &table.Error{Code: CodeDuplicateItem, Message: duplicateItemMessage, Item: refusal.Item}
	case ok && refusal.Code == table.CodeTransactionCanceled:
		reasons := slices.Clone(refusal.Reasons)
		for i := range reasons {
			if reasons[i].Code == table.ReasonConditionFailed && w.statements[i].Kind == Insert {
				reasons[i].Code, reasons[i].Message = ReasonDuplicateItem, duplicateItemMessage
			}
		}
		return apierror.NewCancellation(reasons)
	}
	return err
}
