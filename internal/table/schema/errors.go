package schema

import (
	"fmt"
)

// Error is a refusal of a schema or stream call, as the client sees it. A
// ValidationException is an *item.ValidationError instead.
type Error struct {
	Code    string
	Message string
}

// The values of Error.Code.
const (
	CodeResourceNotFound = "ResourceNotFoundException"
	CodeResourceInUse    = "ResourceInUseException"
	CodeLimitExceeded    = "LimitExceededException"
	CodeAccessDenied     = "AccessDeniedException"
	CodeTableNotFound    = "TableNotFoundException"
)

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// Errorf returns an *Error with a formatted message.
func Errorf(code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NotFoundErrorf returns a ResourceNotFoundException that names the resource.
func NotFoundErrorf(format string, arguments ...any) error {
	return Errorf(CodeResourceNotFound, "Requested resource not found: "+format, arguments...)
}

func inUseErrorf(format string, arguments ...any) error {
	return Errorf(CodeResourceInUse, "Attempt to change a resource which is still in use: "+format, arguments...)
}
