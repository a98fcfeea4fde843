package control

import (
	"encoding/json"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/table/token"
)

// fingerprintRequest returns the fingerprint of a schema call.
func fingerprintRequest(operation string, request any) (token.Fingerprint, error) {
	encoded, err := json.Marshal(request)
	encoded = append(encoded, operation...)
	return token.Fingerprint{Hash: token.RequestHash{}.AddPart(encoded), Version2Hash: xxh3.Hash(encoded)}, err
}
