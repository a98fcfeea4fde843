package blob

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

type s3Location struct {
	client *s3.Client
	bucket string
	// prefix is empty or ends with a slash.
	prefix string
}

// openS3 finds credentials as AWS's tools do. It asks the instance metadata
// service only if AWS_EC2_METADATA_DISABLED is false.
func openS3(ctx context.Context, parsed *url.URL) (Location, error) {
	if parsed.Host == "" {
		return nil, fmt.Errorf("%q names no bucket; expected s3://BUCKET/PREFIX", parsed)
	}
	query := parsed.Query()
	for parameter := range query {
		if parameter != "region" && parameter != "endpoint" {
			return nil, fmt.Errorf("the s3 URL has the unknown parameter %q; expected region or endpoint", parameter)
		}
	}
	endpoint := query.Get("endpoint")
	if endpoint != "" && !strings.HasPrefix(endpoint, "http://") && !strings.HasPrefix(endpoint, "https://") {
		return nil, fmt.Errorf("the s3 URL's endpoint %q must start with http:// or https://", endpoint)
	}
	metadataState := imds.ClientDisabled
	if strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "false") {
		metadataState = imds.ClientEnabled
	}
	settings, err := config.LoadDefaultConfig(ctx, config.WithRegion(query.Get("region")),
		config.WithDefaultRegion("us-east-1"), config.WithEC2IMDSClientEnableState(metadataState))
	if err != nil {
		return nil, err
	}
	location := &s3Location{bucket: parsed.Host, prefix: strings.Trim(parsed.Path, "/")}
	if location.prefix != "" {
		location.prefix += "/"
	}
	location.client = s3.NewFromConfig(settings, func(options *s3.Options) {
		if endpoint != "" {
			options.BaseEndpoint, options.UsePathStyle = &endpoint, true
		}
		// Many compatible stores lack the SDK's optional checksums.
		options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		options.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	})
	return location, nil
}

func (l *s3Location) String() string { return "s3://" + l.bucket + "/" + l.prefix }

func (l *s3Location) Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if err := CheckName(name); err != nil {
		return nil, err
	}
	input := &s3.GetObjectInput{Bucket: &l.bucket, Key: new(l.prefix + name)}
	if length > 0 {
		input.Range = new(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	} else if offset > 0 {
		input.Range = new(fmt.Sprintf("bytes=%d-", offset))
	}
	output, err := l.client.GetObject(ctx, input)
	if _, isMissing := errors.AsType[*types.NoSuchKey](err); isMissing {
		err = ErrNotFound
	}
	if response, ok := errors.AsType[*smithyhttp.ResponseError](err); ok && response.HTTPStatusCode() == http.StatusRequestedRangeNotSatisfiable {
		return http.NoBody, nil
	}
	if err != nil {
		return nil, describeError(l, name, err)
	}
	return output.Body, nil
}

func (l *s3Location) Write(ctx context.Context, name string, content []byte) error {
	if err := CheckName(name); err != nil {
		return err
	}
	_, err := l.client.PutObject(ctx, &s3.PutObjectInput{Bucket: &l.bucket, Key: new(l.prefix + name), Body: bytes.NewReader(content)})
	return describeError(l, name, err)
}

func (l *s3Location) List(ctx context.Context, prefix string) ([]File, error) {
	if err := CheckPrefix(prefix); err != nil {
		return nil, err
	}
	var files []File
	for pages := s3.NewListObjectsV2Paginator(l.client, &s3.ListObjectsV2Input{Bucket: &l.bucket, Prefix: new(l.prefix + prefix)}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, describeError(l, prefix+"*", err)
		}
		for _, object := range page.Contents {
			// Consoles store an empty object with a final slash for each directory.
			if key := aws.ToString(object.Key); !strings.HasSuffix(key, "/") {
				files = append(files, File{strings.TrimPrefix(key, l.prefix), aws.ToInt64(object.Size)})
			}
		}
	}
	sortFiles(files) // not every compatible store sorts by bytes
	return files, nil
}

func (l *s3Location) Delete(ctx context.Context, name string) error {
	if err := CheckName(name); err != nil {
		return err
	}
	_, err := l.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &l.bucket, Key: new(l.prefix + name)})
	return describeError(l, name, err)
}
