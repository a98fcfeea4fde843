package control

import (
	"context"
	"errors"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// TagResource adds or replaces tags of a table.
func (c *Controller) TagResource(ctx context.Context, caller Caller, request *schema.TagResourceRequest) (*schema.EmptyResponse, error) {
	return c.runTagChange(ctx, caller, "TagResource", request, request.ResourceArn, func(tags schema.TagSet) error {
		return tags.Add(request.Tags)
	})
}

// UntagResource removes tags from a table. It ignores keys that are not set.
func (c *Controller) UntagResource(ctx context.Context, caller Caller, request *schema.UntagResourceRequest) (*schema.EmptyResponse, error) {
	return c.runTagChange(ctx, caller, "UntagResource", request, request.ResourceArn, func(tags schema.TagSet) error {
		for _, key := range request.TagKeys {
			delete(tags, key)
		}
		return nil
	})
}

// ListTagsOfResource returns all tags of a table in one page.
func (c *Controller) ListTagsOfResource(ctx context.Context, caller Caller, request *schema.ListTagsOfResourceRequest) (*schema.ListTagsOfResourceResponse, error) {
	return readSchema(ctx, c, func(transaction *kv.Transaction) (*schema.ListTagsOfResourceResponse, error) {
		table, err := readTaggedTable(ctx, transaction, caller.Account, request.ResourceArn)
		if err != nil {
			return nil, err
		}
		tags, err := readTags(ctx, transaction, table)
		return &schema.ListTagsOfResourceResponse{Tags: tags.ListTags()}, err
	})
}

func (c *Controller) runTagChange(ctx context.Context, caller Caller, operation string, request interface{ Validate() error }, arn string, change func(schema.TagSet) error) (*schema.EmptyResponse, error) {
	if err := request.Validate(); err != nil {
		return nil, convertSchemaError(err)
	}
	return changeSchema(ctx, c, caller, operation, request, func(transaction *kv.Transaction) (*schema.EmptyResponse, error) {
		table, err := readTaggedTable(ctx, transaction, caller.Account, arn)
		if err != nil {
			return nil, err
		}
		return &schema.EmptyResponse{}, changeTags(ctx, transaction, table, change)
	})
}

func readTaggedTable(ctx context.Context, transaction *kv.Transaction, account schema.Account, arn string) (*catalog.Table, error) {
	tableName, err := account.ResolveResourceARN(arn)
	if err != nil {
		return nil, err
	}
	table, err := catalog.Read(ctx, transaction, tableName)
	if errors.Is(err, catalog.ErrTableNotFound) {
		err = schema.NotFoundErrorf("ResourceArn: %s not found", arn)
	}
	return table, err
}

func readTags(ctx context.Context, transaction *kv.Transaction, table *catalog.Table) (schema.TagSet, error) {
	tags, err := metadata.ReadValue[schema.TagSet](ctx, transaction, keys.TableTags(table.ID))
	if tags == nil {
		return schema.TagSet{}, err
	}
	return *tags, nil
}

// changeTags rewrites the descriptor, and so aborts writes in flight, only if
// the change affects them.
func changeTags(ctx context.Context, transaction *kv.Transaction, table *catalog.Table, change func(schema.TagSet) error) error {
	tags, err := readTags(ctx, transaction, table)
	oldSettings := catalog.ParseSettings(tags)
	if err == nil {
		err = change(tags)
	}
	if err == nil {
		err = metadata.WriteValue(transaction, keys.TableTags(table.ID), tags)
	}
	if err != nil || catalog.ParseSettings(tags) == oldSettings {
		return err
	}
	table.SettingsRevision++
	return catalog.Write(transaction, table)
}
