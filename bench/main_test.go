package main

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"
	_ "unsafe"

	"github.com/stretchr/testify/require"

	"gitfleet/bench/neighbour"
	"gitfleet/bench/report"
	"gitfleet/test/testcluster"
)

//go:linkname maxArrivalDelay gitfleet/bench/scenario.maxArrivalDelay
var maxArrivalDelay time.Duration

// TestMain lets the launcher start the test binary as the peer, and as a tenant.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && (os.Args[1] == "peer" || os.Args[1] == neighbour.CommandName) {
		main()
		return
	}
	// A machine that is slower than the rate of an open loop then sends every request late, instead of dropping some.
	maxArrivalDelay = time.Hour
	testcluster.RunTests(m)
}

func runBench(t *testing.T, arguments ...string) (string, error) {
	var output strings.Builder
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&output)
	root.SetErr(&output)
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

// runScenario runs the space-separated arguments with small repositories on newly started targets.
func runScenario(t *testing.T, arguments, targets string, flags ...string) (output string, reports []*report.Report) {
	path := filepath.Join(t.TempDir(), "reports.json")
	if !strings.HasPrefix(arguments, "landing") {
		flags = append(flags, "--files=48", "--commits=3")
	}
	flags = append(flags, "--seed=1", "--json", path,
		"--port", strconv.Itoa(testcluster.ReservePorts(t)), "--data-dir", t.TempDir(), "--targets", targets)
	output, err := runBench(t, append(strings.Fields(arguments), flags...)...)
	require.NoError(t, err, output)
	reports, err = report.ReadFile(path)
	require.NoError(t, err)
	return output, reports
}

func TestScenarios_runOnGitfleetAndThePeer(t *testing.T) {
	t.Parallel()
	for arguments, targetSuffix := range map[string]string{
		"session --sessions=8 --clients=4 --baselines=2 --batch-setup --warmup=0s --duration=2s":          "",
		"hot-repository --clients=2 --random-files=3 --branches=5 --fetchers=2 --warmup=0s --duration=1s": "",
		"hot-repository --clients=4 --rate=50 --warmup=0s --duration=2s":                                  "+tls",
		"hot-branch --clients=4 --warmup=0s --duration=2s":                                                "",
		"burst --forks=6 --clients=2 --push-to-head":                                                      "",
		"burst --forks=3 --clients=2 --clone=blobless":                                                    "",
		"populate --forks=6 --clients=2 --push":                                                           "",
		"operations --samples=1 --large-files=100 --large-commits=5":                                      "",
	} {
		t.Run(arguments, func(t *testing.T) {
			t.Parallel()
			output, reports := runScenario(t, arguments, testcluster.GetExecutable(t)+targetSuffix+",peer"+targetSuffix)
			require.Contains(t, output, "per server core")
			require.Len(t, reports, 2)
			for _, result := range reports {
				require.Empty(t, result.Errors)
				require.Positive(t, result.Total.Outcomes[report.Completed], output)
				require.Positive(t, result.SumServerCores(), output)
			}
		})
	}
}

func TestFleet_reportsThreeWindows(t *testing.T) {
	t.Parallel()
	arguments := "fleet --nodes=4 --server-cpus= --sessions=8 --clients=4 --warmup=0s --duration=1s --open-loop-duration=1s --kill-duration=2s"
	output, reports := runScenario(t, arguments, testcluster.GetExecutable(t)+"+tls")
	require.Len(t, reports, 3)
	require.Contains(t, output, "while n3 is killed")
	require.Empty(t, reports[1].Errors)
	for _, result := range reports[:2] {
		require.Positive(t, result.Total.Outcomes[report.Completed], output)
	}
}

func TestSlowNode_reportsEveryPhase(t *testing.T) {
	t.Parallel()
	arguments := "slow-node --nodes=3 --cluster-shards=4 --server-cpus= --pin-nodes=false --speed=1 --sessions=8 --clients=4 --rate=50 --warmup=0s " +
		"--healthy-duration=300ms --onset-duration=300ms --duration=300ms --recovery-duration=300ms"
	output, reports := runScenario(t, arguments, testcluster.GetExecutable(t))
	require.Regexp(t, `(?s)healthy +all .*onset +all .*slow +healthy .*recovery +all `, output)
	require.Positive(t, reports[0].Total.Outcomes[report.Completed], output)
}

func TestMixed_reportsEveryKindOfLoad(t *testing.T) {
	t.Parallel()
	arguments := "mixed --nodes=3 --server-cpus= --sessions=8 --clients=4 --warmup=0s --duration=500ms --scale=0.001 --forks=4 --burst-duration=1s --clone-clients=2 --writers=2"
	output, reports := runScenario(t, arguments, testcluster.GetExecutable(t)+"+tls", "--dataset-dir", t.TempDir())
	require.Contains(t, output, "0 refused, 0 failed")
	operations := reports[1].Operations
	require.EqualValues(t, 4, operations["burst: clone depth-1"].Outcomes[report.Completed])
	for _, name := range []string{"burst: push", "race: push won", "large push"} {
		require.Positive(t, operations[name].Outcomes[report.Completed], name)
	}
}

