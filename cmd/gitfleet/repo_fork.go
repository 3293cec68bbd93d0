package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"gitfleet/api"
	"gitfleet/internal/workspace"
)

func newRepoForkCommand() *cobra.Command {
	input := api.ForkRequest{Access: api.AccessPush}
	var workspaceName string
	command := newClientCommand("fork PARENT NAMESPACE/NAME", "Fork a repository", func(s *session, arguments []string) error {
		parent, parentErr := s.resolveRepositoryName(arguments[0])
		name, nameErr := s.resolveRepositoryName(arguments[1])
		if err := cmp.Or(parentErr, nameErr); err != nil {
			return err
		}
		input.Name = name
		if workspaceName != "" {
			if err := workspace.SelectForkRefs(s.ctx, s.client, parent, workspaceName, &input); err != nil {
				return err
			}
		}
		return s.printRepository(s.client.ForkRepository(s.ctx, parent, input))
	})
	flags := command.Flags()
	flags.StringVar(&input.Ref, "ref", "", "keep only this branch or tag and its history")
	flags.StringVar(&input.Commit, "commit", "", "keep only this commit, given by its full id, and its history")
	flags.Var((*refMap)(&input.Refs), "keep-ref", "keep only such refs, each a full name and a commit id, and their history; can be repeated")
	flags.StringVar(&workspaceName, "workspace", "", "keep only the saved workspace with this `NAME`, its branches and their history")
	flags.StringVar(&input.ForkPoint, "fork-point", "", "the full id of the commit that is the default base of a diff")
	flags.BoolVar(&input.KeepTags, "keep-tags", false, "with --ref or --commit, also keep the tags of the commits in that history")
	flags.Var((*ttlSeconds)(&input.TTLSeconds), "ttl", ttlHelp)
	flags.BoolVar(&input.ReadOnly, "read-only", false, readOnlyHelp)
	flags.BoolVar(&input.DenyForcePush, "deny-force-push", false, denyForcePushHelp)
	flags.StringVar(&input.Landing, "landing", "", landingHelp+" (default: as in the parent)")
	addRequireLFSFlag(flags, &input.RequireLFSObjects, " (default: as in the parent)")
	flags.Var((*byteCount)(&input.MaxBytes), "max-bytes", maxBytesHelp)
	flags.Var((*labelMap)(&input.Labels), "label", labelHelp)
	addTokenFlags(flags, &input.Access, &input.ReadRepos, &input.PushRepos, &input.PushRefs, &input.MaxForks, "token-label", &input.TokenLabel)
	for _, flag := range []string{"ref", "commit", "keep-tags"} {
		command.MarkFlagsMutuallyExclusive("workspace", "keep-ref", flag)
	}
	return command
}

// refMap is a repeatable flag value of the form REF=COMMIT.
type refMap map[string]string

func (m *refMap) Set(text string) error {
	index := strings.LastIndexByte(text, '=')
	if index < 0 {
		return errors.New("expected a full ref name, = and a commit id")
	}
	name, id := text[:index], text[index+1:]
	if previous, isSet := (*m)[name]; isSet && previous != id {
		return fmt.Errorf("ref %q is repeated with another commit: set it once", name)
	}
	if *m == nil {
		*m = refMap{}
	}
	(*m)[name] = id
	return nil
}

func (m *refMap) String() string { return (*labelMap)(m).String() }

func (m *refMap) Type() string { return "REF=COMMIT" }
