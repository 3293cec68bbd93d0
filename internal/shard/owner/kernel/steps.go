package kernel

// StepKind names a call of the owner that no transport.Mux of its node handles.
type StepKind string

const (
	ProposalStep     StepKind = "proposal"
	confirmationStep StepKind = "confirmation"
	WorkerStep       StepKind = "worker"
)

// StepHook lets a test fail a step: a non-nil fault replaces its result. entry is set for a ProposalStep.
type StepHook func(kind StepKind, entry []byte) (runsStep bool, fault error)

// runStep returns the result of run, unless Config.StepHook fails the step.
func runStep[R any](config *Config, kind StepKind, entry []byte, run func() (R, error)) (result R, err error) {
	if config.StepHook == nil {
		return run()
	}
	runsStep, fault := config.StepHook(kind, entry)
	if fault == nil {
		return run()
	}
	if runsStep {
		_, _ = run() // The fault is the loss of this result.
	}
	return result, fault
}
