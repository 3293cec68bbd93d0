package shardapi

import (
	"context"
	"sync/atomic"
)

type writeFlagKey struct{}

// WithWriteFlag returns the context for one request of a client. A Backend sets mayBeApplied once it has applied a
// change for it, or cannot tell. The request must then not be answered with a refusal.
func WithWriteFlag(ctx context.Context, mayBeApplied *atomic.Bool) context.Context {
	return context.WithValue(ctx, writeFlagKey{}, mayBeApplied)
}

// ReportWrite sets the flag of WithWriteFlag, if ctx has one.
func ReportWrite(ctx context.Context) {
	if mayBeApplied, found := ctx.Value(writeFlagKey{}).(*atomic.Bool); found {
		mayBeApplied.Store(true)
	}
}
