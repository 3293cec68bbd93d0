package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"gitfleet/api"
	"gitfleet/client"
)

func newTokenCommand() *cobra.Command {
	return newGroupCommand("token", "Create and revoke tokens", newTokenCreateCommand(), newTokenRevokeCommand())
}

func newTokenCreateCommand() *cobra.Command {
	input := api.TokenRequest{Access: api.AccessRead}
	var command *cobra.Command
	command = newClientCommand("create", "Print a new token for a repository, a namespace or monitoring", func(s *session, _ []string) (err error) {
		if input.Repo+input.Namespace == "" && input.Access != api.AccessMonitor {
			return errors.New("one of --repo, --namespace and --access monitor is required")
		}
		if command.Flags().Changed("ttl") && input.TTLSeconds == 0 {
			return errors.New("--ttl is 0: expected a positive lifetime, or no flag for 720h")
		}
		if input.Repo != "" {
			if input.Repo, err = s.resolveRepositoryName(input.Repo); err != nil {
				return err
			}
		}
		token, err := s.client.CreateToken(s.ctx, input)
		if err != nil {
			return err
		}
		return s.printResult(token, func(table io.Writer) {
			s.printProgress("%s token for %s, id %s, expires %s", token.Access, cmp.Or(token.Repo, token.Namespace, "the cluster"), token.ID, formatTime(&token.ExpiresAt))
			fmt.Fprintln(table, token.Token)
		})
	})
	flags := command.Flags()
	flags.StringVar(&input.Repo, "repo", "", "the repository that the token opens")
	flags.StringVar(&input.Namespace, "namespace", "", "the namespace that the token opens")
	addTokenFlags(flags, &input.Access, &input.ReadRepos, &input.PushRepos, &input.PushRefs, &input.MaxForks, "label", &input.Label)
	flags.Var((*ttlSeconds)(&input.TTLSeconds), "ttl", "lifetime, such as 90m or 24h (default 720h)")
	flags.StringSliceVar(&input.ReadNamespaces, "read-namespace", nil, "a further `NAMESPACE` that a namespace token may read, and with write access fork from; can be repeated")
	flags.Lookup("access").Usage += "; or monitor, which reads only the cluster's status"
	command.MarkFlagsMutuallyExclusive("repo", "namespace")
	return command
}

func newTokenRevokeCommand() *cobra.Command {
	var keepsDerived bool
	command := newClientCommand("revoke ID_OR_TOKEN", "Revoke a token and the tokens derived from it", func(s *session, arguments []string) error {
		caller, id, subject := s.client, arguments[0], arguments[0]
		// An id is hexadecimal. A token has a prefix with an underscore, and can revoke itself.
		if strings.Contains(id, "_") {
			caller, id, subject = s.client.WithToken(id), client.OwnTokenID, "token"
		}
		revoke := caller.RevokeToken
		if keepsDerived {
			revoke = caller.RevokeTokenKeepingDerived
		}
		if err := revoke(s.ctx, id); err != nil {
			return err
		}
		return s.printDone("revoked", subject)
	})
	command.Flags().BoolVar(&keepsDerived, "keep-derived", false, "keep the tokens that it obtained by creating, forking or minting")
	return command
}
