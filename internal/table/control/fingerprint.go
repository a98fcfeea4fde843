package control

import (
	"encoding/json"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// tableMembers are the members by which a request gives its table, as a name or an ARN. It has at most one.
var tableMembers = [...]string{"TableName", "TableArn", "ResourceArn", "SourceTableName", "SourceTableArn"}

// fingerprintRequest returns the fingerprint of a schema call. Its Hash depends neither on the spelling
// of the table, nor on ClientToken, which an SDK generates again for a retry under one Idempotency-Key.
func fingerprintRequest(account schema.Account, operation string, request any) (fingerprint token.Fingerprint, err error) {
	var members map[string]json.RawMessage
	encoded, err := json.Marshal(request)
	if err == nil {
		err = json.Unmarshal(encoded, &members)
	}
	if err != nil {
		return fingerprint, err
	}
	fingerprint = token.Fingerprint{Hash: token.RequestHash{}.AddPart([]byte(operation)), Version2Hash: xxh3.Hash(append(encoded, operation...))}
	delete(members, "ClientToken")
	for _, name := range tableMembers {
		var spelling *string
		if json.Unmarshal(members[name], &spelling) == nil && spelling != nil {
			tableName, err := account.ResolveTableName(spelling)
			if err != nil {
				return fingerprint, convertSchemaError(err)
			}
			fingerprint.Hash = fingerprint.Hash.AddPart([]byte(tableName))
		}
		delete(members, name)
	}
	encoded, err = json.Marshal(members)
	fingerprint.Hash = fingerprint.Hash.AddPart(encoded)
	return fingerprint, err
}
