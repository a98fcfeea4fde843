package main

import (
	"cmp"
	"context"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/feature/dynamodb/attributevalue"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
)

const checkpointTable = "fraud_checkpoints"

// A shard's position is its last processed sequence number, or one of these.
const (
	shardStart = "SHARD_START"
	shardEnd   = "SHARD_END"
)

type attributeMap = map[string]types.AttributeValue

func encodeString(value string) types.AttributeValue {
	return &types.AttributeValueMemberS{Value: value}
}

func (c *consumer) buildCheckpointKey(shardID string) attributeMap {
	return attributeMap{"stream_label": encodeString(c.streamLabel), "shard_id": encodeString(shardID)}
}

// findNewestCheckpointLabel returns "" if there is no checkpoint.
func (c *consumer) findNewestCheckpointLabel(ctx context.Context) (label string, err error) {
	for pages := dynamodb.NewScanPaginator(c.tables, &dynamodb.ScanInput{TableName: aws.String(checkpointTable)}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return "", err
		}
		for _, item := range page.Items {
			label = max(label, item["stream_label"].(*types.AttributeValueMemberS).Value)
		}
	}
	return label, nil
}

func (c *consumer) loadCheckpoint(ctx context.Context, shardID string) (position string, err error) {
	output, err := c.tables.GetItem(ctx, &dynamodb.GetItemInput{TableName: aws.String(checkpointTable), Key: c.buildCheckpointKey(shardID)})
	if err != nil || output.Item == nil {
		return cmp.Or(c.startPositions[shardID], shardStart), err
	}
	err = attributevalue.Unmarshal(output.Item["shard_position"], &position)
	return position, err
}

// advanceCheckpoint commits writes together with the new position, so a crash can
// neither skip nor repeat them. It fails if the stored position is not previous.
func (c *consumer) advanceCheckpoint(ctx context.Context, shardID, previous, next string, writes ...types.TransactWriteItem) error {
	checkpoint := types.TransactWriteItem{Update: &types.Update{
		TableName: aws.String(checkpointTable), Key: c.buildCheckpointKey(shardID),
		UpdateExpression:          aws.String("SET shard_position = :next"),
		ConditionExpression:       aws.String("attribute_not_exists(shard_position) OR shard_position = :previous"),
		ExpressionAttributeValues: attributeMap{":previous": encodeString(previous), ":next": encodeString(next)},
	}}
	_, err := c.tables.TransactWriteItems(ctx, &dynamodb.TransactWriteItemsInput{TransactItems: append(writes, checkpoint)})
	return err
}
