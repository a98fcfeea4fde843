package protocol

import (
	"context"
	"slices"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// This file answers the read-only calls of features that Lamina lacks. Tools
// such as Terraform make them for every table, so they get DynamoDB's answer for
// a table on which the feature is off. The calls that enable one are refused.

const (
	codePolicyNotFound      table.ErrorCode = "PolicyNotFoundException"
	codeGlobalTableNotFound table.ErrorCode = "GlobalTableNotFoundException"

	noGlobalTableFormat = "Global table with name: '%.255s' does not exist."
)

type contributorInsightsRequest struct {
	TableName *string
	IndexName string
}

func (r *contributorInsightsRequest) ResolveTable(account schema.Account) (string, error) {
	return account.ResolveTableName(r.TableName)
}

type contributorInsightsResponse struct {
	TableName                 string
	IndexName                 string `json:",omitempty"`
	ContributorInsightsStatus string
}

func describeContributorInsights(service *table.Service, ctx context.Context, caller table.Caller, request *contributorInsightsRequest) (*contributorInsightsResponse, error) {
	described, err := service.DescribeTable(ctx, caller, &schema.TableRequest{TableName: request.TableName})
	if err != nil {
		return nil, err
	}
	isRequested := func(index schema.IndexDescription) bool { return index.IndexName == request.IndexName }
	if request.IndexName != "" && !slices.ContainsFunc(described.Table.GlobalSecondaryIndexes, isRequested) {
		return nil, schema.NotFoundErrorf("Index: %.255s not found for table: %s", request.IndexName, described.Table.TableName)
	}
	return &contributorInsightsResponse{described.Table.TableName, request.IndexName, "DISABLED"}, nil
}

func (c *call) listContributorInsights(ctx context.Context, dst []byte) ([]byte, error) {
	var input schema.TableRequest
	if err := c.unmarshalBody(&input); err != nil {
		return nil, err
	}
	if input.TableName != nil {
		// DescribeTable makes the checks on the name, the rights and the table's existence.
		if _, err := defineSchemaCall((*table.Service).DescribeTable, auth.Describe).execute(c, ctx, nil); err != nil {
			return nil, err
		}
	}
	return append(dst, `{"ContributorInsightsSummaries":[]}`...), nil
}

type kinesisDestinationsResponse struct {
	TableName                     string
	KinesisDataStreamDestinations [0]struct{}
}

func describeKinesisDestinations(service *table.Service, ctx context.Context, caller table.Caller, request *schema.TableRequest) (*kinesisDestinationsResponse, error) {
	described, err := service.DescribeTable(ctx, caller, request)
	if err != nil {
		return nil, err
	}
	return &kinesisDestinationsResponse{TableName: described.Table.TableName}, nil
}

func describeReplicaAutoScaling(service *table.Service, ctx context.Context, caller table.Caller, request *schema.TableRequest) (*schema.EmptyResponse, error) {
	described, err := service.DescribeTable(ctx, caller, request)
	if err != nil {
		return nil, err
	}
	return nil, table.Errorf(table.CodeResourceNotFound, noGlobalTableFormat, described.Table.TableName)
}

// resourcePolicyRequest names a table or a stream.
type resourcePolicyRequest struct{ ResourceArn string }

func (r *resourcePolicyRequest) ResolveTable(account schema.Account) (string, error) {
	if tableName, _, err := schema.ParseStreamARN(r.ResourceArn); err == nil {
		return tableName, nil
	}
	return account.ResolveResourceARN(r.ResourceArn)
}

func getResourcePolicy(service *table.Service, ctx context.Context, caller table.Caller, request *resourcePolicyRequest) (*schema.EmptyResponse, error) {
	tableName, err := request.ResolveTable(caller.Account)
	if err != nil {
		return nil, err
	}
	if _, err := service.DescribeTable(ctx, caller, &schema.TableRequest{TableName: &tableName}); err != nil {
		return nil, err
	}
	return nil, table.Errorf(codePolicyNotFound, "Resource-based policy not found for the provided ResourceArn: %s", request.ResourceArn)
}

func (c *call) describeGlobalTable(context.Context, []byte) ([]byte, error) {
	var input struct{ GlobalTableName string }
	if err := c.unmarshalBody(&input); err != nil {
		return nil, err
	}
	return nil, table.Errorf(codeGlobalTableNotFound, "Global table not found: "+noGlobalTableFormat, input.GlobalTableName)
}

func (c *call) describeBulkOperation(context.Context, []byte) ([]byte, error) {
	var input struct{ BulkOperationArn string }
	if err := c.unmarshalBody(&input); err != nil {
		return nil, err
	}
	return nil, schema.NotFoundErrorf("Bulk operation: %.1024s not found", input.BulkOperationArn)
}

// defineEmptyList returns an operation whose answer has one member, an empty array.
func defineEmptyList(memberName string) operation {
	return operation{execute: func(c *call, _ context.Context, dst []byte) ([]byte, error) {
		return append(appendMemberName(append(dst, '{'), memberName), "[]}"...), c.unmarshalBody(&struct{}{})
	}}
}
