package owner

// stepKind names a call of the owner that no transport.Mux of its node handles.
type stepKind string

const (
	proposalStep     stepKind = "proposal"
	confirmationStep stepKind = "confirmation"
	workerStep       stepKind = "worker"
)

// stepHook lets a test fail a step: a non-nil fault replaces its result. entry is set for a proposalStep.
type stepHook func(kind stepKind, entry []byte) (runsStep bool, fault error)

// runStep returns the result of run, unless Config.stepHook fails the step.
func runStep[R any](s *Service, kind stepKind, entry []byte, run func() (R, error)) (result R, err error) {
	if s.config.stepHook == nil {
		return run()
	}
	runsStep, fault := s.config.stepHook(kind, entry)
	if fault == nil {
		return run()
	}
	if runsStep {
		_, _ = run() // The fault is the loss of this result.
	}
	return result, fault
}
