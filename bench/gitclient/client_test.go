package gitclient_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/peer/peertest"
	"gitfleet/bench/stockgit"
	"gitfleet/bench/workload"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/support/prerequisite"
)

const mainRef = "refs/heads/main"

var baseline = workload.NewBaseline(1, workload.Shape{FileCount: 48, CommitCount: 3})

func createRemote(t *testing.T, intercept peertest.Interceptor) gitclient.Remote {
	d := peertest.Start(t, intercept)
	created, err := gitclient.API{Endpoint: d.Nodes[0].Endpoint, Token: d.AdminToken}.CreateRepository("test/repository")
	require.NoError(t, err)
	return gitclient.Remote{Endpoint: d.Nodes[0].Endpoint, Name: created.Name, Token: created.Token}
}

func newPush(old, tip object.ID, pack []byte) gitclient.PushRequest {
	return gitclient.PushRequest{Updates: []gitclient.Update{{Ref: mainRef, Old: old, New: tip}}, Pack: pack}
}

// transcript records requests in a form that ignores optional newlines and the encoding of a pack.
type transcript struct {
	mutex       sync.Mutex
	lines       []string
	lastAddress string
}

func (t *transcript) addRequest(r *http.Request) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	header := maps.Clone(r.Header)
	header.Del("Content-Length")
	header.Del("User-Agent")
	header.Del("Accept-Encoding")
	header.Del("Accept-Language")
	t.lines = append(t.lines, fmt.Sprintln(r.Method, r.URL, header, "new connection:", r.RemoteAddr != t.lastAddress))
	t.lastAddress = r.RemoteAddr
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	if inflater, err := gzip.NewReader(bytes.NewReader(body)); err == nil {
		body, _ = io.ReadAll(inflater)
	}
	for kind, payload, rest, err := pktline.Cut(body); err == nil; kind, payload, rest, err = pktline.Cut(rest) {
		line, _, _ := strings.Cut(string(pktline.TrimNewline(payload)), "agent=")
		t.lines = append(t.lines, fmt.Sprint(kind, " ", line))
	}
}

// recordCommand returns the requests that command sends, without repeated lines.
func (t *transcript) recordCommand(command func()) []string {
	takeLines := func() (lines []string) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		lines, t.lines = t.lines, nil
		return lines
	}
	takeLines()
	command()
	return slices.Compact(takeLines())
}

func TestRemote_sendsTheRequestsOfGit(t *testing.T) {
	prerequisite.SkipIfShort(t)
	if version, err := stockgit.Run(".", nil, "version"); err != nil || !strings.HasPrefix(version, "git version 2.39.") {
		prerequisite.ReportMissing(t, "the client reproduces git 2.39; found %q", version)
	}
	for _, version := range []string{"version=0", "version=2"} {
		t.Run(version, func(t *testing.T) {
			var recorded transcript
			remote := createRemote(t, func(w http.ResponseWriter, r *http.Request, peer http.Handler) {
				recorded.addRequest(r)
				r.Header.Set("Git-Protocol", version)
				const stampPath = "/~stamp"
				if r.URL.RawQuery == "service=git-receive-pack" && r.Header.Get("Authorization") != "" && !strings.Contains(r.URL.Path, stampPath) {
					http.Redirect(w, r, strings.Replace(r.URL.RequestURI(), "/info/", stampPath+"/info/", 1), http.StatusFound)
					return
				}
				r.URL.Path = strings.Replace(r.URL.Path, stampPath, "", 1)
				peer.ServeHTTP(w, r)
			})
			compareWithGit(t, remote, &recorded)
		})
	}
}

