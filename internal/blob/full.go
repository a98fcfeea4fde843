package blob

import (
	"errors"
	"net/http"
	"strings"
	"syscall"

	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// IsFull reports whether err means that a location has no space or quota left.
func IsFull(err error) bool {
	response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err)
	refusal, isRefusal := errors.AsType[smithy.APIError](err)
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) ||
		(hasResponse && response.HTTPStatusCode() == http.StatusInsufficientStorage) || (isRefusal && strings.HasSuffix(refusal.ErrorCode(), "QuotaExceeded"))
}
