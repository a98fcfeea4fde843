package protocol

import (
	"strings"

	"github.com/beacon-ledger/lamina/internal/admission"
)

// itemOperations has the operations on items, with the kind of their latency. Batch jobs
// make most of the calls of KindOther, so their latency should slow no bulk call.
var itemOperations = map[string]admission.Kind{
	"GetItem": admission.KindRead, "BatchGetItem": admission.KindRead, "TransactGetItems": admission.KindRead, "Query": admission.KindRead,
	"PutItem": admission.KindWrite, "UpdateItem": admission.KindWrite, "DeleteItem": admission.KindWrite,
	"TransactWriteItems": admission.KindWrite, "ExecuteTransaction": admission.KindWrite, "ExecuteStatement": admission.KindWrite,
	"Scan": admission.KindOther, "BatchWriteItem": admission.KindOther, "BatchExecuteStatement": admission.KindOther,
}

// GetKind returns the kind of r's latency, if it turns out to be a small call.
func (r *Request) GetKind() admission.Kind {
	if kind, isListed := itemOperations[r.Operation]; isListed {
		return kind
	}
	return admission.KindOther
}

// IsAdministrative reports whether r changes a schema, or creates, deletes or uses a backup,
// an export or an import. Those are all operations that neither use items nor only describe.
func (r *Request) IsAdministrative() bool {
	_, isItemOperation := itemOperations[r.Operation]
	if isItemOperation || strings.HasPrefix(r.Operation, "Describe") || strings.HasPrefix(r.Operation, "List") || strings.HasPrefix(r.Operation, "Get") {
		return false
	}
	_, isSupported := operations[r.Operation]
	return isSupported
}
