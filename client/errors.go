package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"gitfleet/api"
)

// Error codes that callers commonly handle.
const (
	CodeInvalid    = "invalid"
	CodeNotFound   = "not_found"
	CodeNameExists = "name_exists"
	CodeConflict   = "conflict"
	// CodeMergeConflict means that commits cannot be combined with a branch.
	CodeMergeConflict = "merge_conflict"
	// CodeOutcomeUnknown means that a mutation may or may not have been applied.
	CodeOutcomeUnknown = "outcome_unknown"
)

// maxErrorBytes has room for the escaped paths of a merge conflict.
const maxErrorBytes = 8 << 20

// Error is a failure that the server reported, or an unknown outcome.
type Error struct {
	Code, Message string
	// Retryable is set if nothing was applied and the call may succeed later.
	Retryable bool
	// CurrentTip, Paths and PathsBase64 are those of api.Error.
	CurrentTip  string
	Paths       []string
	PathsBase64 [][]byte
	// StatusCode is 0 if no HTTP status carried the error.
	StatusCode int
	RequestID  string
	retryAfter time.Duration
	cause      error
}

func (e *Error) Error() string {
	if e.RequestID == "" {
		return e.Message
	}
	return e.Message + " (request " + e.RequestID + ")"
}

func (e *Error) Unwrap() error { return e.cause }

// GetCode returns the code of the *Error in err, or the empty string.
func GetCode(err error) string {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.Code
	}
	return ""
}

func newError(body api.Error) *Error {
	return &Error{Code: body.Code, Message: body.Message, Retryable: body.Retryable, CurrentTip: body.CurrentTip, Paths: body.Paths, PathsBase64: body.PathsBase64}
}

// checkResponse returns nil if response is a node's success, with one of r.mediaTypes or, if that
// is empty, without a body. The *Error for a response of another server has no code.
func checkResponse(response *http.Response, r *request) error {
	if response.StatusCode >= http.StatusBadRequest {
		return readError(response)
	}
	contentType := response.Header.Get("Content-Type")
	mediaType, _, _ := strings.Cut(contentType, ";")
	isExpected := response.StatusCode == http.StatusAccepted || response.StatusCode == http.StatusNoContent
	if len(r.mediaTypes) > 0 {
		isExpected = (response.StatusCode == http.StatusOK && !r.isCreation || response.StatusCode == http.StatusCreated) && slices.Contains(r.mediaTypes, mediaType)
	}
	if r.byteRange != "" {
		isExpected = response.StatusCode == http.StatusPartialContent
	}
	requestID := response.Header.Get(api.RequestIDHeader)
	if isExpected && requestID != "" {
		return nil
	}
	detail := fmt.Sprintf("with Content-Type %.80q and %s %.80q, which is not a gitfleet response to this request", contentType, api.RequestIDHeader, requestID)
	if response.StatusCode >= http.StatusMultipleChoices {
		detail = fmt.Sprintf("with Location %.200q; redirects are not followed, so configure the final URL", response.Header.Get("Location"))
	}
	return &Error{StatusCode: response.StatusCode, Message: response.Request.URL.Host + " answered " + response.Status + " " + detail}
}

// readError returns an *Error, unless a node's error body is incomplete. That is a lost response.
func readError(response *http.Response) error {
	var body api.ErrorResponse
	var received strings.Builder
	err := json.NewDecoder(io.TeeReader(io.LimitReader(response.Body, maxErrorBytes), &received)).Decode(&body)
	_, isSyntaxError := errors.AsType[*json.SyntaxError](err)
	isFromNode := response.Header.Get(api.RequestIDHeader) != "" && strings.HasPrefix(response.Header.Get("Content-Type"), jsonType)
	if err != nil && !isSyntaxError && isFromNode {
		return fmt.Errorf("read the body of the response %s from %s: %w", response.Status, response.Request.URL.Host, err)
	}
	if err != nil || body.Error.Code == "" {
		body.Error = api.Error{Message: response.Request.URL.Host + " answered " + response.Status + " without a gitfleet error body"}
		if text := strings.TrimSpace(received.String()); text != "" {
			body.Error.Message += fmt.Sprintf(": %.100q", text)
		}
	}
	failure := newError(body.Error)
	failure.StatusCode, failure.RequestID = response.StatusCode, response.Header.Get(api.RequestIDHeader)
	if seconds, err := strconv.Atoi(response.Header.Get("Retry-After")); err == nil {
		failure.retryAfter = time.Duration(seconds) * time.Second
	}
	return failure
}
