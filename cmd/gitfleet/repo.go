package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"gitfleet/api"
	"gitfleet/client"
)

const (
	ttlHelp           = "delete the repository after this time, such as 90m or 24h"
	labelHelp         = "a label by which listings can filter; can be repeated"
	maxBytesHelp      = "limit on the repository's own bytes, such as 500MB; 0 is the cluster's default"
	landingHelp       = "how a push to refs/land/BRANCH joins a branch that has moved: merge or rebase"
	readOnlyHelp      = "reject every push"
	denyForcePushHelp = "reject pushes that rewind or delete any ref, or move a tag"
)

func newRepoCommand() *cobra.Command {
	return newGroupCommand("repo", "Manage, import, merge and read repositories",
		newRepoCreateCommand(), newRepoForkCommand(), newRepoListCommand(), newRepoShowCommand(),
		newRepoUpdateCommand(), newRepoDeleteCommand(), newRepoRestoreCommand(), newRepoUsageCommand(), newRepoImportCommand(),
		newRepoGCCommand(), newRepoEventsCommand(), newRepoPrewarmCommand(), newRepoFindObjectsCommand(),
		newRepoForksCommand(), newRepoMergeCommand(), newRepoDiffCommand(), newRepoLogCommand(), newRepoLabelCommand(), newRepoUnlabelCommand(), newRepoFilesCommand(), newRepoSearchCommand())
}

func newRepoCreateCommand() *cobra.Command {
	input := api.CreateRequest{Access: api.AccessWrite}
	command := newClientCommand("create NAMESPACE/NAME", "Create an empty repository", func(s *session, arguments []string) (err error) {
		if input.Name, err = s.resolveRepositoryName(arguments[0]); err != nil {
			return err
		}
		return s.printRepository(s.client.CreateRepository(s.ctx, input))
	})
	flags := command.Flags()
	flags.StringVar(&input.DefaultBranch, "default-branch", "", "the branch that a clone checks out (default: the first pushed branch)")
	flags.StringVar(&input.ObjectFormat, "object-format", "", "sha1 or sha256 (default: that of the first push)")
	flags.Var((*ttlSeconds)(&input.TTLSeconds), "ttl", ttlHelp)
	flags.BoolVar(&input.DenyForcePush, "deny-force-push", false, denyForcePushHelp)
	flags.StringVar(&input.Landing, "landing", "", landingHelp+" (default merge)")
	addRequireLFSFlag(flags, &input.RequireLFSObjects, " (default: from the first LFS upload)")
	flags.Var((*byteCount)(&input.MaxBytes), "max-bytes", maxBytesHelp)
	flags.Var((*labelMap)(&input.Labels), "label", labelHelp)
	addTokenFlags(flags, &input.Access, &input.ReadRepos, &input.PushRepos, &input.PushRefs, &input.MaxForks, "token-label", &input.TokenLabel)
	return command
}

func newRepoListCommand() *cobra.Command {
	var allowsIncomplete bool
	var labels []string
	command := newClientCommand("list [NAMESPACE]", "List repositories", func(s *session, arguments []string) error {
		namespace := strings.TrimSuffix(cmp.Or(arguments...), "/")
		if len(arguments) > 0 {
			if err := api.ValidateNamespace(namespace); err != nil {
				return err
			}
		}
		list := s.client.ListRepositories
		if allowsIncomplete {
			list = s.client.ListAvailableRepositories
		}
		repositories := []api.Repository{}
		var incompleteError error
		for repository, err := range list(s.ctx, namespace, labels...) {
			if _, isIncomplete := errors.AsType[*client.IncompleteListError](err); isIncomplete {
				incompleteError = err
			} else if err != nil {
				return err
			} else {
				repositories = append(repositories, repository)
			}
		}
		return errors.Join(incompleteError, s.printRepositories(repositories))
	})
	command.Flags().StringArrayVar(&labels, "label", nil, "list only the repositories with this `KEY=VALUE`; can be repeated")
	command.Flags().BoolVar(&allowsIncomplete, "allow-incomplete", false,
		"print what the available shards have; if a shard is missing, name it on standard error and exit with status 1")
	return command
}

func newRepoUsageCommand() *cobra.Command {
	return newClientCommand("usage NAMESPACE", "Show the disk space of one copy of a namespace", func(s *session, arguments []string) error {
		usage, err := s.client.GetNamespaceUsage(s.ctx, strings.TrimSuffix(arguments[0], "/"))
		if err != nil {
			return err
		}
		return s.printResult(usage, func(table io.Writer) {
			printRow := func(state string, group api.Usage) {
				fmt.Fprintf(table, "%s\t%d\t%s\n", state, group.RepoCount, humanize.IBytes(uint64(group.DiskBytes)))
			}
			fmt.Fprintln(table, "STATE\tREPOSITORIES\tDISK")
			printRow("live", usage.Live)
			printRow("restorable", usage.Restorable)
			printRow("deleted ancestors", usage.DeletedAncestors)
			fmt.Fprintf(table, "total\t\t%s\n", humanize.IBytes(uint64(usage.DiskBytes)))
		})
	})
}

