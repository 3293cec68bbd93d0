package workload

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"

	"gitfleet/api"
	"gitfleet/bench/gitclient"
	"gitfleet/client"
	"gitfleet/internal/git/lfs"
	"gitfleet/internal/support/status"
	"gitfleet/test/faults/history"
)

// lfsInterval is the number of Git actions for each that runs useLFS.
const lfsInterval = 4

var lfsClient = &http.Client{Timeout: retryTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

// lfsObject is generated again for each use.
type lfsObject struct {
	seed byte
	name string
	size int
}

func (o lfsObject) generate() ([]byte, lfs.Pointer) {
	content := make([]byte, o.size)
	_, _ = rand.NewChaCha8(sha256.Sum256(append([]byte(o.name), o.seed))).Read(content) // It never fails.
	return content, lfs.Pointer{OID: sha256.Sum256(content), Size: int64(o.size)}
}

// lfsExpectation follows from acknowledged requests: the repository name has the objects present, and none of absent.
// Like the landingTargets, it is outside the workload's namespace.
type lfsExpectation struct {
	name            string
	present, absent []lfsObject
}

// useLFS uploads objects before and after a whole and a restricted fork, and then collects and purges the parent.
// It stops at the first request that fails.
func (s *session) useLFS(gitRepository) error {
	prefix := fmt.Sprint(s.getLandingNamespace(), "/lfs-", s.serial.Add(1))
	parent, whole, restricted := &lfsExpectation{name: prefix}, &lfsExpectation{name: prefix + "-whole"}, &lfsExpectation{name: prefix + "-restricted"}
	admin, err := s.newClient(s.config.AdminToken)
	if err != nil {
		return err
	}
	defer admin.CloseIdleConnections()
	if s.random.IntN(lfsInterval) > 0 || s.rollback.Load() != nil || !s.supportsAdoption(admin) {
		return nil
	}
	if _, err := admin.CreateRepository(s.ctx, api.CreateRequest{Name: parent.name}); err != nil {
		return nil
	}
	expectations := []*lfsExpectation{parent}
	defer func() {
		for _, expected := range expectations {
			s.lfsExpectations.addItem(expected)
			_ = s.checkLFSObjects(expected) // The audit repeats a check that a fault has prevented.
		}
	}()
	start, isCommitted := s.commitLFSObject(admin, parent, "")
	if !isCommitted {
		return nil
	}
	if _, isCommitted = s.commitLFSObject(admin, parent, start); !isCommitted {
		return nil
	}
	whole.present, restricted.present, restricted.absent = parent.present[:2:2], parent.present[:1:1], parent.present[1:2:2]
	for expected, commit := range map[*lfsExpectation]string{whole: "", restricted: start} {
		if _, err := admin.ForkRepository(s.ctx, parent.name, api.ForkRequest{Name: expected.name, Commit: commit}); err != nil {
			return nil
		}
		expectations = append(expectations, expected)
	}
	if _, isCommitted = s.commitLFSObject(admin, restricted, start); !isCommitted {
		return nil
	}
	whole.absent, parent.absent = restricted.present[1:], restricted.present[1:]
	if s.random.IntN(2) == 0 {
		expectations = expectations[1:]
		_ = admin.PurgeRepository(s.ctx, parent.name) // The forks keep their objects with any outcome.
	}
	_, _ = admin.CollectGarbage(s.ctx, expectations[s.random.IntN(len(expectations))].name, api.GarbageCollectionRequest{Prune: api.PruneNow})
	return nil
}

// commitLFSObject uploads a new object, and then commits its pointer on the commit parent.
func (s *session) commitLFSObject(admin *client.Client, target *lfsExpectation, parent string) (id string, isCommitted bool) {
	added := lfsObject{name: target.name, seed: byte(len(target.present)), size: []int{smallFileBytes, smallFileBytes, rowFileBytes, 2 * largeFileBytes}[s.random.IntN(4)]}
	content, pointer := added.generate()
	upload := s.repeatUntilAnswered(func() *history.Operation {
		operation := history.Operation{Kind: history.CheckLFS, Start: s.getTime(), URL: s.pickEndpoint().URL, Message: "upload to " + target.name}
		statusCode, _, err := s.sendLFS(http.MethodPut, operation.URL, target.name, pointer, content)
		if statusCode != http.StatusOK {
			operation.Outcome = history.Failed
		}
		if err == nil && statusCode != http.StatusOK {
			operation.Defect = fmt.Sprint("a valid upload has the status ", statusCode)
		}
		return s.recordOperation(operation, err)
	})
	if upload.Outcome != history.OK {
		return "", false
	}
	target.present = append(target.present, added)
	commit, err := admin.CreateCommit(s.ctx, target.name, api.CommitRequest{
		ExpectedParent: parent, Message: commitMessage, Author: api.Signature{Name: authorName, Email: authorEmail},
		Changes: []api.FileChange{{Path: "model", ContentBase64: pointer.Encode()}},
	})
	if err != nil {
		return "", false
	}
	return commit.ID, true
}

// sendLFS transfers the object of pointer. It returns an error for a status that asks for a repetition.
func (s *session) sendLFS(method, baseURL, name string, pointer lfs.Pointer, content []byte) (statusCode int, body []byte, _ error) {
	url := fmt.Sprintf("%s/%s.git/info/lfs/objects/%s?size=%d", baseURL, name, pointer.OID, pointer.Size)
	request, err := http.NewRequestWithContext(context.WithoutCancel(s.ctx), method, url, bytes.NewReader(content))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Authorization", "Bearer "+s.config.AdminToken)
	response, err := lfsClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err == nil && (response.StatusCode == http.StatusTooManyRequests || response.StatusCode >= http.StatusInternalServerError) {
		err = newLFSFailure(response.StatusCode, body)
	}
	return response.StatusCode, body, err
}

// newLFSFailure returns a gitclient.HTTPError only for overload. LFS also reports faults with status 429,
// and the checks of partial failures must not exempt those.
func newLFSFailure(statusCode int, body []byte) error {
	var failure api.LFSError
	if json.Unmarshal(body, &failure) == nil && failure.Reason == string(status.Overloaded) {
		return &gitclient.HTTPError{Status: statusCode, Body: string(body)}
	}
	return fmt.Errorf("status %d: %.300s", statusCode, body)
}

// checkLFSObjects records whether each download agrees with expected. It returns the error of one that stays unanswered.
func (s *session) checkLFSObjects(expected *lfsExpectation) (err error) {
	for statusCode, objects := range map[int][]lfsObject{http.StatusOK: expected.present, http.StatusNotFound: expected.absent} {
		for _, object := range objects {
			content, pointer := object.generate()
			download := s.repeatUntilAnswered(func() *history.Operation {
				operation := history.Operation{Kind: history.CheckLFS, Start: s.getTime(), URL: s.pickEndpoint().URL, Message: "download from " + expected.name}
				actualCode, body, err := s.sendLFS(http.MethodGet, operation.URL, expected.name, pointer, nil)
				if err != nil {
					operation.Outcome = history.Failed
				} else if actualCode != statusCode || statusCode == http.StatusOK && !bytes.Equal(body, content) {
					operation.Defect = fmt.Sprintf("LFS object %s has status %d and %d bytes, expected status %d", pointer.OID, actualCode, len(body), statusCode)
				}
				return s.recordOperation(operation, err)
			})
			if download.Outcome != history.OK {
				err = fmt.Errorf("the download failed: %s", download)
			}
		}
	}
	return err
}

func (s *session) auditLFSObjects() (err error) {
	for _, expected := range s.lfsExpectations.copyItems() {
		err = errors.Join(err, s.checkLFSObjects(expected))
	}
	return err
}
