package main

import (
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

func (c *consumer) hasCheckpoints(ctx context.Context) (bool, error) {
	output, err := c.tables.Query(ctx, &dynamodb.QueryInput{
		TableName: aws.String(checkpointTable), Limit: aws.Int32(1),
		KeyConditionExpression:    aws.String("stream_label = :label"),
		ExpressionAttributeValues: attributeMap{":label": encodeString(c.streamLabel)},
	})
	return err == nil && output.Count > 0, err
}

func (c *consumer) loadCheckpoint(ctx context.Context, shardID string) (position string, err error) {
	output, err := c.tables.GetItem(ctx, &dynamodb.GetItemInput{TableName: aws.String(checkpointTable), Key: c.buildCheckpointKey(shardID)})
	if err != nil || output.Item == nil {
		return shardStart, err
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
