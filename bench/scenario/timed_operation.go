package scenario

import (
	"fmt"
	"strings"
	"time"

	"gitfleet/bench/stockgit"
)

// placeholderURL is the URL of every remote of real git. Each command rewrites it to that of a random node.
const placeholderURL = "bench://origin"

// runGit runs real git against the attempt's repository.
func (a *attempt) runGit(directory string, environment []string, arguments ...string) error {
	_, err := a.readGitOutput(directory, environment, arguments...)
	return err
}

func (a *attempt) readGitOutput(directory string, environment []string, arguments ...string) (string, error) {
	url := a.node.FormatRemote(a.Repository, a.run.Deployment.AdminToken)
	settings := []string{"-c", "url." + url + ".insteadOf=" + placeholderURL, "-c", "core.fsync=none", "-c", "maintenance.auto=false"}
	if a.run.CertificateFile != "" {
		settings = append(settings, "-c", "http.sslCAInfo="+a.run.CertificateFile)
	}
	output, err := stockgit.RunWithEnvironment(directory, environment, nil, append(settings, arguments...)...)
	return strings.TrimSpace(string(output)), err
}

// timeOperation records an operation that runs alone, with the servers' CPU time meanwhile.
func (r *Run) timeOperation(operation, repository string, perform func(*attempt) error) error {
	meter := r.Deployment.NewCPUMeter()
	a := r.beginAttempt(operation, repository, time.Now())
	if err := a.recordResult(perform(&a)); err != nil {
		return fmt.Errorf("%s: %w", a.Operation, err)
	}
	r.Recorder.AddServerCPU(a.Operation, meter.Sum())
	return nil
}
