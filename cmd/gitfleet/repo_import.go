package main

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/git/protocol"
)

// importOptions holds the arguments and flags of `repo import`.
type importOptions struct {
	api.CreateRequest
	allowsLFSPointers bool
	admittedObjects   []string
}

func newRepoImportCommand() *cobra.Command {
	var options importOptions
	command := newClientCommand("import SOURCE NAMESPACE/NAME", "Create a repository from a Git URL or a local repository", func(s *session, arguments []string) (err error) {
		if options.Name, err = parseRepositoryName(arguments[1]); err != nil {
			return err
		}
		// Fail before a long download if the name is taken or the token is wrong.
		if _, err := s.client.GetRepository(s.ctx, options.Name); err == nil {
			return fmt.Errorf("repository %q already exists", options.Name)
		} else if client.GetCode(err) != client.CodeNotFound {
			return err
		}
		source := arguments[0]
		if info, err := os.Stat(source); err == nil && info.IsDir() {
			return s.printRepository(s.importDirectory(source, options))
		}
		return s.printRepository(s.importURL(source, options))
	})
	command.Long = command.Short + ".\nIt runs git on this machine, with your credentials for SOURCE, and copies branches, tags and notes."
	flags := command.Flags()
	flags.Var((*ttlSeconds)(&options.TTLSeconds), "ttl", ttlHelp)
	flags.StringVar(&options.DefaultBranch, "default-branch", "", "the branch that a clone checks out (default: HEAD of SOURCE)")
	flags.BoolVar(&options.allowsLFSPointers, "allow-lfs-pointers", false, "import Git LFS pointer files without their content")
	flags.StringSliceVar(&options.admittedObjects, protocol.AdmitObjectsOption, nil, "ids of objects to store although they fail a check, as a refused import lists them")
	return command
}

func (s *session) importURL(source string, options importOptions) (*api.Repository, error) {
	directory, err := os.MkdirTemp("", "gitfleet-import-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	if _, err := s.runGit(".", nil, "clone", "--bare", "--origin=origin", "--config=remote.origin.fetch=+refs/notes/*:refs/notes/*", "--", source, directory); err != nil {
		return nil, err
	}
	return s.importDirectory(directory, options)
}

// importDirectory creates the repository and pushes to it. A failed import leaves no repository.
func (s *session) importDirectory(directory string, options importOptions) (*api.Repository, error) {
	source, err := s.inspectSource(directory, options)
	if err != nil {
		return nil, err
	}
	options.ObjectFormat, options.DefaultBranch = source.objectFormat, source.defaultBranch
	// A signal must not lose the response, without which the repository cannot be deleted.
	uninterrupted := context.WithoutCancel(s.ctx)
	created, err := s.client.CreateRepository(uninterrupted, options.CreateRequest)
	if err != nil {
		return nil, err
	}
	// The repository's own token cannot address another repository that takes its name.
	owner := s.client.WithToken(created.Token)
	var imported *api.Repository
	if err = s.pushRefs(source, created, options.admittedObjects); err == nil {
		imported, err = s.verifyImport(owner, source, created.Name)
	}
	if err == nil {
		imported.Token, imported.TokenExpiresAt = created.Token, created.TokenExpiresAt
		return imported, nil
	}
	if deleteErr := owner.DeleteRepository(uninterrupted, created.Name); deleteErr != nil {
		return nil, fmt.Errorf("%w\nthe incomplete repository may remain, so run `gitfleet repo delete %s`: %w", err, created.Name, deleteErr)
	}
	return nil, err
}

// pushRefs sends the token only to the configured URL: not to the remote in a response, and not
// to the target of a redirect.
func (s *session) pushRefs(source *importSource, destination *api.Repository, admittedObjects []string) error {
	if len(source.refs) == 0 {
		return nil
	}
	remote := s.client.GetRemote(destination.Name)
	arguments := append([]string{"push", "--porcelain", "--no-verify", "--no-signed", "--recurse-submodules=no", remote}, source.refspecs...)
	token := destination.Token
	for _, id := range admittedObjects {
		// A repository token may not admit objects.
		token = strings.TrimSpace(s.config.Token)
		arguments = append(arguments, "--push-option="+protocol.AdmitObjectsOption+"="+id)
	}
	// The environment keeps the token out of the process list.
	index, _ := strconv.Atoi(os.Getenv("GIT_CONFIG_COUNT")) // An unset count is 0.
	environment := []string{
		fmt.Sprintf("GIT_CONFIG_COUNT=%d", index+2),
		fmt.Sprintf("GIT_CONFIG_KEY_%d=http.%s.extraHeader", index, remote),
		fmt.Sprintf("GIT_CONFIG_VALUE_%d=Authorization: Bearer %s", index, token),
		fmt.Sprintf("GIT_CONFIG_KEY_%d=http.%s.followRedirects", index+1, remote),
		fmt.Sprintf("GIT_CONFIG_VALUE_%d=false", index+1),
	}
	s.printProgress("Pushing to %s", remote)
	report, err := s.runGit(source.directory, environment, arguments...)
	if _, rejections, found := strings.Cut(report, "\n!\t"); err != nil && found {
		first, _, _ := strings.Cut(rejections, "\n")
		return fmt.Errorf("%w: %s", err, first)
	}
	return err
}

// verifyImport returns the repository name if it has every ref of source. The exit status of
// git does not prove that: its configuration can send a push to another URL.
func (s *session) verifyImport(owner *client.Client, source *importSource, name string) (*api.Repository, error) {
	missing := maps.Clone(source.refs)
	for ref, err := range owner.ListRefs(s.ctx, name, "") {
		if err != nil {
			return nil, err
		}
		exactName, err := base64.StdEncoding.DecodeString(ref.NameBase64)
		if err != nil {
			return nil, fmt.Errorf("decode name_base64 of ref %q: %w", ref.Name, err)
		}
		if refName := cmp.Or(string(exactName), ref.Name); missing[refName] == ref.ID {
			delete(missing, refName)
		}
	}
	if len(missing) > 0 {
		return nil, fmt.Errorf("after the push, %d refs are missing or differ from the source, such as %q", len(missing), slices.Min(slices.Collect(maps.Keys(missing))))
	}
	return owner.GetRepository(s.ctx, name)
}
