// Package panics decides how far a panic reaches: it fails one request, unless it interrupts
// state that all requests share.
package panics

import (
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"runtime/debug"

	"gitfleet/internal/support/status"
)

// LogMessage is the message of the log record of a recovered panic.
const LogMessage = "recovered from a panic"

// Recover must be deferred directly. It logs a panic and stores it in *err with code, which must
// be status.OutcomeUnknown if the function may have applied a write.
// http.ErrAbortHandler continues to the HTTP server.
func Recover(err *error, code status.Code) {
	switch value := recover(); value {
	case nil:
	case http.ErrAbortHandler:
		panic(value)
	default:
		slog.Error(LogMessage, "value", fmt.Sprint(value), "stack", string(debug.Stack()))
		*err = status.Errorf(code, "the request caused a panic, whose stack is in the node's log: %v", value)
	}
}

// CatchPanic returns the error of run, or its panic as Recover does.
func CatchPanic(code status.Code, run func() error) (err error) {
	defer Recover(&err, code)
	return run()
}

// ExitOnPanic must be deferred directly. It ends the process as an unrecovered panic does, even
// on the goroutine of a request.
func ExitOnPanic() {
	if value := recover(); value != nil {
		fmt.Fprintf(os.Stderr, "panic: %v\n\n%s", value, debug.Stack())
		os.Exit(2)
	}
}
