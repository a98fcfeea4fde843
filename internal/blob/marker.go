package blob

import (
	"context"
	"errors"
	"fmt"
)

// ErrWrongLocation means that a Location lacks a file that the shared one has. It does not match ErrNotFound.
var ErrWrongLocation = errors.New("this node's location is unmounted, emptied or not the one that the other API nodes use")

// IsS3 reports whether location is an S3 bucket, which has no mount point.
func IsS3(location Location) bool {
	_, isS3 := location.(*s3Location)
	return isS3
}

// CheckMarker returns ErrWrongLocation unless location has the file markerName.
func CheckMarker(ctx context.Context, location Location, markerName string) error {
	err := location.CheckExists(ctx, markerName)
	if errors.Is(err, ErrNotFound) {
		return fmt.Errorf("%w: %s", ErrWrongLocation, err.Error())
	}
	return err
}

// RequireMarker returns location with writes that succeed only if their file is then beside the file markerName.
// An S3 bucket cannot change while a node runs, so its writes need no check.
func RequireMarker(location Location, markerName string) Location {
	if IsS3(location) {
		return location
	}
	return markedLocation{location, markerName}
}

type markedLocation struct {
	Location
	markerName string
}

func (l markedLocation) Write(ctx context.Context, name string, content []byte) error {
	if err := l.Location.Write(ctx, name, content); err != nil {
		return err
	}
	if err := CheckMarker(ctx, l.Location, l.markerName); err != nil {
		return err
	}
	return CheckMarker(ctx, l.Location, name) // A mount since the write has hidden it.
}
