package write

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/bind"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/consumed"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

const conditionFailedMessage = "The conditional request failed"

// writeResult is the outcome of evaluating a write. It is what a token records,
// and the only source of a response, so a replay equals the original.
type writeResult struct {
	// failures lists the failed actions in order. If any, nothing was applied.
	failures []actionFailure
	// refusal, if not nil, is an error of the whole write: it is invalid for the schema,
	// names a missing table, or does not fit in a store transaction.
	refusal *apierror.Error
	// attributes is the item for ReturnValues, with UPDATED_* applied. Before format version 3
	// of the token record, one with chunks is the whole item; see getAttributes.
	attributes record.Image
	// trailer, if the write is an add that returns attributes, lets the store correct them
	// in the token's record. It is a byte that is 1 for old attributes, and a partial trailer.
	trailer           []byte
	unprocessedCount  int
	capacity          []consumed.Capacity
	replayCapacity    []consumed.Capacity // For a transaction only.
	collectionMetrics []CollectionMetrics
}

// actionFailure is a failed condition, a missing table, or an invalid result if validationMessage is set.
type actionFailure struct {
	actionIndex       int
	validationMessage string
	isTableMissing    bool
	oldImage          record.Image // Only if the action asked for it.
}

func (f *actionFailure) getReason() apierror.CancellationReason {
	if f.isTableMissing {
		return apierror.CancellationReason{Code: apierror.ReasonResourceNotFound, Message: apierror.ErrTableNotFound.Message}
	}
	if f.validationMessage != "" {
		return apierror.CancellationReason{Code: apierror.ReasonValidation, Message: f.validationMessage}
	}
	return apierror.CancellationReason{Code: apierror.ReasonConditionFailed, Message: conditionFailedMessage, Item: f.oldImage.Item}
}

func newCancellationError(failures []actionFailure, actionCount int) error {
	reasons := make([]apierror.CancellationReason, actionCount)
	for i := range failures {
		reasons[failures[i].actionIndex] = failures[i].getReason()
	}
	return apierror.NewCancellation(reasons)
}

// newRefusedResult returns the result of a write that failed with err before any item was read.
func newRefusedResult(err error, request *Request, actionIndex int) writeResult {
	if actionErrors, ok := errors.AsType[ActionErrors](err); ok {
		var result writeResult
		for i, err := range actionErrors {
			if err != nil {
				result.failures = append(result.failures, actionFailure{actionIndex: i, validationMessage: err.Error(), isTableMissing: errors.Is(err, catalog.ErrTableNotFound)})
			}
		}
		return result
	}
	if typeError, ok := errors.AsType[*bind.KeyTypeError](err); ok && request.Operation == TransactWriteItems {
		return writeResult{failures: []actionFailure{{actionIndex: actionIndex, validationMessage: typeError.Message}}}
	}
	if errors.Is(err, catalog.ErrTableNotFound) {
		return writeResult{refusal: apierror.ErrTableNotFound}
	}
	return writeResult{refusal: &apierror.Error{Code: apierror.CodeValidation, Message: err.Error()}}
}

// buildResponse returns the answer to request. The result's images are loaded.
func (r *writeResult) buildResponse(request *Request, isReplay bool) (Response, error) {
	switch {
	case r.refusal != nil:
		return Response{}, r.refusal
	case len(r.failures) == 0:
	case request.Operation == TransactWriteItems:
		return Response{}, newCancellationError(r.failures, len(request.Actions))
	case r.failures[0].validationMessage != "":
		return Response{}, &apierror.Error{Code: apierror.CodeValidation, Message: r.failures[0].validationMessage}
	default:
		return Response{}, &apierror.Error{Code: apierror.CodeConditionFailed, Message: conditionFailedMessage, Item: r.failures[0].oldImage.Item}
	}
	response := Response{
		Attributes:        r.getAttributes(request),
		Capacity:          r.capacity,
		CollectionMetrics: r.collectionMetrics,
		UnprocessedCount:  r.unprocessedCount,
		IsReplay:          isReplay,
	}
	if isReplay && r.replayCapacity != nil {
		response.Capacity = r.replayCapacity
	}
	return response, nil
}

func (r *writeResult) getAttributes(request *Request) item.Item {
	if r.attributes.HasChunks() && request.returnsUpdatedOnly() {
		return request.Actions[0].Update.ProjectTargets(r.attributes.Item)
	}
	return r.attributes.Item
}

func (r *Request) returnsUpdatedOnly() bool {
	return r.ReturnValues == ReturnUpdatedOld || r.ReturnValues == ReturnUpdatedNew
}

// inlineImages returns a copy of a loaded result that refers to no chunk.
func (r *writeResult) inlineImages(request *Request) writeResult {
	inlined := *r
	inlined.attributes, inlined.failures = record.NewInlineImage(r.getAttributes(request)), slices.Clone(r.failures)
	for i := range inlined.failures {
		inlined.failures[i].oldImage = record.NewInlineImage(r.failures[i].oldImage.Item)
	}
	return inlined
}

// appendUnloadedImages appends the images whose chunks have yet to be read.
func (r *writeResult) appendUnloadedImages(images []*record.Image) []*record.Image {
	images = record.AppendIfUnloaded(images, &r.attributes)
	for i := range r.failures {
		images = record.AppendIfUnloaded(images, &r.failures[i].oldImage)
	}
	return images
}

