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
	// StatusUnavailable is the default: the call may succeed later or on another node. It may have had an effect.
	StatusUnavailable Status = 0
	// StatusRefused means that the request itself is wrong, so a retry is useless.
	StatusRefused Status = 1
	// StatusRejected means that the call had no effect, and may succeed later or on another node.
	StatusRejected Status = 2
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

// rejection gives StatusRejected to the error that it wraps.
type rejection struct{ error }

func (r rejection) Unwrap() error { return r.error }

// Reject marks err as the error of a handler that has changed nothing. A refusal keeps its status.
func Reject(err error) error {
	if GetStatus(err) == StatusRefused {
		return err
	}
	return rejection{err}
}

// GetStatus returns the status of the rejection or RemoteError in err, or StatusUnavailable if it has none.
func GetStatus(err error) Status {
	if _, isRejection := errors.AsType[rejection](err); isRejection {
		return StatusRejected
	}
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
