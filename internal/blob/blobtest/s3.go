// Package blobtest runs a real S3-compatible server, SeaweedFS, for tests.
package blobtest

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/beacon-ledger/lamina/internal/wait"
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
	directory := t.TempDir()
	configPath := filepath.Join(directory, "s3.json")
	if err := os.WriteFile(configPath, []byte(identities), 0o600); err != nil {
		t.Fatal(err)
	}
	arguments := []string{"-logtostderr", "server", "-dir", directory, "-ip", "127.0.0.1", "-ip.bind", "127.0.0.1", "-master.telemetry=false", "-master.peers", "none",
		"-master.volumeSizeLimitMB", "256", "-volume.max", "32", "-volume.minFreeSpace", "1GiB", "-s3", "-s3.config", configPath, "-s3.port.iceberg", "0"}
	var endpoint string
	for _, server := range []string{"master", "volume", "filer", "s3"} {
		port := findFreePort(t)
		arguments, endpoint = append(arguments, "-"+server+".port", port, "-"+server+".port.grpc", findFreePort(t)), "http://127.0.0.1:"+port
	}
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Dir = directory
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // the error is the kill signal

	client := s3.New(s3.Options{BaseEndpoint: &endpoint, UsePathStyle: true, Region: "us-east-1", Credentials: credentials.NewStaticCredentialsProvider(accessKey, accessKey, "")})
	for deadline := time.Now().Add(startupTimeout); ; {
		_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(bucket)})
		if err == nil {
			return fmt.Sprintf("s3://%s/prefix?endpoint=%s", bucket, endpoint)
		}
		if time.Now().After(deadline) || !wait.Sleep(t.Context(), 200*time.Millisecond) {
			t.Fatalf("creating a bucket at %s: %v", endpoint, err)
		}
	}
}

func findFreePort(t *testing.T) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
}
