package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"gitfleet/api"
	"gitfleet/client"
)

var importedRefPrefixes = []string{"refs/heads/", "refs/tags/", "refs/notes/"}

func newRepoImportCommand() *cobra.Command {
	var input api.CreateRequest
	command := newClientCommand("import SOURCE NAMESPACE/NAME", "Create a repository from a Git URL or a local repository", func(s *session, arguments []string) (err error) {
		if input.Name, err = parseRepositoryName(arguments[1]); err != nil {
			return err
		}
		// Fail before a long download if the name is taken or the token is wrong.
		if _, err := s.client.GetRepository(s.ctx, input.Name); err == nil {
			return fmt.Errorf("repository %q already exists", input.Name)
		} else if client.GetCode(err) != client.CodeNotFound {
			return err
		}
		source := arguments[0]
		if info, err := os.Stat(source); err == nil && info.IsDir() {
			return s.printRepository(s.importDirectory(source, input))
		}
		return s.printRepository(s.importURL(source, input))
	})
	command.Long = command.Short + ".\nIt runs git on this machine, with your credentials for SOURCE, and copies branches, tags and notes."
	command.Flags().Var((*ttlSeconds)(&input.TTLSeconds), "ttl", ttlHelp)
	command.Flags().StringVar(&input.DefaultBranch, "default-branch", "", "the branch that a clone checks out (default: HEAD of SOURCE)")
	return command
}

func (s *session) importURL(source string, input api.CreateRequest) (*api.Repository, error) {
	directory, err := os.MkdirTemp("", "gitfleet-import-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	if _, err := s.runGit(".", nil, "clone", "--bare", "--config=remote.origin.fetch=+refs/notes/*:refs/notes/*", "--", source, directory); err != nil {
		return nil, err
	}
	return s.importDirectory(directory, input)
}

// importDirectory creates the repository and pushes to it. A failed import leaves no repository.
func (s *session) importDirectory(directory string, input api.CreateRequest) (*api.Repository, error) {
	if err := s.inspectSource(directory, &input); err != nil {
		return nil, err
	}
	created, err := s.client.CreateRepository(s.ctx, input)
	if err != nil {
		return nil, err
	}
	// The repository's own token cannot address another repository that takes its name.
	owner := s.client.WithToken(created.Token)
	if err := s.pushRefs(directory, created); err != nil {
		return nil, errors.Join(err, owner.DeleteRepository(context.WithoutCancel(s.ctx), created.Name))
	}
	imported, err := owner.GetRepository(s.ctx, created.Name)
	if err == nil {
		imported.Token, imported.TokenExpiresAt = created.Token, created.TokenExpiresAt
	}
	return imported, err
}

// inspectSource completes input with the object format and default branch of the source.
func (s *session) inspectSource(directory string, input *api.CreateRequest) error {
	properties, err := s.runGit(directory, nil, "rev-parse", "--show-object-format", "--is-shallow-repository", "--show-cdup")
	if err != nil {
		return err
	}
	switch fields := strings.Fields(properties); {
	case len(fields) != 2:
		return fmt.Errorf("%s is a subdirectory of a Git repository: pass the repository's top directory", directory)
	case fields[1] == "true":
		return errors.New("the source is a shallow clone: run `git fetch --unshallow` in it, or import the URL of its origin")
	default:
		input.ObjectFormat = fields[0]
	}
	branch, err := s.runGit(directory, nil, "branch", "--show-current")
	input.DefaultBranch = cmp.Or(input.DefaultBranch, branch)
	return err
}

func (s *session) pushRefs(directory string, destination *api.Repository) error {
	firstRef, err := s.runGit(directory, nil, append([]string{"for-each-ref", "--count=1"}, importedRefPrefixes...)...)
	if err != nil || firstRef == "" {
		return err
	}
	arguments := []string{"push", "--porcelain", "--no-verify", "--no-signed", "--recurse-submodules=no", destination.Remote}
	for _, prefix := range importedRefPrefixes {
		arguments = append(arguments, prefix+"*:"+prefix+"*")
	}
	// The environment keeps the token out of the process list.
	index, _ := strconv.Atoi(os.Getenv("GIT_CONFIG_COUNT")) // An unset count is 0.
	environment := []string{
		fmt.Sprintf("GIT_CONFIG_COUNT=%d", index+1),
		fmt.Sprintf("GIT_CONFIG_KEY_%d=http.%s.extraHeader", index, destination.Remote),
		fmt.Sprintf("GIT_CONFIG_VALUE_%d=Authorization: Bearer %s", index, destination.Token),
	}
	s.printProgress("Pushing to %s", destination.Remote)
	report, err := s.runGit(directory, environment, arguments...)
	if _, rejections, found := strings.Cut(report, "\n!\t"); err != nil && found {
		first, _, _ := strings.Cut(rejections, "\n")
		return fmt.Errorf("%w: %s", err, first)
	}
	return err
}

// runGit returns git's standard output. Git prints its own progress and errors.
func (s *session) runGit(directory string, environment []string, arguments ...string) (string, error) {
	command := exec.CommandContext(s.ctx, "git", arguments...)
	command.Dir, command.Env, command.Stderr = directory, append(os.Environ(), environment...), s.diagnostics
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("git %s: %w", arguments[0], err)
	}
	return strings.TrimSpace(string(output)), err
}
