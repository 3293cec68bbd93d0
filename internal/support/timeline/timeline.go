// Package timeline records the stages in which one request spends its time, across nodes.
//
// A stage shorter than MinDuration is dropped before its context is consulted, so a fast request
// pays only for reading the clock.
package timeline

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:ignore Timeline

const (
	// MinDuration is the shortest stage that is recorded.
	MinDuration = 5 * time.Millisecond
	// maxStageCount bounds the distinct stages of a request.
	maxStageCount = 24
)

// Span is the total time of one kind of wait or work. Spans can overlap or contain each other.
//
//msgp:tuple Span
type Span struct {
	Name     string
	Duration time.Duration
}

// Spans is a list in the order in which the stages first ended.
type Spans []Span

// String returns text such as "validate=12ms replicate=1.3s".
func (s Spans) String() string {
	fields := make([]string, len(s))
	for index, span := range s {
		fields[index] = span.Name + "=" + span.Duration.Round(time.Millisecond).String()
	}
	return strings.Join(fields, " ")
}

// Timeline is a context that collects the stages that are recorded in it or in its descendants.
// It is safe for concurrent use.
type Timeline struct {
	context.Context

	mutex sync.Mutex
	spans Spans
}

type contextKey struct{}

// Value implements context.Context.
func (t *Timeline) Value(key any) any {
	if key == (contextKey{}) {
		return t
	}
	return t.Context.Value(key)
}

// ListStages returns a copy of the stages so far.
func (t *Timeline) ListStages() Spans {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.spans)
}

// RecordStage adds the time since start to the stage name in the Timeline of ctx, if it has one.
func RecordStage(ctx context.Context, name string, start time.Time) {
	AddStage(ctx, Span{name, time.Since(start)})
}

// AddStage is RecordStage for a duration that was measured elsewhere.
func AddStage(ctx context.Context, added Span) {
	if added.Duration < MinDuration {
		return
	}
	t, found := ctx.Value(contextKey{}).(*Timeline)
	if !found {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.IndexFunc(t.spans, func(span Span) bool { return span.Name == added.Name })
	if index >= 0 {
		t.spans[index].Duration += added.Duration
	} else if len(t.spans) < maxStageCount {
		t.spans = append(t.spans, added)
	}
}
