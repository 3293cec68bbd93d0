package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"gitfleet/bench/gitclient"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
)

// LFSTransfers compares the upload of a large LFS object with the push of the same bytes as a blob, and the
// CPU time of its download with that of a TLS server that sends from memory.
type LFSTransfers struct {
	ObjectBytes, RoundCount int
	Output                  io.Writer
}

// Execute implements Scenario.
func (s *LFSTransfers) Execute(ctx context.Context, run *Run) error {
	client := run.newLFSClient()
	defer client.http.CloseIdleConnections()
	target, err := run.createRepository(ctx, run.formatName("weights"))
	if err != nil {
		return err
	}
	return run.measureWindow(func() error {
		var content lfsContent
		for round := range s.RoundCount {
			content = run.generateLFSContent(round, s.ObjectBytes)
			growthBytes, err := run.measureMemoryGrowth(func() error { return client.transfer(ctx, "LFS upload", http.MethodPut, target, content) })
			if err := errors.Join(err, run.pushBlob(target, round, content.data)); err != nil {
				return err
			}
			fmt.Fprintf(s.Output, "the memory of a node grew by at most %d MiB during the upload\n", growthBytes>>20)
		}
		return s.measureDownloads(ctx, client, target, content)
	})
}

func (s *LFSTransfers) measureDownloads(ctx context.Context, client lfsClient, target repository, content lfsContent) error {
	download := func(count int) error {
		return runTasks(ctx, count, 1, func(ctx context.Context, _ int) error {
			return client.transfer(ctx, "LFS download", http.MethodGet, target, content)
		})
	}
	const downloadCount = 10
	if err := download(downloadCount); err != nil { // The third replicas finish meanwhile.
		return err
	}
	meter := client.run.Deployment.NewCPUMeter()
	err := download(downloadCount)
	gigabytes := float64(downloadCount*s.ObjectBytes) / 1e9
	used := meter.Sum().Seconds() / gigabytes
	reference, referenceErr := measureTLSServer(downloadCount * int64(s.ObjectBytes))
	fmt.Fprintf(s.Output, "a download takes %.3f CPU seconds per GB, and TLS from memory %.3f: ratio %.2f\n", used, reference.Seconds()/gigabytes, used*gigabytes/reference.Seconds())
	return errors.Join(err, referenceErr)
}

// measureTLSServer returns the CPU time of a thread that writes one buffer to a TLS connection until that has received size bytes.
func measureTLSServer(size int64) (time.Duration, error) {
	used := make(chan time.Duration, 1)
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		var start, end unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start) // The clock exists.
		writer.Header().Set("Content-Length", fmt.Sprint(size))
		for buffer, remaining := make([]byte, 256<<10), size; remaining > 0; remaining -= int64(len(buffer)) {
			_, _ = writer.Write(buffer[:min(remaining, int64(len(buffer)))]) // The client reports a failure.
		}
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end)
		used <- time.Duration(end.Nano() - start.Nano())
	}))
	defer server.Close()
	response, err := server.Client().Get(server.URL)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return <-used, err
}

// pushBlob pushes a tag of a blob with content. The latency omits the pack's compression.
func (r *Run) pushBlob(target repository, serial int, content []byte) error {
	id, err := object.SHA1.ComputeID(object.TypeBlob, content)
	if err != nil {
		return err
	}
	data := pack.AppendChecksum(pack.AppendObject(pack.AppendHeader(nil, 1), object.TypeBlob, content), object.SHA1)
	a := r.beginAttempt("pack push", target.name, time.Now())
	return a.recordResult(a.getRemote(target.token).Push(gitclient.PushRequest{Updates: []gitclient.Update{{Ref: fmt.Sprint("refs/tags/blob-", serial), New: id}}, Pack: data}))
}

// measureMemoryGrowth returns the greatest rise of the anonymous memory of a local node during task.
func (r *Run) measureMemoryGrowth(task func() error) (growthBytes int64, _ error) {
	readMemory := func(pid int) int64 {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // A remote node counts as 0.
		_, rest, _ := strings.Cut(string(status), "RssAnon:")
		text, _, _ := strings.Cut(rest, "kB")
		kibibytes, _ := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
		return kibibytes << 10
	}
	initial := map[int]int64{}
	for _, node := range r.Deployment.Nodes {
		initial[node.PID] = readMemory(node.PID)
	}
	result := make(chan error)
	go func() { result <- task() }()
	for ticks := time.Tick(20 * time.Millisecond); ; {
		select {
		case err := <-result:
			return growthBytes, err
		case <-ticks:
			for pid, initialBytes := range initial {
				growthBytes = max(growthBytes, readMemory(pid)-initialBytes)
			}
		}
	}
}
