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

// Stage is the total time of one kind of wait or work. Stages can overlap or contain each other.
//
//msgp:tuple Stage
type Stage struct {
	Name     string
	Duration time.Duration
}

// Stages is a list in the order in which the stages first ended.
type Stages []Stage

// String returns text such as "validate=12ms replicate=1.3s".
func (s Stages) String() string {
	fields := make([]string, len(s))
	for index, stage := range s {
		fields[index] = stage.Name + "=" + stage.Duration.Round(time.Millisecond).String()
	}
	return strings.Join(fields, " ")
}

// Timeline is a context that collects the stages that are recorded in it or in its descendants.
// It is safe for concurrent use.
type Timeline struct {
	context.Context

	mutex  sync.Mutex
	stages Stages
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
func (t *Timeline) ListStages() Stages {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.stages)
}

// RecordStage adds the time since start to the stage name in the Timeline of ctx, if it has one.
func RecordStage(ctx context.Context, name string, start time.Time) {
	AddStage(ctx, Stage{name, time.Since(start)})
}

// AddStage is RecordStage for a duration that was measured elsewhere.
func AddStage(ctx context.Context, added Stage) {
	if added.Duration < MinDuration {
		return
	}
	t, found := ctx.Value(contextKey{}).(*Timeline)
	if !found {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.IndexFunc(t.stages, func(stage Stage) bool { return stage.Name == added.Name })
	if index >= 0 {
		t.stages[index].Duration += added.Duration
	} else if len(t.stages) < maxStageCount {
		t.stages = append(t.stages, added)
	}
}
