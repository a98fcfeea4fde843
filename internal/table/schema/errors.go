package schema

import (
	"github.com/beacon-ledger/lamina/internal/table/apierror"
)

// NotFoundErrorf returns a ResourceNotFoundException that names the resource.
func NotFoundErrorf(format string, arguments ...any) error {
	return apierror.Errorf(apierror.CodeResourceNotFound, "Requested resource not found: "+format, arguments...)
}

func inUseErrorf(format string, arguments ...any) error {
	return apierror.Errorf(apierror.CodeResourceInUse, "Attempt to change a resource which is still in use: "+format, arguments...)
}