func compareWithGit(t *testing.T, remote gitclient.Remote, recorded *transcript) {
	directory, branch, shallows := t.TempDir(), baseline.NewBranch(2), []object.ID{baseline.GetTip()}
	recordGit := func(arguments ...string) []string {
		return recorded.recordCommand(func() {
			_, err := stockgit.Run(directory, nil, arguments...)
			require.NoError(t, err)
		})
	}
	recordFetch := func(request gitclient.FetchRequest) []string {
		return recorded.recordCommand(func() {
			request.Pack = io.Discard
			result, err := remote.Fetch(request)
			require.NoError(t, err)
			require.Equal(t, branch.GetTip(), result.Tip)
		})
	}
	require.NoError(t, remote.Push(newPush(object.ID{}, baseline.GetTip(), baseline.Pack)))
	url := strings.Replace(remote.Endpoint.URL, "://", "://x:"+remote.Token+"@", 1) + "/" + remote.Name + ".git"
	require.Equal(t, recordGit("clone", "--depth=1", url, "."), recordFetch(gitclient.FetchRequest{Ref: "HEAD", Depth: 1}))

	for _, commitCount := range []int{gitclient.MaxHaves - 1, 1, 0} {
		haves := branch.ListHistory(branch.CountCommits(), gitclient.MaxHaves, true)
		if change := branch.PrepareChange(commitCount); commitCount > 0 {
			require.NoError(t, remote.Push(newPush(change.Old, change.New, change.Pack)))
			branch.AcceptChange(change)
		}
		require.Equal(t, recordGit("fetch"), recordFetch(gitclient.FetchRequest{Ref: mainRef, Haves: haves, Shallows: shallows}))
	}

	rewind := newPush(branch.GetTip(), baseline.GetTip(), branch.PrepareChange(0).Pack)
	rewind.Shallows = shallows
	actual := recorded.recordCommand(func() { require.NoError(t, remote.Push(rewind)) })
	require.NoError(t, remote.Push(newPush(baseline.GetTip(), branch.GetTip(), rewind.Pack)))
	require.Equal(t, recordGit("push", "--force", "origin", "main"), actual)
}

func TestRemote_Push_classifiesOutcomes(t *testing.T) {
	respond := func(status int, body string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/x-git-receive-pack-result")
			w.WriteHeader(status)
			fmt.Fprint(w, body)
		}
	}
	encodeReport := func(line string) string {
		report := pktline.AppendFlush(pktline.AppendLine(pktline.AppendLine(nil, "unpack ok"), line))
		return string(pktline.AppendBand(nil, pktline.DataBand, report))
	}
	type outcome struct{ isRefusal, isRejection, isUnknown, isViolation bool }
	for name, test := range map[string]struct {
		handler  http.HandlerFunc
		expected outcome
	}{
		"refusal":        {respond(http.StatusServiceUnavailable, ""), outcome{isRefusal: true}},
		"lost owner":     {respond(http.StatusGatewayTimeout, ""), outcome{isUnknown: true}},
		"aborted":        {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, outcome{isUnknown: true}},
		"rejection":      {respond(http.StatusOK, encodeReport("ng "+mainRef+" fetch first")+"0000"), outcome{isRejection: true}},
		"other ref":      {respond(http.StatusOK, encodeReport("ok refs/heads/other")+"0000"), outcome{isUnknown: true, isViolation: true}},
		"no final flush": {respond(http.StatusOK, encodeReport("ok "+mainRef)), outcome{isUnknown: true, isViolation: true}},
	} {
		t.Run(name, func(t *testing.T) {
			remote := createRemote(t, func(w http.ResponseWriter, r *http.Request, peer http.Handler) {
				if strings.HasSuffix(r.URL.Path, "/git-receive-pack") {
					peer = test.handler
				}
				peer.ServeHTTP(w, r)
			})
			err := remote.Push(newPush(object.ID{}, baseline.GetTip(), baseline.Pack))
			actual := outcome{
				gitclient.IsRefusal(err), gitclient.IsRejection(err), errors.Is(err, gitclient.ErrOutcomeUnknown), errors.Is(err, gitclient.ErrProtocol),
			}
			require.Equal(t, test.expected, actual, "error: %v", err)
		})
	}
}

func TestRemote_Push_largePackStaleValueAndDeletion(t *testing.T) {
	prerequisite.SkipIfShort(t)
	remote, large := createRemote(t, peertest.Forward), workload.NewBaseline(3, workload.Shape{FileCount: 800, CommitCount: 1})
	require.Greater(t, len(large.Pack), 1<<20)
	require.NoError(t, remote.Push(newPush(object.ID{}, large.GetTip(), large.Pack)))
	require.ErrorIs(t, remote.Push(newPush(object.ID{}, baseline.GetTip(), baseline.Pack)), gitclient.ErrStale)

	topic := gitclient.Update{Ref: "refs/heads/topic", New: baseline.GetTip()}
	require.NoError(t, remote.Push(gitclient.PushRequest{Updates: []gitclient.Update{topic}, Pack: baseline.Pack, IsAtomic: true}))
	require.NoError(t, remote.Push(gitclient.PushRequest{Updates: []gitclient.Update{{Ref: topic.Ref, Old: topic.New}}}))
	refs, err := remote.ListRefs()
	require.NoError(t, err)
	require.Equal(t, gitclient.Refs{{Name: "HEAD", ID: large.GetTip()}, {Name: mainRef, ID: large.GetTip()}}, refs)
}
