package webhook

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/beacon-ledger/lamina/internal/follower"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

// progress is what a feed has delivered, and what it may have sent after that.
type progress struct {
	Cursor string
	// RequestEnds has the cursor of the last transaction of each planned request.
	RequestEnds []string
}

type object = map[string]any

// cursorItem is the item of one feed.
// Stored format: the key "name", these attributes, and the number "revision".
type cursorItem struct {
	Cursor, Owner struct{ S string }
	// RequestEnds is separated by spaces.
	RequestEnds struct{ S string }
}

// cursorTable reads and writes one cursorItem.
type cursorTable struct {
	config Config
	// owner identifies this instance.
	owner string
	// observedOwner is the item's owner at the latest read, or empty.
	observedOwner string
	hasAcquired   bool
	// revision counts this instance's updates, so that a delayed attempt cannot undo a later one.
	revision int64
}

func newCursorTable(config Config) cursorTable {
	return cursorTable{config: config, owner: rand.Text()}
}

func encodeString(text string) object { return object{"S": text} }

func (t *cursorTable) encodeRevision() object { return object{"N": strconv.FormatInt(t.revision, 10)} }

func hasCode(err error, code apierror.Code) bool {
	refusal, isRefusal := errors.AsType[*follower.RefusalError](err)
	return isRefusal && refusal.Code == string(code)
}

func (t *cursorTable) callOperation(ctx context.Context, operation string, input object, output any) error {
	input["TableName"] = t.config.TableName
	if operation != "CreateTable" {
		input["Key"] = object{"name": encodeString(t.config.Name)}
	}
	if err := t.config.CallOperation(ctx, operation, input, output); err != nil {
		return fmt.Errorf("%s on the cursor table %s, whose key is the string \"name\": %w",
			operation, t.config.TableName, err)
	}
	return nil
}

func (t *cursorTable) readCursor(ctx context.Context) (string, error) {
	var output struct{ Item cursorItem }
	err := t.callOperation(ctx, "GetItem", object{"ConsistentRead": true}, &output)
	if hasCode(err, apierror.CodeResourceNotFound) && !t.hasAcquired {
		err = t.callOperation(ctx, "CreateTable", object{
			"BillingMode":          "PAY_PER_REQUEST",
			"KeySchema":            []object{{"AttributeName": "name", "KeyType": "HASH"}},
			"AttributeDefinitions": []object{{"AttributeName": "name", "AttributeType": "S"}},
		}, &struct{}{})
		if hasCode(err, apierror.CodeResourceInUse) { // Another attempt or instance has created it.
			err = t.callOperation(ctx, "GetItem", object{"ConsistentRead": true}, &output)
		}
	}
	if err != nil {
		return "", err
	}
	if t.hasAcquired && output.Item.Owner.S != t.owner {
		return "", follower.ErrFenced
	}
	t.observedOwner = output.Item.Owner.S
	saved, err := t.decodeProgress(output.Item)
	return saved.Cursor, err
}

func (t *cursorTable) decodeProgress(item cursorItem) (progress, error) {
	saved := progress{item.Cursor.S, strings.Fields(item.RequestEnds.S)}
	for _, cursor := range append(strings.Fields(saved.Cursor), saved.RequestEnds...) {
		if _, isValid := stream.ParseFeedCursor(cursor); !isValid {
			return progress{}, follower.RefusalErrorf("item %q of table %s has %.100q in place of a cursor",
				t.config.Name, t.config.TableName, cursor)
		}
	}
	return saved, nil
}

// acquireItem replaces only observedOwner, so that a delayed attempt of a killed instance cannot fence its successor.
func (t *cursorTable) acquireItem(ctx context.Context) (progress, error) {
	for {
		t.revision++
		var output struct{ Attributes cursorItem }
		err := t.callOperation(ctx, "UpdateItem", object{
			"UpdateExpression": "SET #owner = :owner, revision = :revision",
			"ConditionExpression": "attribute_not_exists(#owner) OR " +
				"#owner = :observed AND (#owner <> :owner OR revision < :revision)",
			"ExpressionAttributeNames": object{"#owner": "owner"},
			"ExpressionAttributeValues": object{
				":owner": encodeString(t.owner), ":observed": encodeString(t.observedOwner),
				":revision": t.encodeRevision(),
			},
			"ReturnValues": "ALL_NEW",
		}, &output)
		if err == nil {
			t.hasAcquired = true
			return t.decodeProgress(output.Attributes)
		}
		if hasCode(err, apierror.CodeConditionFailed) {
			_, err = t.readCursor(ctx)
		}
		if err != nil {
			return progress{}, err
		}
	}
}

func (t *cursorTable) saveProgress(ctx context.Context, current progress) error {
	t.revision++
	err := t.callOperation(ctx, "UpdateItem", object{
		"UpdateExpression":         "SET #cursor = :cursor, requestEnds = :ends, revision = :revision",
		"ConditionExpression":      "#owner = :owner AND NOT revision > :revision",
		"ExpressionAttributeNames": object{"#owner": "owner", "#cursor": "cursor"},
		"ExpressionAttributeValues": object{
			":owner": encodeString(t.owner), ":revision": t.encodeRevision(),
			":cursor": encodeString(current.Cursor), ":ends": encodeString(strings.Join(current.RequestEnds, " ")),
		},
	}, &struct{}{})
	if hasCode(err, apierror.CodeConditionFailed) {
		return follower.ErrFenced
	}
	return err
}