func newRepoShowCommand() *cobra.Command {
	return newClientCommand("show NAMESPACE/NAME", "Show a repository", func(s *session, arguments []string) error {
		name, err := s.resolveRepositoryName(arguments[0])
		if err != nil {
			return err
		}
		return s.printRepository(s.client.GetRepository(s.ctx, name))
	})
}

func newRepoUpdateCommand() *cobra.Command {
	var ttl, maxBytes int64
	var defaultBranch, landing string
	var readOnly, denyForcePush bool
	var requiresLFSObjects *bool
	var labels labelMap
	var command *cobra.Command
	command = newClientCommand("update NAMESPACE/NAME", "Change the settings of a repository", func(s *session, arguments []string) error {
		name, err := s.resolveRepositoryName(arguments[0])
		if err != nil {
			return err
		}
		return s.printRepository(s.client.UpdateRepository(s.ctx, name, api.UpdateRequest{
			TTLSeconds:    selectIfChanged(command, "ttl", &ttl),
			DefaultBranch: selectIfChanged(command, "default-branch", &defaultBranch),
			ReadOnly:      selectIfChanged(command, "read-only", &readOnly),
			DenyForcePush: selectIfChanged(command, "deny-force-push", &denyForcePush),
			Landing:       selectIfChanged(command, "landing", &landing),
			MaxBytes:      selectIfChanged(command, "max-bytes", &maxBytes),
			Labels:        api.Labels(labels),

			RequireLFSObjects: requiresLFSObjects,
		}))
	})
	flags := command.Flags()
	flags.Var((*ttlSeconds)(&ttl), "ttl", ttlHelp+"; 0 removes the expiry")
	flags.StringVar(&defaultBranch, "default-branch", "", "the branch that a clone checks out")
	flags.BoolVar(&readOnly, "read-only", false, readOnlyHelp+"; undo with --read-only=false")
	flags.BoolVar(&denyForcePush, "deny-force-push", false, denyForcePushHelp+"; undo with --deny-force-push=false")
	flags.StringVar(&landing, "landing", "", landingHelp)
	addRequireLFSFlag(flags, &requiresLFSObjects, "; undo with --require-lfs-objects=false")
	flags.Var((*byteCount)(&maxBytes), "max-bytes", maxBytesHelp)
	flags.Var(&labels, "label", "replaces all labels; can be repeated, and --label '' removes them")
	return command
}

// selectIfChanged returns value if the flag was given, and otherwise nil.
func selectIfChanged[T any](command *cobra.Command, flag string, value *T) *T {
	if command.Flags().Changed(flag) {
		return value
	}
	return nil
}

// printRepository takes the results of a client call.
func (s *session) printRepository(r *api.Repository, err error) error {
	if err != nil {
		return err
	}
	return s.printResult(r, func(table io.Writer) {
		fmt.Fprintf(table, "name\t%s\nid\t%s\nremote\t%s\nparent\t%s\n", r.Name, r.ID, r.Remote, cmp.Or(r.Parent, "-"))
		fmt.Fprintf(table, "default branch\t%s\nobject format\t%s\n", r.DefaultBranch, r.ObjectFormat)
		fmt.Fprintf(table, "read-only\t%t\ndeny force push\t%t\n", r.ReadOnly, r.DenyForcePush)
		if r.Landing != "" {
			fmt.Fprintf(table, "landing\t%s\n", r.Landing)
		}
		if r.RequireLFSObjects {
			fmt.Fprint(table, "require LFS objects\ttrue\n")
		}
		fmt.Fprintf(table, "size\t%s own, %s inherited\n", humanize.IBytes(uint64(r.SizeBytes)), humanize.IBytes(uint64(r.InheritedBytes)))
		if r.MaxBytes > 0 {
			fmt.Fprintf(table, "limit\t%s\n", humanize.IBytes(uint64(r.MaxBytes)))
		}
		fmt.Fprintf(table, "created\t%s\nlast push\t%s\nexpires\t%s\n", formatTime(&r.CreatedAt), formatTime(r.LastPushAt), formatTime(r.ExpiresAt))
		if len(r.Labels) > 0 {
			fmt.Fprintf(table, "labels\t%s\n", (*labelMap)(&r.Labels))
		}
		if r.Token != "" {
			fmt.Fprintf(table, "token\t%s\ntoken expires\t%s\n", r.Token, formatTime(r.TokenExpiresAt))
			fmt.Fprintf(table, "\ngit clone %s\n", r.GetAuthenticatedRemote())
		}
	})
}

func (s *session) printRepositories(repositories []api.Repository) error {
	return s.printResult(repositories, func(table io.Writer) {
		fmt.Fprintln(table, "NAME\tPARENT\tSIZE\tLAST PUSH\tEXPIRES")
		for _, r := range repositories {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", r.Name, cmp.Or(r.Parent, "-"), humanize.IBytes(uint64(r.SizeBytes)), formatTime(r.LastPushAt), formatTime(r.ExpiresAt))
		}
	})
}
