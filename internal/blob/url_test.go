package blob

import (
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/blob/blobtest"
)

// Opening an S3 location sends no request.
func TestS3LocationOpensAgainFromItsURL(t *testing.T) {
	blobtest.SetEnvironment(t)
	for locationURL, expectedPrefix := range map[string]string{
		"s3://bucket/a/b?endpoint=http://127.0.0.1:9000&region=eu-west-1":         "a/b/",
		"s3://bucket/50%25%3F%23?region=eu-west-1&endpoint=http://127.0.0.1:9000": "50%?#/",
		"s3://bucket?region=eu-west-1&endpoint=http%3A%2F%2F127.0.0.1%3A9000":     "",
	} {
		original, err := Open(t.Context(), locationURL)
		if err != nil {
			t.Fatal(err)
		}
		reopened, err := Open(t.Context(), original.String())
		if err != nil {
			t.Fatal(err)
		}
		location := reopened.(*s3Location)
		options := location.client.Options()
		if options.BaseEndpoint == nil || *options.BaseEndpoint != "http://127.0.0.1:9000" || options.Region != "eu-west-1" || location.prefix != expectedPrefix {
			t.Errorf("%s is printed as %s, which names another location", locationURL, original)
		}
	}
}

func TestS3BucketOverlapsALocationWithOtherParameters(t *testing.T) {
	blobtest.SetEnvironment(t)
	buckets, err := OpenBuckets(t.Context(), []string{"files=s3://bucket/a?endpoint=http://127.0.0.1:9000"})
	if err != nil {
		t.Fatal(err)
	}
	backup, err := Open(t.Context(), "s3://bucket/a/b?endpoint=http://localhost:9000")
	if err != nil {
		t.Fatal(err)
	}
	if buckets.CheckDisjoint(backup) == nil {
		t.Errorf("%s is accepted inside the bucket", backup)
	}
}

func TestS3EndpointWithCredentialsIsRefused(t *testing.T) {
	blobtest.SetEnvironment(t)
	if _, err := Open(t.Context(), "s3://bucket?endpoint=http://key:secret@127.0.0.1:9000"); err == nil || strings.Contains(err.Error(), "secret") {
		t.Errorf("got %v, expected an error without the secret", err)
	}
}
