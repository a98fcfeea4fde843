package resource

import (
	"slices"
	"strings"
	"testing"
)

func TestCheckName(t *testing.T) {
	for name, expected := range map[string][]string{
		"a_B.9-":                 nil,
		strings.Repeat("x", 255): nil,
		strings.Repeat("x", 256): {NameTooLong},
		"ab":                     {NameTooShort},
		"a!":                     {NameTooShort, NamePattern},
		strings.Repeat("é", 200): {NamePattern},
	} {
		if actual := CheckName(name); !slices.Equal(actual, expected) {
			t.Errorf("CheckName(%q) = %q, expected %q", name, actual, expected)
		}
	}
}

func TestParseTableARN(t *testing.T) {
	const valid = "arn:aws:dynamodb:eu-west-1:123456789012:table/payments"
	if actual, violation := ParseTableARN(valid, "eu-west-1"); violation != "" || actual != (Table{"payments", "123456789012"}) {
		t.Errorf("valid ARN gave %+v, %q", actual, violation)
	}
	for _, testCase := range []struct{ old, replacement, expected string }{
		{":aws:", ":other:", "Invalid AWS partition"},
		{":aws:", ":aws-cn:", "Invalid AWS partition"},
		{"dynamodb", "sqs", "Invalid vendor code"},
		{"eu-west-1", "eu-west-2", "Invalid AWS region"},
		{"56", "5x", "Invalid subscriber ID"},
		{"table/", "queue/", "Invalid resource type"},
		{"payments", "p", "Table name of ARN"},
		{"payments", "payments/index/status", "Valid ARN format"},
		{":eu-west-1:", ":", "Valid ARN format"},
	} {
		arn := strings.Replace(valid, testCase.old, testCase.replacement, 1)
		if _, violation := ParseTableARN(arn, "eu-west-1"); !strings.HasPrefix(violation, testCase.expected) {
			t.Errorf("%s: violation %q, expected %q", arn, violation, testCase.expected)
		}
	}
}

func TestTableARNMayNameThePartitionOfItsRegion(t *testing.T) {
	for region, partition := range map[string]string{"us-gov-west-1": "aws-us-gov", "cn-north-1": "aws-cn", "cn-northwest-1": "aws"} {
		arn := "arn:" + partition + ":dynamodb:" + region + ":123456789012:table/payments"
		if table, violation := ParseTableARN(arn, region); violation != "" || table.Name != "payments" {
			t.Errorf("%s gave %+v and the violation %q, expected the table payments", arn, table, violation)
		}
	}
}
