package protocol

import (
	"context"
	"strings"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table"
)

var (
	queryShape = newPageShape(memberKeyConditionExpression, memberScanIndexForward, memberKeyConditions, memberQueryFilter)
	scanShape  = newPageShape(memberSegment, memberTotalSegments, memberScanFilter)
)

func newPageShape(members ...member) *shape {
	return &shape{required: 1 << memberTableName, members: append(members,
		memberTableName, memberIndexName, memberConditionalOperator, memberReturnCapacity, memberSelect, memberLimit, memberNames, memberValues,
		memberExclusiveStartKey, memberConsistentRead, memberFilterExpression, memberProjectionExpression, memberAttributesToGet)}
}

func (c *call) queryItems(ctx context.Context, dst []byte) ([]byte, error) {
	request, err := c.decodePageRequest(queryShape, checkKeyConditionPresent)
	if err != nil {
		return nil, err
	}
	response, err := c.service.Query(ctx, request)
	if err != nil {
		return nil, err
	}
	return c.appendPage(dst, request, &response), nil
}

func (c *call) scanItems(ctx context.Context, dst []byte) ([]byte, error) {
	request, err := c.decodePageRequest(scanShape, checkSegment)
	if err != nil {
		return nil, err
	}
	response, err := c.service.Scan(ctx, request)
	if err != nil {
		return nil, err
	}
	return c.appendPage(dst, request, &response), nil
}

// decodePageRequest decodes, validates and authorizes a Query or a Scan.
func (c *call) decodePageRequest(s *shape, checkOperation func(*parameters) error) (*table.PageRequest, error) {
	p := &c.root
	if err := c.decodeValidRequest(s); err != nil {
		return nil, err
	}
	if err := checkSelection(p); err != nil {
		return nil, c.addErrorCount(err)
	}
	compiled, err := c.compileExpressions(p)
	if err != nil {
		return nil, err
	}
	if err := checkOperation(p); err != nil {
		return nil, err
	}
	if err := c.checkAccess(auth.Read, p); err != nil {
		return nil, err
	}
	return &table.PageRequest{
		TableName:         p.tableName,
		IndexName:         strings.Clone(p.strings[memberIndexName]),
		Filter:            compiled.Filter,
		Projection:        compiled.Projection,
		Select:            p.getSelection(),
		Limit:             p.limit,
		ExclusiveStartKey: p.item,
		ConsistentRead:    p.consistentRead,
		ReturnCapacity:    p.getCapacityDetail(),
		KeyCondition:      compiled.KeyCondition,
		Descending:        p.present.contains(memberScanIndexForward) && !p.scanIndexForward,
		Segment:           p.segment,
		TotalSegments:     p.totalSegments,
	}, nil
}

func checkKeyConditionPresent(p *parameters) error {
	if !p.present.contains(memberKeyConditionExpression) && !p.present.contains(memberKeyConditions) {
		return item.ValidationErrorf("Either the KeyConditions or KeyConditionExpression parameter must be specified in the request.")
	}
	return nil
}

func checkSegment(p *parameters) error {
	switch hasSegment, hasTotal := p.present.contains(memberSegment), p.present.contains(memberTotalSegments); {
	case hasSegment && !hasTotal:
		return item.ValidationErrorf("The TotalSegments parameter is required but was not present in the request when Segment parameter is present")
	case hasTotal && !hasSegment:
		return item.ValidationErrorf("The Segment parameter is required but was not present in the request when parameter TotalSegments is present")
	case hasSegment && p.segment >= p.totalSegments:
		return item.ValidationErrorf("The Segment parameter is zero-based and must be less than parameter TotalSegments")
	}
	return nil
}

func checkSelection(p *parameters) error {
	projection := memberProjectionExpression
	if !p.present.contains(projection) {
		projection = memberAttributesToGet
	}
	switch selection, hasProjection := p.getSelection(), p.present.contains(projection); {
	case selection == table.SelectSpecific && !hasProjection:
		return item.ValidationErrorf("Must specify the AttributesToGet or ProjectionExpression when choosing to get SPECIFIC_ATTRIBUTES")
	case selection == table.SelectSpecific || selection == table.SelectDefault:
	case selection == table.SelectCount && hasProjection:
		return item.ValidationErrorf("Cannot specify the %s when choosing to get only the Count", jsonNames[projection])
	case hasProjection:
		return item.ValidationErrorf("Cannot specify the %s when choosing to get %s", jsonNames[projection], p.strings[memberSelect])
	case selection == table.SelectAllProjected && !p.present.contains(memberIndexName):
		return item.ValidationErrorf("ALL_PROJECTED_ATTRIBUTES can be used only when Querying using an IndexName")
	}
	return nil
}

func (c *call) appendPage(dst []byte, request *table.PageRequest, response *table.PageResponse) []byte {
	dst = growForItems(dst, response.JSONSize+len(response.Items))
	dst = appendIntegerMember(append(dst, '{'), "Count", int64(response.Count))
	dst = appendIntegerMember(dst, "ScannedCount", int64(response.ScannedCount))
	if request.Select != table.SelectCount {
		dst = appendItemsMember(dst, "Items", response.Items)
	}
	dst = appendItemMember(dst, "LastEvaluatedKey", response.LastEvaluatedKey)
	return append(c.appendCapacity(dst, response.Capacity, singleCapacity), '}')
}
