package main

import (
	"bufio"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

const credentialCommandName = "credential"

func newCredentialCommand() *cobra.Command {
	command := newClientCommand(credentialCommandName+" OPERATION", "Git credential helper that supplies the token", func(s *session, arguments []string) error {
		attributes := map[string]string{}
		lines := bufio.NewScanner(s.input)
		for lines.Scan() && lines.Text() != "" {
			key, value, _ := strings.Cut(lines.Text(), "=")
			attributes[key] = value
		}
		// Git also calls a helper to store and erase, and for every other host. Those get no answer.
		if arguments[0] != "get" || !s.isServer(attributes["protocol"], attributes["host"]) {
			return lines.Err()
		}
		_, err := fmt.Fprintf(s.output, "username=git\npassword=%s\n", strings.TrimSpace(s.config.Token))
		return err
	})
	command.Example = "  git config --global credential.http://127.0.0.1:8400.helper '!gitfleet credential'"
	return command
}

func (s *session) isServer(scheme, host string) bool {
	return slices.ContainsFunc(s.config.URLs, func(text string) bool { return hasOrigin(text, scheme, host) })
}

// hasOrigin reports whether the URL text has scheme and host, with or without the default port.
func hasOrigin(text, scheme, host string) bool {
	defaultPort := map[string]string{"http": ":80", "https": ":443"}[scheme]
	parsed, err := url.Parse(strings.TrimSpace(text))
	return err == nil && parsed.Scheme == scheme && strings.EqualFold(strings.TrimSuffix(parsed.Host, defaultPort), strings.TrimSuffix(host, defaultPort))
}
