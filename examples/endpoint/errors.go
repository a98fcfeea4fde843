package endpoint

import (
	"errors"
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
	response, hasResponse := errors.AsType[*awshttp.ResponseError](err)
	return !hasResponse || response.HTTPStatusCode() != http.StatusBadRequest
}
