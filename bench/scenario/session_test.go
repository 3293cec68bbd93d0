package scenario

import (
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/bench/peer/peertest"
	"gitfleet/bench/report"
	"gitfleet/bench/verify"
	"gitfleet/bench/workload"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/support/prerequisite"
)

func TestSessionSteps_haveTheMixOfTheMainJob(t *testing.T) {
	counts := map[step]int{}
	for _, current := range sessionSteps {
		counts[current]++
	}
	require.Equal(t, map[step]int{
		stepFork: 1, stepClone: 1, stepPush: 54, stepFetchLastCommit: 54, stepFetchRound: 18, stepFetchNothing: 71, stepDelete: 1,
	}, counts)
}

func TestSpreadEvenly_keepsTheMixInAShortWindow(t *testing.T) {
	const sessionCount, stepsPerSession = 1000, 20
	forkCount := 0
	for index := range uint64(sessionCount) {
		for offset := range stepsPerSession {
			if sessionSteps[(spreadEvenly(index, len(sessionSteps))+offset)%len(sessionSteps)] == stepFork {
				forkCount++
			}
		}
	}
	require.InDelta(t, sessionCount*stepsPerSession/len(sessionSteps), forkCount, 3)
}

func TestRun_runOpenLoop_chargesAStallToQueuedRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		begin := time.Now()
		arrivals := &schedule{next: begin, rate: 1000, random: rand.New(rand.NewPCG(1, 0))}
		latencies := report.Histogram{}
		new(Run).runOpenLoop(t.Context(), arrivals, begin.Add(10*time.Second), func(start time.Time) error {
			// The server is stalled for the first 2 of 10 simulated seconds.
			err := sleepUntil(t.Context(), begin.Add(2*time.Second))
			latencies.Add(time.Since(start))
			return err
		})
		require.InEpsilon(t, 10_000, latencies.CountSamples(), 0.05)
		require.InEpsilon(t, time.Second, latencies.GetQuantile(0.9), 0.1)
	})
}

func TestAgent_runStep_separatesWrongAnswersFromUnavailability(t *testing.T) {
	prerequisite.SkipIfShort(t)
	refuse := func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	abort := func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }
	afterApplying := func(respond peertest.Interceptor) peertest.Interceptor {
		return func(w http.ResponseWriter, r *http.Request, peer http.Handler) {
			peer.ServeHTTP(peertest.DiscardResponse(w), r)
			respond(w, r, peer)
		}
	}
	sendReport := func(line string) peertest.Interceptor {
		return func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			w.Header().Set("Content-Type", "application/x-git-receive-pack-result")
			lines := pktline.AppendFlush(pktline.AppendLine(pktline.AppendLine(nil, "unpack ok"), line))
			_, _ = w.Write(pktline.AppendFlush(pktline.AppendBand(nil, pktline.DataBand, lines)))
		}
	}
	for name, test := range map[string]struct {
		handleFirstPush peertest.Interceptor
		expected        []report.Outcome
	}{
		"no fault":              {peertest.Forward, nil},
		"refused":               {refuse, []report.Outcome{report.Refused}},
		"request lost":          {abort, []report.Outcome{report.Failed}},
		"response lost":         {afterApplying(abort), []report.Outcome{report.Failed}},
		"refused but applied":   {afterApplying(refuse), []report.Outcome{report.Refused, report.Wrong}},
		"acknowledged but lost": {sendReport("ok " + mainRef), []report.Outcome{report.Wrong}},
		"rejected for no cause": {sendReport("ng " + mainRef + " fetch first"), []report.Outcome{report.Wrong}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Equal(t, test.expected, runFirstRound(t, test.handleFirstPush))
		})
	}
}

// runFirstRound returns the outcomes, other than report.Completed, of the start of a session.
func runFirstRound(t *testing.T, handleFirstPush peertest.Interceptor) (outcomes []report.Outcome) {
	var hasPushed atomic.Bool
	peer := peertest.Start(t, func(w http.ResponseWriter, r *http.Request, peer http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/session-1.git/git-receive-pack") && !hasPushed.Swap(true) {
			handleFirstPush(w, r, peer)
		} else {
			peer.ServeHTTP(w, r)
		}
	})
	run := &Run{Deployment: peer, Recorder: report.NewRecorder("session", "peer"), namespace: "test", clones: verify.NewCloneChecker()}
	sessions := &sessionRun{
		Session: &Session{Shape: workload.Shape{FileCount: 100, CommitCount: 2}},
		run:     run, baselines: make([]*workload.Baseline, 1), parents: make([]string, 1),
	}
	require.NoError(t, sessions.createParent(t.Context(), 0))
	for a := sessions.newAgent(); a.branch.CountCommits() <= pushesPerRound && len(outcomes) < 5; {
		outcome := classifyError(a.runStep(run, time.Now()))
		if outcome != report.Completed {
			outcomes = append(outcomes, outcome)
		}
		if outcome == report.Wrong {
			break
		}
	}
	return outcomes
}
