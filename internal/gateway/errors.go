package gateway

import (
	"errors"
	"net/http"
	"strings"
	"unicode/utf8"

	"gitfleet/api"
	"gitfleet/internal/support/status"
)

// The public codes that only the gateway produces.
const (
	methodNotAllowed status.Code = "method_not_allowed"
	mergeConflict    status.Code = "merge_conflict"
)

const retryAfterSeconds = "1"

// statusCodes is the one mapping from error codes to HTTP, for REST and Git alike.
var statusCodes = map[status.Code]int{
	status.Invalid:         http.StatusBadRequest,
	status.Unauthenticated: http.StatusUnauthorized,
	status.Forbidden:       http.StatusForbidden,
	status.NotFound:        http.StatusNotFound,
	methodNotAllowed:       http.StatusMethodNotAllowed,
	status.NameExists:      http.StatusConflict,
	status.Conflict:        http.StatusConflict,
	mergeConflict:          http.StatusConflict,
	status.LimitExceeded:   http.StatusRequestEntityTooLarge,
	status.Overloaded:      http.StatusTooManyRequests,
	status.Internal:        http.StatusInternalServerError,
	status.Unavailable:     http.StatusServiceUnavailable,
	status.OutcomeUnknown:  http.StatusGatewayTimeout,
}

// getPublicCode replaces a code that should have been handled inside the cluster.
func getPublicCode(code status.Code) status.Code {
	if _, isPublic := statusCodes[code]; isPublic {
		return code
	}
	return status.Internal
}

// isRetryable reports whether code guarantees that the request was not applied and is transient.
func isRetryable(code status.Code) bool {
	return code == status.Overloaded || code == status.Unavailable
}

// getPanicCode returns the code of a request whose handler panicked.
func getPanicCode(isWrite bool) status.Code {
	if isWrite {
		return status.OutcomeUnknown
	}
	return status.Internal
}

func writeErrorHeader(writer http.ResponseWriter, code status.Code) (statusCode int) {
	if isRetryable(code) {
		writer.Header().Set("Retry-After", retryAfterSeconds)
	}
	statusCode = statusCodes[getPublicCode(code)]
	writer.WriteHeader(statusCode)
	return statusCode
}

func newErrorResponse(err error) api.ErrorResponse {
	code := getPublicCode(status.GetCode(err))
	body := api.Error{Code: string(code), Message: err.Error(), Retryable: isRetryable(code)}
	if details, found := errors.AsType[*refError](err); found {
		body.CurrentTip, body.Paths = details.currentTip, details.paths
		if !utf8.ValidString(strings.Join(details.paths, "/")) {
			for _, path := range details.paths {
				body.PathsBase64 = append(body.PathsBase64, []byte(path))
			}
		}
	}
	return api.ErrorResponse{Error: body}
}

// markInvalid gives a non-nil validation error the code status.Invalid.
func markInvalid(err error) error {
	if err == nil {
		return nil
	}
	return status.Errorf(status.Invalid, "%v", err)
}

// newInterruptedError reports a read from a repository's owner that failed before the response began.
func newInterruptedError(err error) error {
	return status.Errorf(status.Unavailable, "the repository's owner stopped responding; nothing was applied: %v", err)
}