// An encoded result is a list of fields, each starting with one of these tags,
// so a plain success takes no bytes. The token record carries the version.
// Stored format: never reuse a value.
const (
	tagFailure           = 1
	tagFailureImage      = 2
	tagSizeMessage       = 3 // Only in version 1.
	tagAttributes        = 4
	tagUnprocessedCount  = 5
	tagCapacity          = 6
	tagIndexCapacity     = 7
	tagReplayCapacity    = 8
	tagCollectionMetrics = 9
	// tagParts replaces all other fields; see appendRecordMutations.
	tagParts   = 10
	tagRefusal = 11
	// tagTrailer is the last field, and extends to the end.
	tagTrailer      = 12
	tagTableMissing = 13
)

func appendNumberField(dst []byte, tag byte, number int) []byte {
	return binary.AppendUvarint(append(dst, tag), uint64(number))
}

func (r *writeResult) appendEncoded(dst []byte) []byte {
	for i := range r.failures {
		failure := &r.failures[i]
		dst = item.AppendName(appendNumberField(dst, tagFailure, failure.actionIndex), failure.validationMessage)
		if failure.isTableMissing {
			dst = append(dst, tagTableMissing)
		}
		if failure.oldImage.Exists() {
			dst = record.AppendImage(append(dst, tagFailureImage), &failure.oldImage)
		}
	}
	if r.refusal != nil {
		dst = item.AppendName(item.AppendName(append(dst, tagRefusal), string(r.refusal.Code)), r.refusal.Message)
	}
	if r.attributes.Exists() {
		dst = record.AppendImage(append(dst, tagAttributes), &r.attributes)
	}
	if r.unprocessedCount > 0 {
		dst = appendNumberField(dst, tagUnprocessedCount, r.unprocessedCount)
	}
	for _, capacity := range r.capacity {
		dst = item.AppendName(appendNumberField(dst, tagCapacity, int(capacity.TableUnits)), capacity.TableName)
		for _, index := range capacity.Indexes {
			dst = item.AppendName(appendNumberField(dst, tagIndexCapacity, int(index.Units)), index.IndexName)
			dst = append(dst, encodeBool(index.IsLocal))
		}
	}
	for _, capacity := range r.replayCapacity {
		dst = item.AppendName(appendNumberField(dst, tagReplayCapacity, int(capacity.TableUnits)), capacity.TableName)
	}
	for _, metrics := range r.collectionMetrics {
		dst = item.AppendName(item.AppendName(append(dst, tagCollectionMetrics), metrics.TableName), metrics.PartitionKey.Name)
		dst = item.AppendValue(dst, metrics.PartitionKey.Value)
	}
	if r.trailer != nil {
		dst = append(append(dst, tagTrailer), r.trailer...)
	}
	return dst
}

// decodeWriteResult parses what appendEncoded appended. The result refers to encoded.
func decodeWriteResult(encoded []byte) (writeResult, error) {
	var result writeResult
	reader := fieldReader{rest: encoded}
	for len(reader.rest) > 0 && reader.err == nil {
		switch tag := reader.readNumber(); {
		case tag == tagFailure:
			result.failures = append(result.failures, actionFailure{actionIndex: reader.readNumber(), validationMessage: reader.readString()})
		case tag == tagFailureImage && len(result.failures) > 0:
			result.failures[len(result.failures)-1].oldImage, reader.rest, reader.err = record.DecodeImage(nil, reader.rest)
		case tag == tagTableMissing && len(result.failures) > 0:
			result.failures[len(result.failures)-1].isTableMissing = true
		case tag == tagSizeMessage:
			result.refusal = &apierror.Error{Code: apierror.CodeValidation, Message: reader.readString()}
		case tag == tagRefusal:
			result.refusal = &apierror.Error{Code: apierror.Code(reader.readString()), Message: reader.readString()}
		case tag == tagAttributes:
			result.attributes, reader.rest, reader.err = record.DecodeImage(nil, reader.rest)
		case tag == tagUnprocessedCount:
			result.unprocessedCount = reader.readNumber()
		case tag == tagCapacity:
			result.capacity = append(result.capacity, consumed.Capacity{TableUnits: float64(reader.readNumber()), TableName: reader.readString(), IsWrite: true})
		case tag == tagIndexCapacity && len(result.capacity) > 0:
			capacity := &result.capacity[len(result.capacity)-1]
			capacity.Indexes = append(capacity.Indexes, consumed.IndexCapacity{Units: float64(reader.readNumber()), IndexName: reader.readString(), IsLocal: reader.readNumber() != 0})
		case tag == tagReplayCapacity:
			result.replayCapacity = append(result.replayCapacity, consumed.Capacity{TableUnits: float64(reader.readNumber()), TableName: reader.readString()})
		case tag == tagCollectionMetrics:
			metrics := CollectionMetrics{TableName: reader.readString(), PartitionKey: item.Attribute{Name: reader.readString()}}
			metrics.PartitionKey.Value, reader.rest, reader.err = item.DecodeValue(reader.rest)
			result.collectionMetrics = append(result.collectionMetrics, metrics)
		case tag == tagTrailer && len(reader.rest) > 0:
			return result, record.ApplyPartialTrailer(reader.rest[1:], result.attributes.Item, reader.rest[0] == 1)
		default:
			reader.err = corruption.ErrCorrupt
		}
	}
	return result, reader.err
}

// fieldReader consumes an encoded result. After an error, rest is empty.
type fieldReader struct {
	rest []byte
	err  error
}

func (r *fieldReader) readNumber() int {
	number, size := binary.Uvarint(r.rest)
	if size <= 0 || size > binary.MaxVarintLen32 {
		*r = fieldReader{err: corruption.ErrCorrupt}
		return 0
	}
	r.rest = r.rest[size:]
	return int(number)
}

func (r *fieldReader) readString() string {
	length := r.readNumber()
	if length > len(r.rest) {
		*r = fieldReader{err: corruption.ErrCorrupt}
		return ""
	}
	text := string(r.rest[:length])
	r.rest = r.rest[length:]
	return text
}
