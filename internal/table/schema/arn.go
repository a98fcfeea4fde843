package schema

import (
	"strings"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/resource"
)

// Account is the region and account id that a caller's ARNs carry. Tables
// belong to the cluster, so descriptors store neither.
type Account struct {
	Region, ID string
}

// FormatTableARN returns the ARN of a table.
func (a Account) FormatTableARN(tableName string) string {
	return "arn:aws:dynamodb:" + a.Region + ":" + a.ID + ":table/" + tableName
}

// FormatStreamARN returns the ARN of one of a table's streams.
func (a Account) FormatStreamARN(tableName, label string) string {
	return a.FormatTableARN(tableName) + "/stream/" + label
}

// ResolveTableName validates a TableName member, a name or an ARN, and returns the name.
func (a Account) ResolveTableName(member *string) (string, error) {
	if member == nil {
		return "", item.ValidationErrorf("The parameter 'TableName' is required but was not present in the request")
	}
	if resource.IsARN(*member) {
		return a.parseTableARN("tableName", *member)
	}
	var violations resource.Violations
	violations.AddTableName(*member, "tableName")
	return *member, violations.Err()
}

// ResolveResourceARN validates a ResourceArn member and returns its table's name.
func (a Account) ResolveResourceARN(arn string) (string, error) {
	// Unlike the table calls, the tag calls check the account before the region.
	if table, violation := resource.ParseTableARN(arn, ""); violation == "" && table.AccountID != a.ID {
		return "", a.checkOwner(table)
	}
	return a.parseTableARN("resourceArn", arn)
}

func (a Account) parseTableARN(path, arn string) (string, error) {
	switch table, violation := resource.ParseTableARN(arn, a.Region); {
	case !resource.IsARN(arn) || strings.HasSuffix(violation, resource.ARNFormat):
		var violations resource.Violations
		violations.Add(arn, path, "Valid ARN "+resource.ARNFormat)
		return "", violations.Err()
	case violation != "":
		return "", item.ValidationErrorf("%s in '%.2048s'", violation, arn)
	default:
		return table.Name, a.checkOwner(table)
	}
}

func (a Account) checkOwner(table resource.Table) error {
	if table.AccountID != a.ID {
		return apierror.Errorf(apierror.CodeAccessDenied, "Access is denied: the ARN names account %s, not %s", table.AccountID, a.ID)
	}
	return nil
}

// ParseStreamARN returns the table name and label in a stream's ARN.
func ParseStreamARN(arn string) (tableName, label string, err error) {
	if parts := strings.Split(arn, "/"); resource.IsARN(arn) && len(parts) == 4 && parts[2] == "stream" && len(arn) <= maxStreamARNLength {
		if table, violation := resource.ParseTableARN(parts[0]+"/"+parts[1], ""); violation == "" {
			return table.Name, parts[3], nil
		}
	}
	return "", "", item.ValidationErrorf("Invalid StreamArn '%.2048s': expected arn:aws:dynamodb:<region>:<account>:table/<name>/stream/<label>", arn)
}
