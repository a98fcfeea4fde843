// Package endpoint configures the AWS SDK for the examples and classifies its errors. Unlike
// the SDK's own defaults, it never contacts AWS: without settings it selects `lamina dev`.
package endpoint

import (
	"cmp"
	"os"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/credentials"
)

// AttemptTimeout exceeds the server's 5 s deadline. Without it, the SDK would wait for a frozen node for ever.
const AttemptTimeout time.Duration = 10 * time.Second

// LoadConfig reads the endpoint, region and access key from the environment.
func LoadConfig() aws.Config {
	return aws.Config{
		BaseEndpoint: aws.String(cmp.Or(os.Getenv("AWS_ENDPOINT_URL"), "http://127.0.0.1:8000")),
		HTTPClient:   awshttp.NewBuildableClient().WithTimeout(AttemptTimeout),
		Region:       cmp.Or(os.Getenv("AWS_REGION"), "us-east-1"),
		Credentials: credentials.NewStaticCredentialsProvider(
			cmp.Or(os.Getenv("AWS_ACCESS_KEY_ID"), "dev"), cmp.Or(os.Getenv("AWS_SECRET_ACCESS_KEY"), "dev"), ""),
	}
}
