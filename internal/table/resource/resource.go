// Package resource validates the names and ARNs by which calls refer to tables,
// and words violations of the protocol's constraints as DynamoDB does. Item calls
// and schema calls share it. It does no I/O.
package resource

import (
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// The constraints on a table or index name, each to follow "Member must ".
const (
	NameTooShort = "have length greater than or equal to 3"
	NameTooLong  = "have length less than or equal to 255"
	NamePattern  = "satisfy regular expression pattern: [a-zA-Z0-9_.-]+"
)

// ARNFormat describes a valid ARN.
const ARNFormat = "format is 'arn:<awsPartition>:<vendor>:<region>:<subscriber>:resourceType/resourceName', " +
	"where Resource name must " + NameTooLong + ", Resource name must " + NameTooShort + ", Resource name must " + NamePattern

// InvalidRegion is the violation of an ARN that names another region.
const InvalidRegion = "Invalid AWS region"

// CheckName returns the constraints that a table or index name violates, length first.
func CheckName(name string) []string { return checkMeasuredName(name, utf8.RuneCountInString(name)) }

// AddTableName records each constraint that a table name violates. Like
// DynamoDB's table calls, it measures the name in UTF-16 code units.
func (v *Violations) AddTableName(name, path string) {
	length := 0
	for _, r := range name {
		length += utf16.RuneLen(r)
	}
	for _, constraint := range checkMeasuredName(name, length) {
		v.Add(name, path, "Member must "+constraint)
	}
}

func checkMeasuredName(name string, length int) (constraints []string) {
	if length < 3 {
		constraints = append(constraints, NameTooShort)
	} else if length > 255 {
		constraints = append(constraints, NameTooLong)
	}
	if name == "" || strings.ContainsFunc(name, isIllegalInName) {
		constraints = append(constraints, NamePattern)
	}
	return constraints
}

func isIllegalInName(r rune) bool {
	isAlphanumeric := 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9'
	return !isAlphanumeric && r != '_' && r != '.' && r != '-'
}

// IsARN reports whether a TableName parameter is meant as an ARN.
func IsARN(reference string) bool { return strings.HasPrefix(reference, "arn:") }

// partitionPrefixes has the regions of the other partitions than "aws". Lamina's ARNs never
// name those, but a client such as the Kinesis adapter builds an ARN from its region.
var partitionPrefixes = map[string]string{
	"aws-cn": "cn-", "aws-us-gov": "us-gov-", "aws-eusc": "eusc-",
	"aws-iso": "us-iso-", "aws-iso-b": "us-isob-", "aws-iso-e": "eu-isoe-", "aws-iso-f": "us-isof-",
}

func getPartition(region string) string {
	for partition, prefix := range partitionPrefixes {
		if strings.HasPrefix(region, prefix) {
			return partition
		}
	}
	return "aws"
}

// Table is what a table ARN names.
type Table struct{ Name, AccountID string }

// ParseTableARN returns the table that arn names, or else the constraint that it
// violates. An empty region matches any. The caller checks the account.
func ParseTableARN(arn, region string) (table Table, violation string) {
	segments := strings.SplitN(arn, ":", 6)
	if len(segments) < 6 || segments[1] == "" || segments[2] == "" || segments[3] == "" || strings.Count(segments[5], "/") != 1 {
		return Table{}, "Valid ARN " + ARNFormat
	}
	resourceType, name, _ := strings.Cut(segments[5], "/")
	switch accountID, nameViolations := segments[4], CheckName(name); {
	case segments[1] != "aws" && segments[1] != getPartition(segments[3]):
		return Table{}, "Invalid AWS partition"
	case segments[2] != "dynamodb":
		return Table{}, "Invalid vendor code"
	case region != "" && segments[3] != region:
		return Table{}, InvalidRegion
	case len(accountID) != 12 || strings.Trim(accountID, "0123456789") != "":
		return Table{}, "Invalid subscriber ID"
	case resourceType != "table":
		return Table{}, "Invalid resource type"
	case nameViolations != nil:
		return Table{}, "Table name of ARN must " + nameViolations[0]
	default:
		return Table{name, accountID}, ""
	}
}
