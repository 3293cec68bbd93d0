package workload

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/stockgit"
	"gitfleet/internal/git/object"
	"gitfleet/internal/support/wait"
	"gitfleet/test/faults/history"
)

// gitInterval separates the actions of each loop that runs the installed git.
const gitInterval = 500 * time.Millisecond

// The patterns match the output of git.
var (
	gitStatusPattern = regexp.MustCompile(`returned error: (\d+)`)
	gitStalePattern  = regexp.MustCompile(`\[rejected\].*\((fetch first|stale info)\)`)
	// gitRefusalPattern matches every other claim that a push was not applied. "unable to access" is a failed GET.
	gitRefusalPattern = regexp.MustCompile(`unable to access|not found|returned error: (4\d\d|503)|was not applied|\[remote rejected\]`)
	// gitUnauthorizedPattern needs the body of the 401: git prints only its second line if the connection breaks after the challenge.
	gitUnauthorizedPattern = regexp.MustCompile(`(?s)remote: .*Authentication failed`)
	gitDefectPattern       = regexp.MustCompile(`did not send all necessary objects|unresolved delta|already resolved|fsck error`)
)

// gitRepository is a bare repository of the installed git.
type gitRepository struct{ directory string }

func initGitRepository(directory string) (gitRepository, error) {
	local := gitRepository{directory}
	_, err := local.runGit(nil, "init", "--bare", "--template=")
	return local, err
}

func (g gitRepository) runGit(input []byte, arguments ...string) (string, error) {
	options := []string{
		"-c", "http.lowSpeedLimit=1", "-c", fmt.Sprint("http.lowSpeedTime=", gitclient.DefaultTimeout.Seconds()),
		"-c", "fetch.fsckObjects=true", "-c", "maintenance.auto=false", "-c", "core.fsync=none", "-c", "core.compression=0",
	}
	output, err := stockgit.Run(g.directory, bytes.NewReader(input), append(options, arguments...)...)
	if err == nil {
		return output, nil
	}
	if match := gitStatusPattern.FindStringSubmatch(err.Error()); match != nil {
		statusCode, _ := strconv.Atoi(match[1]) // The pattern matches only digits.
		err = &gitclient.HTTPError{Status: statusCode, Body: err.Error()}
	} else if gitUnauthorizedPattern.MatchString(err.Error()) {
		err = &gitclient.HTTPError{Status: http.StatusUnauthorized, Body: err.Error()}
	}
	return "", err
}

// pushRef is a compare-and-swap of the ref name. It returns what a user would conclude from git's output.
func (g gitRepository) pushRef(remote, name, oldID, newID string) (history.Outcome, error) {
	_, err := g.runGit(nil, "push", "--force-with-lease="+name+":"+oldID, remote, newID+":"+name)
	switch {
	case err == nil:
		return history.OK, nil
	case gitStalePattern.MatchString(err.Error()):
		return history.Stale, err
	case gitclient.IsRefusal(err) || gitRefusalPattern.MatchString(err.Error()):
		return history.Failed, err
	}
	return history.Unknown, err
}

func (r *repository) getGitURL(baseURL string) string {
	return strings.Replace(baseURL, "://", "://git:"+r.token+"@", 1) + "/" + r.name
}

// repeatGitAction calls run with a new local repository until the session ends. The error of run
// is one of this machine, and becomes a defect, so that a missing git does not pass.
func (s *session) repeatGitAction(run func(*session, gitRepository) error) {
	for wait.Sleep(s.ctx, gitInterval) {
		if err := s.runGitAction(run); err != nil {
			s.recordOperation(history.Operation{Kind: history.Push, Outcome: history.Failed, Start: s.getTime(), Defect: "the Git client cannot run"}, err)
		}
	}
}

func (s *session) runGitAction(run func(*session, gitRepository) error) error {
	if !s.writeMutex.TryRLock() {
		return nil
	}
	defer s.writeMutex.RUnlock()
	directory, err := os.MkdirTemp("", "gitfleet-client-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	local, err := initGitRepository(directory)
	if err != nil {
		return err
	}
	return run(s, local)
}

func (s *session) pushWithGit(local gitRepository) error {
	fileBytes := smallFileBytes
	if s.random.IntN(10) == 0 {
		fileBytes = []int{rowFileBytes, largeFileBytes}[s.random.IntN(2)]
	}
	target := s.permanent[s.random.IntN(len(s.permanent))]
	_, err := s.fetchAndPush(local, target, s.pickEndpoint(), pushOptions{refs: s.pickBranch(), fileBytes: fileBytes}, "--depth=1")
	return err
}

// fetchAndPush adds a commit to one branch. It records the fetch as a read, and returns the last operation.
func (s *session) fetchAndPush(local gitRepository, target *repository, endpoint *gitclient.Endpoint, options pushOptions, fetchOptions ...string) (*history.Operation, error) {
	ref := options.refs[0]
	name, remote := history.RefNames[ref], target.getGitURL(endpoint.URL)
	read := s.beginOperation(history.Read, target, endpoint)
	var refs gitclient.Refs
	_, err := local.runGit(nil, append([]string{"fetch", "--quiet", remote, "+" + name + ":" + name}, fetchOptions...)...)
	if err == nil {
		tip, err := local.resolveRef(name)
		if err != nil {
			return nil, err
		}
		refs, read.Refs[ref] = gitclient.Refs{{Name: name, ID: tip}}, tip.String()
	} else if !strings.Contains(err.Error(), "couldn't find remote ref") {
		read.Outcome, read.Defect = history.Failed, gitDefectPattern.FindString(err.Error())
		return s.recordOperation(read, err), nil
	}
	read.Ref = &ref
	s.recordOperation(read, nil)

	body, updates := s.buildPush(target, refs, options)
	if _, err := local.runGit(body.Pack, "unpack-objects"); err != nil {
		return nil, err
	}
	push := s.beginOperation(history.Push, target, endpoint)
	push.Outcome, err = local.pushRef(remote, name, updates[0].Old, updates[0].New)
	push.Updates, updates[0].IsRejected = updates, push.Outcome == history.Stale
	if err != nil && missingPattern.MatchString(err.Error()) {
		push.Defect = history.MissingObjectsDefect
	}
	return s.recordOperation(push, err), nil
}

func (g gitRepository) resolveRef(name string) (object.ID, error) {
	text, err := g.runGit(nil, "rev-parse", "--verify", name)
	if err != nil {
		return object.ID{}, err
	}
	return object.SHA1.ParseID([]byte(text))
}

func (s *session) createRetainedRepository(prefix string) (*repository, error) {
	created, operation := s.createRepository(history.Operation{Kind: history.Create, Name: s.generateName(prefix)})
	if created == nil {
		return nil, fmt.Errorf("create a repository: %s", operation)
	}
	s.retained.addItem(created)
	return created, nil
}