func TestBackup_restoresWhatWasPushedMeanwhile(t *testing.T) {
	t.Parallel()
	arguments := strings.Fields("backup --forks=20 --scale=0.001 --samples=1 --shards=2 --restored-shards=3 --checkpoint-wait=0s --duration=0s")
	output, err := runBench(t, append(arguments, "--gitfleet", testcluster.GetExecutable(t),
		"--port", strconv.Itoa(testcluster.ReservePorts(t)), "--data-dir", t.TempDir(), "--dataset-dir", t.TempDir())...)
	require.NoError(t, err, output)
	require.Contains(t, output, "21 repositories have a tip from the time of the backup")
}

func TestNeighbours_runsEveryTenant(t *testing.T) {
	t.Parallel()
	arguments := "neighbours --scale=0.002 --rate=50 --sessions=8 --clients=4 --warmup=0s --duration=200ms"
	output, reports := runScenario(t, arguments, testcluster.GetExecutable(t))
	for _, name := range neighbour.ListNames() {
		require.Regexp(t, "(?m)^"+name+" +0 ", output)
	}
	require.NotContains(t, output, "tenant: ")
	for _, result := range reports {
		require.Empty(t, result.Errors)
	}
}

func TestSoak_writesItsResults(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "output")
	arguments := "soak --nodes=3 --duration=3s --rate=20 --sessions=8 --max-ttl=1s --fault-interval=1s --sample-interval=1s --files=48 --commits=3 --seed=1"
	output, err := runBench(t, append(strings.Fields(arguments), "--output-dir", directory,
		"--port", strconv.Itoa(testcluster.ReservePorts(t)), "--binary", testcluster.GetExecutable(t))...)
	require.NoError(t, err, output)
	require.Contains(t, output, "Node memory (MiB): reference")
	for _, name := range []string{"samples.csv", "soak.svg", "report.json"} {
		require.FileExists(t, filepath.Join(directory, name))
	}
}

func TestCold_reportsActorsOfBothLoops(t *testing.T) {
	t.Parallel()
	_, reports := runScenario(t, "cold --sessions=4 --clients=2 --warmup=0s --duration=300ms", testcluster.GetExecutable(t))
	require.Len(t, reports, 2)
	for _, result := range reports {
		require.Equal(t, 4, result.Actors.RepositoryCount)
	}
}

func TestRootCommand_rejectsInvalidInput(t *testing.T) {
	t.Setenv(tokenVariable, "token")
	for arguments, expected := range map[string]string{
		"session --sessions=0":           "expected a positive integer",
		"session --urls=no-scheme":       "http[s]://HOST:PORT",
		"session --cluster=missing.json": "no such file",
		"soak --nodes=2":                 "expected at least 3",
		"soak --duration=1s":             "--sample-interval is 10s",
		"soak --output-dir=.":            "file exists",
		"merge main_test.go":             "parse main_test.go",
	} {
		_, err := runBench(t, strings.Fields(arguments)...)
		require.ErrorContains(t, err, expected)
	}
}

func TestLargePushes_runsWithoutWrongAnswer(t *testing.T) {
	t.Parallel()
	arguments := "large-pushes --pushes=2 --rounds=1 --scale=0.002 --sessions=4 --rate=50 --warmup=0s --duration=100ms"
	output, _ := runScenario(t, arguments, testcluster.GetExecutable(t), "--dataset-dir", t.TempDir())
	require.Contains(t, output, "whole run: 0 wrong answers")
}

func TestOverload_reportsPeaksAndOpenLoop(t *testing.T) {
	t.Parallel()
	_, reports := runScenario(t, "overload --factor=0.5 --sessions=8 --warmup=0s --duration=300ms", testcluster.GetExecutable(t))
	require.Len(t, reports, 3)
	require.Contains(t, reports[2].Scenario, "overload at 0.5 times the peak")
}

func TestLanding_landsEveryCommitAtItsFirstAttempt(t *testing.T) {
	t.Parallel()
	for _, option := range []string{"", "--landing=rebase"} {
		output, reports := runScenario(t, "landing --warmup=0s --duration=1s "+option, testcluster.GetExecutable(t))
		require.Empty(t, reports[0].Errors)
		require.Positive(t, reports[0].Total.Outcomes[report.Completed], output)
	}
}

func TestSession_forksAndKeepsExistingParents(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	t.Setenv(tokenVariable, cluster.AdminToken)
	const session = "session --parents=shared/base --sessions=4 --clients=2 --batch-setup --warmup=0s --duration=200ms"
	for _, arguments := range []string{"populate --name=shared/base --seed=1 --forks=1", session, session} {
		output, err := runBench(t, append(strings.Fields(arguments), "--files=48", "--commits=3", "--urls", cluster.Nodes[0].URL)...)
		require.NoError(t, err, output)
		require.Contains(t, output, "whole run: 0 wrong answers")
	}
}

func TestRebalance_waitsForTheLiveNodes(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	t.Setenv(tokenVariable, cluster.AdminToken)
	// Nothing listens at the second URL, which the health checks exclude.
	urls := cluster.Nodes[0].URL + ",http://127.0.0.1:" + strconv.Itoa(testcluster.ReservePorts(t))
	output, err := runBench(t, "rebalance", "--urls", urls, "--check-readiness", "--interval=100ms")
	require.NoError(t, err, output)
	require.Regexp(t, `3 of 3 nodes live; leaderships \d+/\d+/\d+; .*\nbalanced\n$`, output)
	require.NotContains(t, output, "refused")
	_, err = runBench(t, "rebalance", "--urls", urls, "--live-nodes=4", "--duration=100ms")
	require.ErrorContains(t, err, "did not have 4 live nodes")
}
