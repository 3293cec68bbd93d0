package deployment

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
)

func TestCPUMeter_Update_countsExitedChildren(t *testing.T) {
	prerequisite.SkipIfShort(t)
	// The shell only waits. Its child spins until the kernel ends it after one second of CPU time.
	leader := exec.Command("sh", "-c", "read start; (ulimit -t 1; while :; do :; done); echo; read stop")
	leader.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := leader.StdinPipe()
	require.NoError(t, err)
	output, err := leader.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, leader.Start())
	meter := (&Deployment{Nodes: []*Node{{ID: "n0", PID: leader.Process.Pid}}}).NewCPUMeter()
	fmt.Fprintln(input)
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	used := meter.Update()["n0"]
	fmt.Fprintln(input)
	require.NoError(t, leader.Wait())
	require.InDelta(t, 1, used.Seconds(), 0.5)
}

func TestCPUMeter_Update_survivesFailedScrapesAndRemoteRestart(t *testing.T) {
	const format = "# comment\nprocess_cpu_seconds_total %v\ngitfleet_worker_cpu_seconds_total %v\nother_total 99\n"
	responses := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, <-responses) }))
	defer server.Close()
	d := NewRemote([]string{server.URL}, "token")
	require.NoError(t, d.Resolve(time.Minute, nil))
	responses <- ""
	meter := d.NewCPUMeter()
	for _, step := range []struct {
		response string
		expected time.Duration
	}{
		{fmt.Sprintf(format, 100, 50), 0},
		{fmt.Sprintf(format, 102, 51), 3 * time.Second},
		{"", 3 * time.Second},
		{fmt.Sprintf(format, 103, 51), 4 * time.Second},
		{fmt.Sprintf(format, 1.5, 0.5), 6 * time.Second},
	} {
		responses <- step.response
		require.Equal(t, step.expected, meter.Update()[server.URL])
	}
}
