package main

import (
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/bench/large/dataset"
	"gitfleet/bench/report"
	"gitfleet/bench/scenario"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/test/testcluster"
)

// workTreeCases check out files, so their test uses a smaller repository.
var workTreeCases = []string{"session", "sparse-diff"}

func runEvaluation(t *testing.T, source string, cases []string, arguments string) ([]*report.Report, string) {
	path := filepath.Join(t.TempDir(), "reports.json")
	output, err := runBench(t, append(strings.Fields("evaluation "+arguments), "--cases", strings.Join(cases, ","), "--repository", source, "--json", path, "--data-dir", t.TempDir(),
		"--port", strconv.Itoa(testcluster.ReservePorts(t)), "--targets", testcluster.GetExecutable(t)+",peer")...)
	require.NoError(t, err, output)
	reports, err := report.ReadFile(path)
	require.NoError(t, err)
	return reports, output
}

func TestEvaluation_runsEveryCaseOnGitfleetAndThePeer(t *testing.T) {
	t.Parallel()
	source, err := dataset.Cache{Directory: t.TempDir(), Scale: 0.0005}.Prepare("history")
	require.NoError(t, err)
	cases := slices.DeleteFunc(scenario.ListEvaluationCases(), func(name string) bool { return slices.Contains(workTreeCases, name) })
	reports, output := runEvaluation(t, source, cases, "--samples=2 --listed-forks=3 --pushes=3 --idle=0s --forks=4 --commits=2 --clients=2 --seed=1")
	require.Len(t, reports, 4)
	for index := 0; index < len(reports); index += 2 {
		cases, batch := reports[index], reports[index+1]
		require.Empty(t, append(cases.Errors, batch.Errors...))
		require.Positive(t, cases.Operations["incremental: fetch 10 behind, first"].PackBytes, output)
		require.EqualValues(t, 3, cases.Operations["ls-remote: ls-remote"].Outcomes[report.Completed], output)
		require.EqualValues(t, 4, batch.Operations["push"].Outcomes[report.Completed], output)
	}
}

func TestEvaluation_runsSessionsOnGitfleetAndThePeer(t *testing.T) {
	t.Parallel()
	source := gittest.NewRepository(t, object.SHA1)
	source.AddCommits(60, 3, 40)
	reports, output := runEvaluation(t, source.Directory, workTreeCases, "--rounds=1 --diff-forks=2 --seed=1")
	require.Len(t, reports, 2)
	for _, cases := range reports {
		require.Empty(t, cases.Errors)
		require.Positive(t, cases.Operations["session: blobless diff"].PackBytes, output)
		require.EqualValues(t, 2, cases.Operations["sparse-diff: diff"].Outcomes[report.Completed], output)
	}
}
