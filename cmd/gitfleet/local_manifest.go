package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"gitfleet/internal/node/localcluster"
)

var localNodePattern = regexp.MustCompile(`^https?://127\.0\.0\.1:[0-9]+$`)

// completeConfig takes a missing URL and token from cluster.json. Its admin token is never
// sent to a URL that the file does not list.
func (s *session) completeConfig(command *cobra.Command) error {
	if len(s.config.URLs) > 0 && s.config.Token != "" {
		return nil
	}
	// An empty value usually comes from a failed command or an unset variable, and was meant to be a weaker token.
	if _, isSet := os.LookupEnv("GITFLEET_TOKEN"); isSet && s.config.Token == "" {
		return errors.New("GITFLEET_TOKEN is empty: set a token, or unset the variable to use the admin token of cluster.json")
	}
	if command.Name() == credentialCommandName && !filepath.IsAbs(s.dataDirectory) {
		return errors.New("git runs a credential helper inside a checkout, whose files must not choose the host: " +
			"set GITFLEET_URL and GITFLEET_TOKEN, or an absolute --data-dir")
	}
	path := filepath.Join(s.dataDirectory, "cluster.json")
	manifest, err := localcluster.ReadManifest(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s does not exist: set GITFLEET_URL and GITFLEET_TOKEN, or --data-dir to the directory of a running `gitfleet cluster`", path)
	}
	if err != nil {
		return err
	}
	var nodeURLs []string
	for _, node := range manifest.Nodes {
		nodeURLs = append(nodeURLs, node.URL)
	}
	if !command.Flags().Changed("data-dir") && !isWrittenByLocalCluster(path, nodeURLs) {
		return fmt.Errorf("%s is not the private file of a local cluster, so it may have come with a checkout: "+
			"set GITFLEET_URL and GITFLEET_TOKEN, or --data-dir to use it", path)
	}
	for _, url := range s.config.URLs {
		if !slices.Contains(nodeURLs, strings.TrimRight(url, "/")) {
			return fmt.Errorf("no token for %s, which is not a node in %s: set GITFLEET_TOKEN or --token", url, path)
		}
	}
	if len(s.config.URLs) == 0 {
		s.config.URLs = nodeURLs
	}
	s.config.Token = cmp.Or(s.config.Token, manifest.AdminToken)
	return nil
}

// isWrittenByLocalCluster reports whether the file at path has the directory, mode and addresses that
// `gitfleet cluster` gives it. The mode alone is no proof, because a checkout with the umask 077 has it too.
func isWrittenByLocalCluster(path string, nodeURLs []string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode() == 0o600 && localcluster.IsMarkedDirectory(filepath.Dir(path)) &&
		!slices.ContainsFunc(nodeURLs, func(url string) bool { return !localNodePattern.MatchString(url) })
}
