package write

import (
	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/bind"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}

// fingerprintRequest returns a hash of what request means, whatever its
// spelling. The same pass checks the size limits that need no descriptor.
func fingerprintRequest(request *Request) (fingerprint token.Fingerprint, err error) {
	var scratch [1024]byte
	encoded := append(scratch[:0], byte(request.Operation), byte(request.ReturnValues),
		byte(request.ReturnCapacity), encodeBool(request.ReturnCollectionMetrics))
	fingerprint = token.Fingerprint{Hash: token.RequestHash{}.AddPart(encoded), Version2Hash: xxh3.Hash(encoded)}
	payloadSize := 0
	for i := range request.Actions {
		action := &request.Actions[i]
		itemSize := action.Item.Size()
		if action.Kind == ActionPut && itemSize > item.MaxSize {
			return fingerprint, item.ValidationErrorf("Item size has exceeded the maximum allowed size")
		}
		encoded = action.Condition.AppendCanonical(encoded[:0])
		conditionSize := len(encoded)
		encoded = action.Update.AppendCanonical(encoded)
		payloadSize += itemSize
		if action.Update != nil || action.Condition != nil {
			payloadSize += len(encoded)
		}
		encoded = item.AppendName(append(encoded, byte(action.Kind), encodeBool(action.ReturnOldOnFailure)), action.TableName)
		encoded = item.Append(encoded, action.Item)
		fingerprint.Hash = fingerprint.Hash.AddPart(encoded)
		if action.Version2Condition != nil {
			encoded = append(action.Version2Condition.AppendCanonical(nil), encoded[conditionSize:]...)
		}
		fingerprint.Version2Hash = xxh3.HashSeed(encoded, fingerprint.Version2Hash)
	}
	if request.Operation == TransactWriteItems && payloadSize > bind.MaxTransactionPayloadSize {
		return fingerprint, item.ValidationErrorf("Transaction payload size cannot exceed 4MB. Payload Size: %d", payloadSize)
	}
	return fingerprint, nil
}
