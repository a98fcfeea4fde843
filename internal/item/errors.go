package item

import (
	"fmt"
)

// InvalidParameterPrefix starts many of DynamoDB's validation messages.
const InvalidParameterPrefix = "One or more parameter values were invalid: "

// ValidationError is a request that the protocol refuses with a
// ValidationException. Message is sent to the client unchanged.
type ValidationError struct{ Message string }

func (e *ValidationError) Error() string { return e.Message }

// ValidationErrorf returns a *ValidationError with a formatted message.
func ValidationErrorf(format string, arguments ...any) error {
	return &ValidationError{fmt.Sprintf(format, arguments...)}
}

// InvalidParameterErrorf is ValidationErrorf with InvalidParameterPrefix.
func InvalidParameterErrorf(format string, arguments ...any) error {
	return ValidationErrorf(InvalidParameterPrefix+format, arguments...)
}

// SerializationError is malformed JSON or a wrong JSON type, which the protocol
// refuses with a SerializationException. Message is sent to the client unchanged.
type SerializationError struct{ Message string }

func (e *SerializationError) Error() string { return e.Message }

// SerializationErrorf returns a *SerializationError with a formatted message.
func SerializationErrorf(format string, arguments ...any) error {
	return &SerializationError{fmt.Sprintf(format, arguments...)}
}
