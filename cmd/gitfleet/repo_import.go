package main

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"maps"
	"os"
	"slices"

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
	isForced, prunes  bool
	cacheDirectory    string
	// checkedTipsPath, unless it is empty, lists tips whose history an earlier import found free of LFS pointers.
	checkedTipsPath string
	// inheritsDefaultBranch is set if DefaultBranch is that of existing, and not the value of the flag.
	inheritsDefaultBranch bool
	// existing is the repository to refresh, or nil.
	existing *api.Repository
	// repositoryID binds each request to the existing or created repository, because another one can take the name.
	repositoryID string
}

func newRepoImportCommand() *cobra.Command {
	var options importOptions
	command := newClientCommand("import SOURCE NAMESPACE/NAME", "Create or refresh a repository from a Git URL or a local repository", func(s *session, arguments []string) (err error) {
		if options.Name, err = s.resolveRepositoryName(arguments[1]); err != nil {
			return err
		}
		// Fail before a long download if the token is wrong or the push would be refused.
		options.existing, err = s.client.GetRepository(s.ctx, options.Name)
		if err != nil && client.GetCode(err) != client.CodeNotFound {
			return err
		}
		if err == nil && options.existing.ReadOnly {
			return fmt.Errorf("repository %[1]s already exists and is read-only: to refresh it, first run `gitfleet repo update %[1]s --read-only=false`", options.Name)
		}
		if options.existing != nil {
			options.repositoryID = options.existing.ID
			s.client = s.client.WithRepositoryID(options.repositoryID)
		}
		importSource := s.importURL
		if info, err := os.Stat(arguments[0]); err == nil && info.IsDir() {
			importSource = s.importDirectory
		}
		imported, err := importSource(arguments[0], options)
		if err != nil && options.existing != nil {
			if _, lookupErr := s.client.GetRepository(s.ctx, options.Name); client.GetCode(lookupErr) == client.CodeNotFound {
				return newRepositoryDeletedError(options.Name)
			}
			return fmt.Errorf("repository %s already exists, and its refresh failed: %w", options.Name, err)
		}
		return s.printRepository(imported, err)
	})
	command.Long = command.Short + ".\nIt runs git on this machine, with your credentials for SOURCE, and copies branches, tags and notes."
	flags := command.Flags()
	flags.Var((*ttlSeconds)(&options.TTLSeconds), "ttl", ttlHelp)
	flags.StringVar(&options.DefaultBranch, "default-branch", "", "the branch that a clone checks out (default: HEAD of SOURCE)")
	flags.Var((*labelMap)(&options.Labels), "label", labelHelp)
	flags.StringVar(&options.cacheDirectory, "cache-dir", "", "keep a mirror of a SOURCE URL in this directory, so that a refresh downloads only what is new")
	flags.BoolVar(&options.isForced, "force", false, "in a refresh, also overwrite the branches and tags that differ from SOURCE")
	flags.BoolVar(&options.prunes, "prune", false, "in a refresh, delete the branches, tags and notes that SOURCE lacks")
	flags.BoolVar(&options.allowsLFSPointers, "allow-lfs-pointers", false, "import Git LFS pointer files without their content")
	flags.StringSliceVar(&options.admittedObjects, protocol.AdmitObjectsOption, nil, "ids of objects to store although they fail a check, as a refused import lists them")
	return command
}

// importDirectory creates the repository and pushes to it. A failed import deletes it, unless it has a ref.
func (s *session) importDirectory(directory string, options importOptions) (*api.Repository, error) {
	if options.existing != nil {
		return s.refreshFromDirectory(directory, options)
	}
	source, err := s.inspectSource(directory, options)
	if err != nil {
		return nil, err
	}
	options.ObjectFormat = source.objectFormat
	// Otherwise the source has no branch, and the first pushed one becomes the default.
	if name := branchPrefix + source.defaultBranch; source.refs[name] != "" || options.DefaultBranch != "" {
		options.DefaultBranch = name
	}
	// A signal must not lose the response, without which the repository cannot be deleted.
	uninterrupted := context.WithoutCancel(s.ctx)
	created, err := s.client.CreateRepository(uninterrupted, options.CreateRequest)
	if err != nil {
		return nil, err
	}
	options.repositoryID = created.ID
	// The repository's own token cannot address another repository that takes its name.
	owner := s.client.WithToken(created.Token).WithRepositoryID(created.ID)
	var imported *api.Repository
	if err = s.pushRefs(source, created.Token, options); err == nil {
		imported, err = s.verifyImport(owner, source, created.Name)
	}
	if err == nil {
		imported.Token, imported.TokenExpiresAt = created.Token, created.TokenExpiresAt
		return imported, nil
	}
	// The name has been public since its creation, so a ref may be another client's acknowledged push.
	deleteErr := owner.DeleteUnwrittenRepository(uninterrupted, created.Name)
	if client.GetCode(deleteErr) == client.CodeConflict {
		return nil, fmt.Errorf("%w\nrepository %s was kept, because it has been written to: run the command again, or delete it", err, created.Name)
	} else if client.GetCode(deleteErr) == client.CodeNotFound {
		return nil, fmt.Errorf("%w\n%w", err, newRepositoryDeletedError(created.Name))
	} else if deleteErr != nil {
		return nil, fmt.Errorf("%w\nthe incomplete repository may remain, so run `gitfleet repo delete %s`: %w", err, created.Name, deleteErr)
	}
	return nil, err
}

func newRepositoryDeletedError(name string) error {
	return fmt.Errorf("repository %s was deleted or expired during the import; any repository that has the name now is another one", name)
}

// verifyImport returns the repository name if it has every ref of source. The exit status of
// git does not prove that: it reads the refs of the source again.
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
