# The container image; see deploy/build-image. It is built with cgo, which keeps the
# storage cache off the Go heap, so a base image needs glibc 2.34 or later. It also
# needs root certificates, for backups to S3. KO_DEFAULTBASEIMAGE selects another.
defaultBaseImage: chainguard/glibc-dynamic
defaultPlatforms: [linux/amd64, linux/arm64]
builds:
  - id: lamina
    main: ./cmd/lamina
    env:
      - CGO_ENABLED=1
    ldflags: ["-w", "-X main.releaseVersion={{.Env.RELEASE_VERSION}}"]
