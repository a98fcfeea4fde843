package schema

import "time"

// EpochSeconds is a time as the protocol writes it.
type EpochSeconds float64

// NewEpochSeconds converts t, with millisecond precision. The zero time gives 0.
func NewEpochSeconds(t time.Time) EpochSeconds {
	return EpochSeconds(max(0, t.UnixMilli())) / 1000
}

// TableDescription describes a table.
type TableDescription struct {
	TableName                 string
	TableArn                  string
	TableID                   string `json:"TableId"`
	TableStatus               string
	CreationDateTime          EpochSeconds          `json:",omitempty"`
	AttributeDefinitions      []AttributeDefinition `json:",omitempty"`
	KeySchema                 []KeySchemaElement    `json:",omitempty"`
	LocalSecondaryIndexes     []IndexDescription    `json:",omitempty"`
	GlobalSecondaryIndexes    []IndexDescription    `json:",omitempty"`
	ItemCount                 int64
	TableSizeBytes            int64
	BillingModeSummary        *BillingModeSummary  `json:",omitempty"`
	TableClassSummary         *TableClassSummary   `json:",omitempty"`
	StreamSpecification       *StreamSpecification `json:",omitempty"`
	LatestStreamArn           string               `json:",omitempty"`
	LatestStreamLabel         string               `json:",omitempty"`
	RestoreSummary            *RestoreSummary      `json:",omitempty"`
	DeletionProtectionEnabled bool
	CapacityDescription
}

// IndexDescription describes an index. A local index has no status or capacity.
type IndexDescription struct {
	IndexName      string
	IndexArn       string
	KeySchema      []KeySchemaElement
	Projection     Projection
	IndexStatus    string `json:",omitempty"`
	Backfilling    *bool  `json:",omitempty"`
	ItemCount      int64
	IndexSizeBytes int64
	CapacityDescription
}

// CapacityDescription describes the CapacitySettings of a table or global index.
type CapacityDescription struct {
	ProvisionedThroughput *ProvisionedThroughputDescription `json:",omitempty"`
	OnDemandThroughput    *OnDemandThroughput               `json:",omitempty"`
	WarmThroughput        *WarmThroughputDescription        `json:",omitempty"`
}

// ProvisionedThroughputDescription holds zeros under PAY_PER_REQUEST.
type ProvisionedThroughputDescription struct {
	ReadCapacityUnits      int64
	WriteCapacityUnits     int64
	NumberOfDecreasesToday int64
}

// WarmThroughputDescription describes a WarmThroughput.
type WarmThroughputDescription struct {
	ReadUnitsPerSecond  int64
	WriteUnitsPerSecond int64
	Status              string
}

// BillingModeSummary describes a table's billing mode.
type BillingModeSummary struct {
	BillingMode                       string
	LastUpdateToPayPerRequestDateTime EpochSeconds `json:",omitempty"`
}

// TableClassSummary describes a table's class.
type TableClassSummary struct {
	TableClass string
}

// TableChangeResponse is the output of CreateTable, UpdateTable and DeleteTable.
type TableChangeResponse struct {
	TableDescription *TableDescription
}

// DescribeTableResponse is the output of DescribeTable.
type DescribeTableResponse struct {
	Table *TableDescription
}

// ListTablesResponse is the output of ListTables.
type ListTablesResponse struct {
	TableNames             []string
	LastEvaluatedTableName string `json:",omitempty"`
}

// UpdateTimeToLiveResponse is the output of UpdateTimeToLive.
type UpdateTimeToLiveResponse struct {
	TimeToLiveSpecification *TimeToLiveSpecification
}

// DescribeTimeToLiveResponse is the output of DescribeTimeToLive.
type DescribeTimeToLiveResponse struct {
	TimeToLiveDescription struct {
		TimeToLiveStatus string
		AttributeName    string `json:",omitempty"`
	}
}

// EmptyResponse is the output of TagResource and UntagResource.
type EmptyResponse struct{}

// ListTagsOfResourceResponse is the output of ListTagsOfResource.
type ListTagsOfResourceResponse struct {
	Tags []Tag
}

// StreamSummary identifies a stream.
type StreamSummary struct {
	StreamArn   string
	StreamLabel string
	TableName   string
}

// ListStreamsResponse is the output of ListStreams.
type ListStreamsResponse struct {
	Streams                []StreamSummary
	LastEvaluatedStreamArn string `json:",omitempty"`
}

// StreamDescription describes a stream and one page of its shards.
type StreamDescription struct {
	StreamSummary
	StreamStatus            string
	StreamViewType          string
	CreationRequestDateTime EpochSeconds
	KeySchema               []KeySchemaElement
	Shards                  []ShardDescription
	LastEvaluatedShardID    string `json:"LastEvaluatedShardId,omitempty"`
	// PreviousStreamLabel is not part of DynamoDB's protocol.
	PreviousStreamLabel string `json:",omitempty"`
}

// ShardDescription describes a shard. Only a closed one has an EndingSequenceNumber.
type ShardDescription struct {
	ShardID             string `json:"ShardId"`
	ParentShardID       string `json:"ParentShardId,omitempty"`
	SequenceNumberRange struct {
		StartingSequenceNumber string
		EndingSequenceNumber   string `json:",omitempty"`
	}
}

// DescribeStreamResponse is the output of DescribeStream.
type DescribeStreamResponse struct {
	StreamDescription StreamDescription
}

// GetShardIteratorResponse is the output of GetShardIterator.
type GetShardIteratorResponse struct {
	ShardIterator string
}
