package wire

import "strings"

// Operation is the value of the X-Amz-Target header.
type Operation string

const (
	tablePrefix  Operation = "DynamoDB_20120810."
	streamPrefix Operation = "DynamoDBStreams_20120810."
)

// The operations that the benchmarks call.
const (
	BatchGetItem       = tablePrefix + "BatchGetItem"
	BatchWriteItem     = tablePrefix + "BatchWriteItem"
	CreateTable        = tablePrefix + "CreateTable"
	DeleteItem         = tablePrefix + "DeleteItem"
	DeleteTable        = tablePrefix + "DeleteTable"
	DescribeBackups    = tablePrefix + "DescribeContinuousBackups"
	DescribeEndpoints  = tablePrefix + "DescribeEndpoints"
	DescribeLimits     = tablePrefix + "DescribeLimits"
	DescribeTable      = tablePrefix + "DescribeTable"
	DescribeTimeToLive = tablePrefix + "DescribeTimeToLive"
	ExecuteTransaction = tablePrefix + "ExecuteTransaction"
	GetItem            = tablePrefix + "GetItem"
	ListTables         = tablePrefix + "ListTables"
	ListTagsOfResource = tablePrefix + "ListTagsOfResource"
	PutItem            = tablePrefix + "PutItem"
	Query              = tablePrefix + "Query"
	Scan               = tablePrefix + "Scan"
	TagResource        = tablePrefix + "TagResource"
	TransactGetItems   = tablePrefix + "TransactGetItems"
	TransactWriteItems = tablePrefix + "TransactWriteItems"
	UntagResource      = tablePrefix + "UntagResource"
	UpdateItem         = tablePrefix + "UpdateItem"
	UpdateTable        = tablePrefix + "UpdateTable"
	UpdateTimeToLive   = tablePrefix + "UpdateTimeToLive"

	DescribeStream   = streamPrefix + "DescribeStream"
	GetRecords       = streamPrefix + "GetRecords"
	GetShardIterator = streamPrefix + "GetShardIterator"
	ListStreams      = streamPrefix + "ListStreams"
)

// String returns the name without the service prefix.
func (o Operation) String() string {
	_, name, _ := strings.Cut(string(o), ".")
	return name
}

// IsWrite reports whether the operation changes stored state.
func (o Operation) IsWrite() bool {
	switch o {
	case BatchWriteItem, CreateTable, DeleteItem, DeleteTable, ExecuteTransaction, PutItem, TagResource,
		TransactWriteItems, UntagResource, UpdateItem, UpdateTable, UpdateTimeToLive:
		return true
	}
	return false
}
