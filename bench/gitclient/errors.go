package gitclient

import (
	"errors"
	"fmt"
	"net/http"
)

var (
	// ErrProtocol is wrapped by errors that report a complete but malformed response.
	ErrProtocol = errors.New("protocol violation")
	// ErrOutcomeUnknown is wrapped by the error of a write that may have been applied.
	// After any other error, the write must never take effect.
	ErrOutcomeUnknown = errors.New("outcome unknown")
	// ErrRemote is wrapped by errors that the server sent as an ERR line or on side-band 3.
	ErrRemote = errors.New("remote error")
)

func newProtocolError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrProtocol, fmt.Errorf(format, arguments...))
}

// HTTPError is a response with an unexpected status.
type HTTPError struct {
	Status int
	Body   string
}

func (e *HTTPError) Error() string { return fmt.Sprintf("HTTP %d: %.300s", e.Status, e.Body) }

// GetStatus returns the status of the HTTPError that err wraps, or 0.
func GetStatus(err error) int {
	if httpError, ok := errors.AsType[*HTTPError](err); ok {
		return httpError.Status
	}
	return 0
}

// IsRefusal reports whether err is a retryable refusal, which promises that nothing was applied.
func IsRefusal(err error) bool {
	status := GetStatus(err)
	return status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
}

// classifyWriteError adds ErrOutcomeUnknown to the error of a write that was sent, unless
// the response rules out that it was applied.
func classifyWriteError(err error) error {
	if err == nil || IsRefusal(err) || GetStatus(err)/100 == 4 {
		return err
	}
	return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
}
