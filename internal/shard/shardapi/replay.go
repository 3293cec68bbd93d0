package shardapi

import "context"

type replayFlagKey struct{}

// WithReplayFlag returns the context for one write of a Backend, which sets *isReplay if it returns
// the result of an earlier request with the same idempotency key.
func WithReplayFlag(ctx context.Context, isReplay *bool) context.Context {
	return context.WithValue(ctx, replayFlagKey{}, isReplay)
}

// ReportReplay sets the flag of WithReplayFlag, if ctx has one.
func ReportReplay(ctx context.Context) {
	if isReplay, found := ctx.Value(replayFlagKey{}).(*bool); found {
		*isReplay = true
	}
}
