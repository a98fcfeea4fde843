package endpoint

import (
	"errors"
	"io"
	"net"
	"net/http"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/smithy-go"
)

// IsTransient reports whether a call that failed with err may succeed unchanged. That
// excludes results, such as a failed condition, and errors that need an operator.
func IsTransient(err error) bool {
	if apiError, ok := errors.AsType[smithy.APIError](err); ok && apiError.ErrorCode() == "ThrottlingException" {
		return true
	}
	if _, isNetworkError := errors.AsType[net.Error](err); isNetworkError || errors.Is(err, io.ErrUnexpectedEOF) {
		return true // A status without its body does not say which error it was.
	}
	response, hasResponse := errors.AsType[*awshttp.ResponseError](err)
	return !hasResponse || response.HTTPStatusCode() != http.StatusBadRequest
}
