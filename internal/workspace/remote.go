package workspace

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// getTipPath returns the file with the last known commit of c.ref. A local ref would appear in git log --all.
func (c *clone) getTipPath() string {
	return filepath.Join(c.privateDirectory, "tips", fmt.Sprintf("%x", sha256.Sum256([]byte(c.ref))))
}

// readKnownTip returns the commit that this clone last saved or fetched for c.ref, or "" if it has none any more.
// It is only a guess at origin's state.
func (c *clone) readKnownTip() string {
	content, _ := os.ReadFile(c.getTipPath())
	if !objectIDPattern.Match(content) {
		return ""
	}
	if _, err := c.privateGit.run("cat-file", "-e", string(content)); err != nil {
		return ""
	}
	return string(content)
}

// writeKnownTip ignores errors, because a wrong guess only costs the next save a fetch.
func (c *clone) writeKnownTip(commit string) { _ = os.WriteFile(c.getTipPath(), []byte(commit), 0o666) }

// listRemoteRefs maps the names of origin's refs to their ids.
func (c *clone) listRemoteRefs() (map[string]string, error) {
	output, err := c.git.run("ls-remote", "--refs", "origin")
	ids := map[string]string{}
	for _, line := range splitRecords(output, "\n") {
		id, name, _ := strings.Cut(line, "\t")
		ids[name] = id
	}
	return ids, err
}

// fetchObjects fetches ids and what they reach. It changes neither a ref nor FETCH_HEAD.
func fetchObjects(git gitRunner, ids []string, options ...string) error {
	_, err := git.withInput(joinRecords(ids, "\n")).run(slices.Concat([]string{"fetch", "--quiet", "--no-tags",
		"--no-prune", "--no-write-fetch-head", "--no-recurse-submodules", "--no-auto-gc", "--stdin"}, options,
		[]string{"origin"})...)
	return err
}

// fetchCommits is fetchObjects that tells origin of the last known tip and of presentIDs, which no ref may reach.
func (c *clone) fetchCommits(git gitRunner, ids []string, presentIDs ...string) error {
	const maxNegotiationTips = 64 // They are arguments, and only reduce the download.
	presentIDs = slices.Clone(presentIDs[:min(len(presentIDs), maxNegotiationTips)])
	if knownTip := c.readKnownTip(); knownTip != "" {
		presentIDs = append(presentIDs, knownTip)
	}
	var options []string
	for _, id := range presentIDs {
		options = append(options, "--negotiation-tip="+id)
	}
	if len(options) > 0 {
		options = append(options, "--negotiation-tip=refs/*")
	}
	return fetchObjects(git, ids, options...)
}

// fetchTip fetches the commit of c.ref in origin. It returns "" if the ref does not exist.
func (c *clone) fetchTip() (string, error) {
	ids, err := c.listRemoteRefs()
	tip := ids[c.ref]
	if err != nil || tip == "" {
		return "", err
	}
	return tip, c.fetchCommits(c.git, []string{tip})
}

// fetchMissingFiles completes the tree of commit in a partial clone, since the private Git directory has no remote.
func (c *clone) fetchMissingFiles(commit string) error {
	for range 2 { // In a treeless clone, the first fetch gets the trees and the second the blobs.
		output, err := c.git.run("rev-list", "--objects", "--no-object-names", "--missing=print", "--no-walk", commit, "--")
		var missingIDs []string
		for _, line := range splitRecords(output, "\n") {
			if id, isMissing := strings.CutPrefix(line, "?"); isMissing {
				missingIDs = append(missingIDs, id)
			}
		}
		if err != nil || len(missingIDs) == 0 {
			return err
		}
		git := c.git.withSettings("fetch.negotiationAlgorithm=noop")
		if err := fetchObjects(git, missingIDs, "--filter=blob:none"); err != nil {
			return err
		}
	}
	return nil
}

// pushCommit sets c.ref in origin to commit, if the ref is at its parent previous, or is absent and previous is empty.
// Without that condition, a save would upload the history of a deleted workspace again.
func (c *clone) pushCommit(commit, previous string) error {
	_, err := c.git.withSettings("remote.origin.mirror=false").run("push", "--quiet", "--no-verify", "--no-signed",
		"--no-follow-tags", "--recurse-submodules=no", "--force-with-lease="+c.ref+":"+previous, "origin", commit+":"+c.ref)
	return err
}
