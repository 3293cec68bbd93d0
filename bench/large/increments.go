package large

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/stockgit"
	"gitfleet/internal/git/object"
)

const (
	mainRef = "refs/heads/main"
	// smallPushCount is the number of samples of a small push and of its fetch.
	smallPushCount = 50
)

// Increment is the mean cost of one operation on a repository that holds the dataset.
type Increment struct {
	Operation string
	Timing
}

// measureIncrements times fetches that are FetchDistances commits behind, and then pushes and
// fetches of one new commit. It needs the clone.
func (r Run) measureIncrements() (increments []Increment, err error) {
	for _, distance := range r.FetchDistances {
		fetch := Increment{Operation: fmt.Sprintf("fetch %d commits behind", distance)}
		if err := r.measureFetch(&fetch.Timing, distance); err != nil {
			return nil, err
		}
		increments = append(increments, fetch)
	}
	push, fetch := Increment{Operation: "push of one commit"}, Increment{Operation: "fetch of one commit"}
	for number := range smallPushCount {
		if err := errors.Join(r.measurePush(&push.Timing, number), r.measureFetch(&fetch.Timing, 1)); err != nil {
			return nil, err
		}
	}
	for _, total := range []Increment{push, fetch} {
		increments = append(increments, Increment{total.Operation, Timing{total.Elapsed / smallPushCount, total.ServerCPU / smallPushCount}})
	}
	return increments, nil
}

func (r Run) measurePush(timing *Timing, number int) error {
	commit := fmt.Sprintf("commit %[1]s\ncommitter Agent <agent@example.com> %[2]d +0000\ndata 0\nfrom %[1]s^0\nM 644 inline counter\ndata 8\n%07[3]d\n",
		mainRef, time.Now().Unix(), number)
	if _, err := stockgit.Run(r.CloneDirectory, strings.NewReader(commit), "fast-import", "--quiet"); err != nil {
		return err
	}
	return r.timePhase(timing, func() error {
		_, err := stockgit.Run(r.CloneDirectory, nil, "push", "--quiet", r.formatRemote(0, number), mainRef)
		return err
	})
}

// measureFetch fetches main for a client that lacks at least its newest distance commits.
func (r Run) measureFetch(timing *Timing, distance int) error {
	have, err := stockgit.Run(r.CloneDirectory, nil, "rev-list", "--max-count=1", fmt.Sprint("--skip=", distance), mainRef)
	if err != nil {
		return err
	}
	haveID, err := object.SHA1.ParseID([]byte(have))
	if err != nil {
		return fmt.Errorf("the dataset has no commit at distance %d: %w", distance, err)
	}
	received, err := os.Create(filepath.Join(r.CloneDirectory, "received"))
	if err != nil {
		return err
	}
	defer received.Close()
	remote := gitclient.Remote{Endpoint: r.Deployment.PickNode().Endpoint, Name: formatName(0), Token: r.Deployment.AdminToken}
	err = r.timePhase(timing, func() error {
		_, err := remote.Fetch(gitclient.FetchRequest{Ref: mainRef, Haves: []object.ID{haveID}, Pack: received})
		return err
	})
	if err != nil {
		return err
	}
	return r.verifyFetch(received, have)
}

// verifyFetch checks that the thin pack in received has every object of main that have lacks.
func (r Run) verifyFetch(received *os.File, have string) error {
	actual, err := r.listPackObjects(io.NewSectionReader(received, 0, math.MaxInt64))
	if err != nil {
		return err
	}
	expected, err := stockgit.Run(r.CloneDirectory, nil, "rev-list", "--objects", "--no-object-names", have+".."+mainRef)
	for id := range strings.FieldsSeq(expected) {
		if !actual[id] {
			return fmt.Errorf("the fetch after commit %s lacks object %s", have, id)
		}
	}
	return err
}

func (r Run) listPackObjects(thinPack io.Reader) (map[string]bool, error) {
	basePath := filepath.Join(r.CloneDirectory, "completed")
	defer os.Remove(basePath + ".pack")
	defer os.Remove(basePath + ".idx")
	if _, err := stockgit.Run(r.CloneDirectory, thinPack, "index-pack", "--stdin", "--fix-thin", basePath+".pack"); err != nil {
		return nil, err
	}
	index, err := os.Open(basePath + ".idx")
	if err != nil {
		return nil, err
	}
	defer index.Close()
	listing, err := stockgit.Run(r.CloneDirectory, index, "show-index")
	ids := map[string]bool{}
	for line := range strings.Lines(listing) {
		ids[strings.Fields(line)[1]] = true
	}
	return ids, err
}
