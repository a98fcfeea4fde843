// Package schema holds the requests and responses of the schema and stream
// calls, and the pure logic between them and catalog descriptors: validation,
// applying a change, and describing the result. It does no I/O.
//
// The structs are named and shaped as in DynamoDB's JSON protocol, so
// encoding/json reads and writes them directly. A pointer or a nil slice marks a
// member whose absence differs from its zero value.
//
// A token's stored fingerprint hashes its request's JSON. So the fields of a
// request keep their order, and a new field is omitted when it is absent.
package schema

// AttributeDefinition declares the type of a key attribute.
type AttributeDefinition struct {
	AttributeName string
	AttributeType string
}

// KeySchemaElement gives an attribute the role HASH or RANGE.
type KeySchemaElement struct {
	AttributeName string
	KeyType       string
}

// Projection selects the attributes of an index.
type Projection struct {
	ProjectionType   string
	NonKeyAttributes []string `json:",omitempty"`
}

// ProvisionedThroughput is the capacity of a PROVISIONED table or index.
type ProvisionedThroughput struct {
	ReadCapacityUnits  *int64
	WriteCapacityUnits *int64
}

// OnDemandThroughput is the cap of a PAY_PER_REQUEST table or index; -1 removes it.
type OnDemandThroughput struct {
	MaxReadRequestUnits  *int64 `json:",omitempty"`
	MaxWriteRequestUnits *int64 `json:",omitempty"`
}

// WarmThroughput is the load that a table or index should be ready for.
type WarmThroughput struct {
	ReadUnitsPerSecond  *int64
	WriteUnitsPerSecond *int64
}

// CapacitySettings holds the members that tables and global indexes share.
type CapacitySettings struct {
	ProvisionedThroughput *ProvisionedThroughput
	OnDemandThroughput    *OnDemandThroughput
	WarmThroughput        *WarmThroughput
}

// SecondaryIndex defines an index. A local index has no CapacitySettings.
type SecondaryIndex struct {
	IndexName  string
	KeySchema  []KeySchemaElement
	Projection *Projection
	CapacitySettings
}

// StreamSpecification enables or disables a table's stream.
type StreamSpecification struct {
	StreamEnabled  *bool
	StreamViewType string
}

// SSESpecification asks for encryption with a KMS key.
type SSESpecification struct {
	Enabled        bool
	SSEType        string
	KMSMasterKeyID string `json:"KMSMasterKeyId,omitempty"`
}

// Tag is a key and value attached to a table.
type Tag struct {
	Key   string
	Value string
}

// TableSettings holds the members that CreateTable and UpdateTable share.
type TableSettings struct {
	BillingMode               string
	StreamSpecification       *StreamSpecification
	SSESpecification          *SSESpecification
	TableClass                string
	DeletionProtectionEnabled *bool
	CapacitySettings
}

// CreateTableRequest is the input of CreateTable.
type CreateTableRequest struct {
	TableName              *string
	AttributeDefinitions   []AttributeDefinition
	KeySchema              []KeySchemaElement
	LocalSecondaryIndexes  []SecondaryIndex
	GlobalSecondaryIndexes []SecondaryIndex
	Tags                   []Tag
	TableSettings
	// These members are decoded only to be refused.
	ResourcePolicy       string
	VectorIndexes        []struct{}
	GlobalTableSourceArn string `json:",omitempty"`
}

// UpdateTableRequest is the input of UpdateTable.
type UpdateTableRequest struct {
	TableName                   *string
	AttributeDefinitions        []AttributeDefinition
	GlobalSecondaryIndexUpdates []GlobalSecondaryIndexUpdate
	TableSettings
	// These members are decoded only to be refused.
	ReplicaUpdates            []struct{}
	VectorIndexUpdates        []struct{}
	GlobalTableWitnessUpdates []struct{} `json:",omitempty"`
	MultiRegionConsistency    string     `json:",omitempty"`
}

// GlobalSecondaryIndexUpdate holds one action. Update uses only IndexName and
// CapacitySettings, and Delete only IndexName.
type GlobalSecondaryIndexUpdate struct {
	Create, Update, Delete *SecondaryIndex
}

// TableRequest is the input of DescribeTable, DeleteTable, DescribeTimeToLive
// and DescribeContinuousBackups.
type TableRequest struct {
	TableName *string
}

// ListTablesRequest is the input of ListTables.
type ListTablesRequest struct {
	ExclusiveStartTableName *string
	Limit                   *int64
}

// TimeToLiveSpecification enables or disables item expiry.
type TimeToLiveSpecification struct {
	Enabled       *bool
	AttributeName *string
}

// UpdateTimeToLiveRequest is the input of UpdateTimeToLive.
type UpdateTimeToLiveRequest struct {
	TableName               *string
	TimeToLiveSpecification *TimeToLiveSpecification
}

// TagResourceRequest is the input of TagResource.
type TagResourceRequest struct {
	ResourceArn string
	Tags        []Tag
}

// UntagResourceRequest is the input of UntagResource.
type UntagResourceRequest struct {
	ResourceArn string
	TagKeys     []string
}

// ListTagsOfResourceRequest is the input of ListTagsOfResource.
type ListTagsOfResourceRequest struct {
	ResourceArn string
}

// ListStreamsRequest is the input of ListStreams.
type ListStreamsRequest struct {
	TableName               *string
	ExclusiveStartStreamArn string
	Limit                   *int64
}

// DescribeStreamRequest is the input of DescribeStream.
type DescribeStreamRequest struct {
	StreamArn             string
	ExclusiveStartShardID string `json:"ExclusiveStartShardId"`
	Limit                 *int64
	ShardFilter           *ShardFilter
}

// ShardFilter restricts DescribeStream to the children of one shard.
type ShardFilter struct {
	Type    string
	ShardID string `json:"ShardId"`
}

// GetShardIteratorRequest is the input of GetShardIterator.
type GetShardIteratorRequest struct {
	StreamArn         string
	ShardID           string `json:"ShardId"`
	ShardIteratorType string
	SequenceNumber    *string
	Timestamp         *EpochSeconds
}

// GetRecordsRequest is the input of GetRecords.
type GetRecordsRequest struct {
	ShardIterator string
	Limit         *int64
}
