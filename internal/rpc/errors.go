package rpc

import (
	"errors"
	"fmt"
)

// ErrQueueFull means that the frame was not sent because the peer reads too slowly.
var ErrQueueFull = errors.New("rpc: send queue full")

// ErrClosed means that the local Client or Server was closed.
var ErrClosed = errors.New("rpc: closed")

// Status classifies the error of a handler. It is the first byte of an error frame.
type Status uint8

const (
	// StatusUnavailable is the default: the call may succeed later or on another node.
	StatusUnavailable Status = 0
	// StatusRefused means that the request itself is wrong, so a retry is useless.
	StatusRefused Status = 1
)

// RemoteError is an error that a handler returned.
type RemoteError struct {
	Status  Status
	Message string
}

func (e RemoteError) Error() string { return e.Message }

// Refusef returns a handler's error with StatusRefused.
func Refusef(format string, arguments ...any) error {
	return RemoteError{Status: StatusRefused, Message: fmt.Sprintf(format, arguments...)}
}

// GetStatus returns the status of the RemoteError in err, or StatusUnavailable if it has none.
func GetStatus(err error) Status {
	remote, _ := errors.AsType[RemoteError](err)
	return remote.Status
}

func encodeError(err error) []byte { return append([]byte{byte(GetStatus(err))}, err.Error()...) }

func decodeError(payload []byte) error {
	if len(payload) == 0 {
		return errors.New("rpc: error frame with no status")
	}
	return RemoteError{Status: Status(payload[0]), Message: string(payload[1:])}
}
