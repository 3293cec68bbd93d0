package main

import (
	"cmp"
	"fmt"
	"net/url"
	"strings"

	"github.com/spf13/pflag"

	"gitfleet/client"
)

// resolveRepositoryName is parseRepositoryName, but refuses a remote of another server, whose namesake the command would change.
func (s *session) resolveRepositoryName(text string) (string, error) {
	name, err := parseRepositoryName(text)
	pasted, parseErr := url.Parse(strings.TrimSpace(text))
	if err != nil || parseErr != nil || pasted.Host == "" || s.isServer(pasted.Scheme, pasted.Host) {
		return name, err
	}
	// With --public-url, the cluster names another host than the configured one.
	repository, err := s.client.GetRepository(s.ctx, name)
	if err == nil && hasOrigin(repository.Remote, pasted.Scheme, pasted.Host) {
		return name, nil
	}
	if err != nil && client.GetCode(err) != client.CodeNotFound {
		return "", fmt.Errorf("check the host %s of the remote of %s: %w", pasted.Host, name, err)
	}
	return "", fmt.Errorf("the remote is on %s://%s, which is no configured URL; set --url to that cluster, or write %s for the repository of the configured one", pasted.Scheme, pasted.Host, name)
}

// resolveNameFlags applies resolveRepositoryName to each value of the type repositoryNames.
func (s *session) resolveNameFlags(flags *pflag.FlagSet) (firstErr error) {
	flags.Visit(func(flag *pflag.Flag) {
		if names, isNames := flag.Value.(*repositoryNames); isNames {
			for index, text := range *names {
				name, err := s.resolveRepositoryName(text)
				(*names)[index], firstErr = name, cmp.Or(firstErr, err)
			}
		}
	})
	return firstErr
}
