package shardapi

import (
	"context"

	"gitfleet/internal/model"
)

// AttemptSource supplies the attempts of a push whose client can resolve them, and therefore never resends the push blindly.
type AttemptSource interface {
	// StartAttempt is called only if no earlier attempt can be applied. baseIndex is a recent model.Attempt.BaseIndex.
	StartAttempt(ctx context.Context, baseIndex uint64) (model.Attempt, error)
}

type attemptSourceKey struct{}

// WithAttemptSource returns the context of a Backend.Push that sends only attempts of source.
func WithAttemptSource(ctx context.Context, source AttemptSource) context.Context {
	return context.WithValue(ctx, attemptSourceKey{}, source)
}

// FindAttemptSource returns the argument of WithAttemptSource, or nil.
func FindAttemptSource(ctx context.Context) AttemptSource {
	source, _ := ctx.Value(attemptSourceKey{}).(AttemptSource)
	return source
}
