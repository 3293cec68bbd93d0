package neighbour

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
)

// CommandName is the subcommand of this program that calls Serve.
const CommandName = "neighbour"

// Process is a tenant in a child process of the lowest priority, so that its clients use neither
// the descriptors nor the CPU time of the main job's load generator.
type Process struct {
	command *exec.Cmd
	input   io.WriteCloser
	output  *json.Decoder
}

// StartProcess returns once the tenant is prepared. The caller calls Stop.
func StartProcess(ctx context.Context, config Config) (*Process, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	p := &Process{command: exec.CommandContext(ctx, "nice", "-n", "19", self, CommandName)}
	p.command.Stderr = os.Stderr
	if p.input, err = p.command.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := p.command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := p.command.Start(); err != nil {
		return nil, err
	}
	p.output = json.NewDecoder(output)
	if json.NewEncoder(p.input).Encode(config) != nil || p.output.Decode(new(Progress)) != nil {
		return nil, fmt.Errorf("prepare tenant %s: %w", config.Tenant, p.command.Wait())
	}
	return p, nil
}

// StartClients begins the abuse.
func (p *Process) StartClients() error { return json.NewEncoder(p.input).Encode(true) }

// Stop ends the clients and waits until the tenant's repositories are deleted.
func (p *Process) Stop() (progress Progress, err error) {
	err = errors.Join(p.input.Close(), p.output.Decode(&progress))
	return progress, errors.Join(err, p.command.Wait())
}

// Serve is the child's side of a Process.
func Serve(ctx context.Context, input io.Reader, output io.Writer) error {
	var config Config
	requests, responses := json.NewDecoder(input), json.NewEncoder(output)
	if err := requests.Decode(&config); err != nil {
		return err
	}
	prepared, err := Prepare(config)
	if err != nil {
		return err
	}
	var progress Progress
	if responses.Encode(progress) == nil && requests.Decode(new(bool)) == nil {
		running, stop := context.WithCancel(ctx)
		go func() {
			defer stop()
			_ = requests.Decode(new(bool)) // It returns at the end of input.
		}()
		progress = prepared.Run(running)
	}
	return errors.Join(responses.Encode(progress), prepared.DeleteRepositories())
}
