package scenario

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/stockgit"
	"gitfleet/bench/verify"
	"gitfleet/bench/workload"
	"gitfleet/internal/git/object"
)

// Landing has every client land commits of different files on one branch, without ever fetching.
type Landing struct {
	Load
	// Mode is the repository's setting landing. If it is empty, the server's default applies.
	Mode string
}

// Execute implements Scenario.
func (s *Landing) Execute(ctx context.Context, run *Run) error {
	target, err := run.createRepository(ctx, run.formatName("landing"))
	if err != nil {
		return err
	}
	if s.Mode != "" {
		err := retryStep(ctx, func() error {
			a := run.beginAttempt("update", target.name, time.Now())
			_, err := a.getAPI().Call(http.MethodPatch, "/v1/repos/"+target.name, map[string]string{"landing": s.Mode})
			return a.recordResult(err)
		})
		if err != nil {
			return err
		}
	}
	base, branch := workload.NewDisjointBase(), ownedRef{repository: target, name: mainRef}
	if err := retryStep(ctx, func() error { return run.pushPack(&branch, base.New, base.Pack, time.Now()) }); err != nil {
		return err
	}
	var lastNumber atomic.Int64
	var results sync.Map // The number of a commit -> the error of its landing
	err = run.applyLoad(ctx, s.Load, func(_ int, start time.Time) error {
		number := int(lastNumber.Add(1))
		change := base.NewDisjointCommit(number)
		a := run.beginAttempt("land", target.name, start)
		err := a.getRemote(target.token).Push(gitclient.PushRequest{Updates: []gitclient.Update{{Ref: "refs/land/main", New: change.New}}, Pack: change.Pack})
		results.Store(number, err)
		if gitclient.IsRejection(err) {
			err = verify.Errorf("%v", err)
		}
		return a.recordResult(err)
	})
	if err != nil {
		return err
	}
	if err := run.checkLandings(target, &results); err != nil {
		return err
	}
	return run.cleanUpRepository(ctx, target.name)
}

// checkLandings clones target with real git. Each acknowledged landing must be there once, with its file, and no refused one.
func (r *Run) checkLandings(target repository, results *sync.Map) error {
	directory, err := os.MkdirTemp("", "gitfleet-landing-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	a := r.beginAttempt("clone", target.name, time.Now())
	if err := a.runGit(directory, nil, "clone", "--bare", placeholderURL, "."); err != nil {
		return err
	}
	counts := map[string]int{}
	// In date order, git takes quadratic time for the merged commits, which all have one time.
	for _, arguments := range [][]string{{"commit-graph", "write", "--reachable"}, {"log", "--topo-order", "--no-merges", "--format=%s"}, {"ls-tree", "-r", "HEAD"}} {
		output, err := stockgit.Run(directory, nil, arguments...)
		if err != nil {
			return err
		}
		for line := range strings.SplitSeq(output, "\n") {
			counts[line]++
		}
	}
	for key, value := range results.Range {
		number := key.(int)
		landingErr, _ := value.(error)
		filePath, content := workload.FormatDisjointFile(number)
		blob, err := object.SHA1.ComputeID(object.TypeBlob, content)
		if err != nil {
			return err
		}
		commitCount, fileCount := counts[strconv.Itoa(number)], counts[fmt.Sprintf("100644 blob %s\t%s", blob, path.Join(filePath[:]...))]
		if commitCount != fileCount || landingErr == nil && commitCount == 0 || gitclient.IsRefusal(landingErr) && commitCount > 0 {
			return verify.Errorf("landing %d ended with %v, and has %d commits and %d files", number, landingErr, commitCount, fileCount)
		}
	}
	return nil
}
