package workload

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"

	"gitfleet/test/faults/history"
	"gitfleet/test/lossyproxy"
)

// register is a ref that is used by one action, and may return to an earlier value.
type register struct {
	*session
	local gitRepository
	name  string
}

// loseReport has git update, create or delete a new ref, and closes its connection instead of
// delivering the report. Before that, another client reads the ref and usually restores its old value.
func (s *session) loseReport(local gitRepository) error {
	nodeURL := s.pickEndpoint().URL
	target, err := url.Parse(nodeURL)
	if err != nil || target.Scheme != "http" {
		return err
	}
	entries, first := s.commits.appendCommit(nil, s.random, nil, smallFileBytes)
	entries, second := s.commits.appendCommit(entries, s.random, first, smallFileBytes)
	if _, err := local.runGit(encodePack(6, entries), "unpack-objects"); err != nil {
		return err
	}
	values := []string{"", first.id.String(), second.id.String()}
	order := s.random.Perm(len(values))
	oldID, newID, restoresValue := values[order[0]], values[order[1]], s.random.IntN(4) > 0

	address := target.Host
	if s.random.IntN(2) == 0 {
		server := startHTTPProxy(target)
		defer server.Close()
		address = server.Listener.Addr().String()
	}
	r := register{s, local, fmt.Sprint("refs/registers/", s.serial.Add(1))}
	if oldID != "" && !r.swapValue(s.pickEndpoint().URL, "", oldID) {
		return nil
	}
	lossy, err := lossyproxy.Start(address)
	if err != nil {
		return err
	}
	otherURL := s.pickEndpoint().URL
	var isWithheld atomic.Bool
	lossy.LoseNextReport(func() {
		isWithheld.Store(true)
		if value, isKnown := r.readValue(otherURL); isKnown && value == newID && restoresValue {
			r.swapValue(otherURL, newID, oldID)
			// The copy must not pass for the push of this command, which sends none.
			_, _ = local.runGit(nil, "push", "--dry-run", s.registers.getGitURL(otherURL), "+"+first.id.String()+":"+r.name)
		}
	})
	swap := r.beginOperation(history.SwapRegister, nodeURL, oldID, newID)
	swap.Outcome, err = local.pushRef(s.registers.getGitURL("http://"+lossy.Address), r.name, oldID, newID)
	swap.IsReportWithheld = isWithheld.Load()
	s.recordOperation(swap, err)
	lossy.Close()
	// The deletion keeps the advertisement short.
	if value, _ := r.readValue(s.pickEndpoint().URL); value != "" {
		r.swapValue(otherURL, value, "")
	}
	return nil
}

// startHTTPProxy returns a proxy that keeps its client's connection open, so git resends a push through it.
func startHTTPProxy(target *url.URL) *httptest.Server {
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{MaxIdleConnsPerHost: -1}
	proxy.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	return httptest.NewServer(proxy)
}

func (r register) beginOperation(kind history.Kind, baseURL, oldID, newID string) history.Operation {
	return history.Operation{
		Kind: kind, Name: r.registers.name, Repo: r.registers.id, URL: baseURL, Start: r.getTime(),
		Register: history.RegisterAccess{Name: r.name, Old: oldID, New: newID},
	}
}

func (r register) swapValue(baseURL, oldID, newID string) (isAcknowledged bool) {
	operation := r.beginOperation(history.SwapRegister, baseURL, oldID, newID)
	var err error
	operation.Outcome, err = r.local.pushRef(r.registers.getGitURL(baseURL), r.name, oldID, newID)
	return r.recordOperation(operation, err).Outcome == history.OK
}

func (r register) readValue(baseURL string) (value string, isKnown bool) {
	operation := r.beginOperation(history.ReadRegister, baseURL, "", "")
	output, err := r.local.runGit(nil, "ls-remote", r.registers.getGitURL(baseURL), r.name)
	value, _, _ = strings.Cut(output, "\t")
	operation.Register.Old, operation.Register.New = value, value
	return value, r.recordOperation(operation, err).Outcome == history.OK
}
