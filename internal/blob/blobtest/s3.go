// Package blobtest runs a real S3-compatible server, SeaweedFS, for tests.
package blobtest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

const (
	accessKey      = "test"
	bucket         = "lamina"
	startupTimeout = time.Minute
	identities     = `{"identities":[{"name":"test","credentials":[{"accessKey":"test","secretKey":"test"}],"actions":["Admin"]}]}`
)

// SetEnvironment gives S3 clients static credentials, and no other source of settings.
func SetEnvironment(t *testing.T) {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": accessKey, "AWS_SESSION_TOKEN": "", "AWS_PROFILE": "", "AWS_REGION": "us-east-1",
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
}

// StartS3 starts a server on loopback and returns the URL of an empty location in it.
// It puts the credentials in the environment. It skips the test unless `weed` is on the PATH.
func StartS3(t *testing.T) (locationURL string) {
	t.Helper()
	executable, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("SeaweedFS's `weed` is not on the PATH")
	}
	SetEnvironment(t)
	endpoint, err := startServer(t, executable, laminatest.ReservePorts(t))
	laminatest.RequireNoError(t, err)
	return fmt.Sprintf("s3://%s/prefix?endpoint=%s", bucket, endpoint)
}

// startServer runs executable on eight ports from firstPort, and returns when the bucket exists
// or the process has exited. The error includes the process's output.
func startServer(t *testing.T, executable string, firstPort int) (endpoint string, err error) {
	directory := t.TempDir()
	configPath := filepath.Join(directory, "s3.json")
	laminatest.RequireNoError(t, os.WriteFile(configPath, []byte(identities), 0o600))
	arguments := []string{"-logtostderr", "server", "-dir", directory, "-ip", "127.0.0.1", "-ip.bind", "127.0.0.1", "-master.telemetry=false", "-master.peers", "none",
		"-master.volumeSizeLimitMB", "256", "-volume.max", "32", "-volume.minFreeSpace", "1GiB", "-s3", "-s3.config", configPath, "-s3.port.iceberg", "0"}
	for index, server := range []string{"s3", "master", "volume", "filer"} {
		port, grpcPort := strconv.Itoa(firstPort+2*index), strconv.Itoa(firstPort+2*index+1)
		arguments = append(arguments, "-"+server+".port", port, "-"+server+".port.grpc", grpcPort)
		// A killed server leaves its sockets at these fixed paths, where another user could not replace them.
		t.Cleanup(func() {
			for _, suffix := range []string{port, "grpc-" + grpcPort} {
				_ = os.Remove("/tmp/seaweedfs-" + server + "-" + suffix + ".sock") // not every server has both
			}
		})
	}
	logFile, err := os.Create(filepath.Join(t.TempDir(), "weed.log"))
	laminatest.RequireNoError(t, err)
	defer logFile.Close()
	command := laminatest.NewCommand(t, executable, arguments...)
	command.Dir, command.Stdout, command.Stderr = directory, logFile, logFile
	laminatest.RequireNoError(t, command.Start())
	running, reportExit := context.WithCancelCause(context.Background())
	go func() {
		_ = command.Wait() // the result is in ProcessState
		reportExit(fmt.Errorf("weed ended with %v", command.ProcessState))
	}()
	t.Cleanup(func() { <-running.Done() })

	endpoint = fmt.Sprintf("http://127.0.0.1:%d", firstPort)
	if err := createBucket(running, endpoint); err != nil {
		return "", fmt.Errorf("%w\noutput of weed:\n%s", err, laminatest.ReadFile(t, logFile.Name()))
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("output of weed:\n%s", laminatest.ReadFile(t, logFile.Name()))
		}
	})
	return endpoint, nil
}

// createBucket retries until ctx ends or startupTimeout has passed.
func createBucket(ctx context.Context, endpoint string) error {
	ctx, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	client := s3.New(s3.Options{
		BaseEndpoint: &endpoint, UsePathStyle: true, Region: "us-east-1", Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(accessKey, accessKey, ""),
	})
	for {
		_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(bucket)})
		if err == nil {
			return nil
		}
		if !wait.Sleep(ctx, 200*time.Millisecond) {
			return fmt.Errorf("creating a bucket at %s: %w; the last attempt returned: %w", endpoint, context.Cause(ctx), err)
		}
	}
}
