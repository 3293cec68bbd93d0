package scenario

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/verify"
	"gitfleet/internal/git/lfs"
)

const cachedBytesMetric = "gitfleet_cache_filled_bytes_total"

// lfsContent is incompressible.
type lfsContent struct {
	data     []byte
	pointer  lfs.Pointer
	checksum uint32
}

func (r *Run) generateLFSContent(serial, size int) lfsContent {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256(binary.BigEndian.AppendUint64(fmt.Append(nil, serial), r.Seed))).Read(data) // It never fails.
	return lfsContent{data, lfs.Pointer{OID: sha256.Sum256(data), Size: int64(size)}, crc32.ChecksumIEEE(data)}
}

// lfsClient keeps its connections, as git-lfs does for the objects of one command.
type lfsClient struct {
	run  *Run
	http *http.Client
}

func (r *Run) newLFSClient() lfsClient {
	transport := &http.Transport{TLSClientConfig: r.Deployment.Nodes[0].Endpoint.TLS.Clone(), MaxIdleConnsPerHost: maxSetupClients}
	if transport.TLSClientConfig != nil {
		transport.TLSClientConfig.ServerName = ""
	}
	return lfsClient{r, &http.Client{Transport: transport}}
}

// transfer uploads content, or downloads and verifies it, as operation. It repeats a refused request.
func (c lfsClient) transfer(ctx context.Context, operation, method string, target repository, content lfsContent) error {
	return retryStep(ctx, func() error {
		a := c.run.beginAttempt(operation, target.name, time.Now())
		a.IsAuxiliary = true
		url := fmt.Sprintf("%s/%s.git/info/lfs/objects/%s?size=%d", a.node.URL, target.name, content.pointer.OID, content.pointer.Size)
		var body io.Reader
		if method == http.MethodPut {
			body = bytes.NewReader(content.data)
		}
		request, err := http.NewRequestWithContext(ctx, method, url, body)
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+target.token)
		response, err := c.http.Do(request)
		if err != nil {
			return a.recordResult(err)
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			message, _ := io.ReadAll(response.Body) // The status suffices.
			return a.recordResult(&gitclient.HTTPError{Status: response.StatusCode, Body: string(message)})
		}
		checksum := crc32.NewIEEE()
		if _, err = io.Copy(checksum, response.Body); err == nil && method == http.MethodGet && checksum.Sum32() != content.checksum {
			err = verify.Errorf("LFS object %s of %s has other bytes", content.pointer.OID, target.name)
		}
		return a.recordResult(err)
	})
}

// LFSBurst measures sessions alone, and then while ForkCount forks download one LFS object at once.
type LFSBurst struct {
	Session
	ForkCount, ObjectBytes int
	Output                 io.Writer
}

// Execute implements Scenario.
func (s *LFSBurst) Execute(ctx context.Context, run *Run) error {
	client, content := run.newLFSClient(), run.generateLFSContent(0, s.ObjectBytes)
	defer client.http.CloseIdleConnections()
	parent, err := run.createRepository(ctx, run.formatName("weights"))
	if err == nil {
		err = client.transfer(ctx, "LFS upload", http.MethodPut, parent, content)
	}
	forks, cachedBefore := make([]repository, s.ForkCount), run.sumMetric(cachedBytesMetric) // A burst of forks prefetches.
	if err == nil {
		err = runTasks(ctx, s.ForkCount, maxSetupClients, func(ctx context.Context, index int) (err error) {
			forks[index], err = run.forkWithRetries(ctx, parent.name, run.formatName("weights-%d", index))
			return err
		})
	}
	if err != nil {
		return err
	}
	return s.runSessions(ctx, run, func(sessions *sessionRun, load Load) error {
		var phase atomic.Pointer[Run]
		phase.Store(run.withLabel("alone"))
		step := func(_ int, start time.Time) error { return sessions.runStep(phase.Load(), start) }
		return run.applyLoadDuring(ctx, load, step, func(ctx context.Context) error {
			if err := sleepUntil(ctx, time.Now().Add(s.Warmup+s.Duration)); err != nil {
				return err
			}
			phase.Store(run.withLabel("with downloads"))
			start := time.Now()
			err := runTasks(ctx, s.ForkCount, s.ForkCount, func(ctx context.Context, index int) error {
				return client.transfer(ctx, "LFS download", http.MethodGet, forks[index], content)
			})
			fmt.Fprintf(s.Output, "%d downloads took %.1f s; %.2f copies of the object entered the caches of %d nodes\n", s.ForkCount,
				time.Since(start).Seconds(), (run.sumMetric(cachedBytesMetric)-cachedBefore)/float64(s.ObjectBytes), len(run.Deployment.Nodes))
			return err
		})
	})
}

func (r *Run) sumMetric(name string) (sum float64) {
	for _, node := range r.Deployment.Nodes {
		sum += r.Deployment.SumMetrics(node, name)
	}
	return sum
}

// LFSObjects uploads ObjectCount small LFS objects to one repository, and compares its forks with those of an empty one.
type LFSObjects struct{ ObjectCount, ClientCount int }

// Execute implements Scenario.
func (s *LFSObjects) Execute(ctx context.Context, run *Run) error {
	const objectBytes, forkCount = 1000, 500
	client, parents := run.newLFSClient(), map[string]repository{}
	defer client.http.CloseIdleConnections()
	for _, label := range []string{"empty", "full"} {
		var err error
		if parents[label], err = run.createRepository(ctx, run.formatName("%s", label)); err != nil {
			return err
		}
	}
	return run.measureWindow(func() error {
		err := runTasks(ctx, s.ObjectCount, s.ClientCount, func(ctx context.Context, index int) error {
			return client.transfer(ctx, "LFS upload", http.MethodPut, parents["full"], run.generateLFSContent(index, objectBytes))
		})
		for index := 0; index < forkCount && err == nil; index++ {
			var fork repository
			for _, label := range []string{"empty", "full"} {
				if err == nil {
					fork, err = run.withLabel(label).forkRepository(parents[label].name, run.formatName("%s-%d", label, index), time.Now())
				}
			}
			if err == nil {
				err = client.transfer(ctx, "LFS download from a fork", http.MethodGet, fork, run.generateLFSContent(index*s.ObjectCount/forkCount, objectBytes))
			}
		}
		return err
	})
}
