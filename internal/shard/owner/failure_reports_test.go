package owner

import (
	"context"
	"log"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/fork"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/repodb"
)

// captureWarnings returns a function that reads what has been logged at warn level or above.
func captureWarnings(t *testing.T) func() string { return captureLog(t, slog.LevelWarn) }

func captureLog(t *testing.T, level slog.Level) func() string {
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	previous := slog.Default()
	slog.SetDefault(slog.New(slog.NewTextHandler(file, &slog.HandlerOptions{Level: level})))
	t.Cleanup(func() {
		slog.SetDefault(previous)
		log.SetOutput(os.Stderr) // SetDefault has redirected it.
		require.NoError(t, file.Close())
	})
	return func() string {
		content, _ := os.ReadFile(file.Name())
		return string(content)
	}
}

// sumFailures adds the series of a counter whose result is not "ok" and whose task, if any, is task.
func sumFailures(name, task string) (sum float64) {
	families, _ := prometheus.DefaultGatherer.Gather()
	for _, family := range families {
		for _, series := range family.Metric {
			labels := map[string]string{}
			for _, label := range series.Label {
				labels[label.GetName()] = label.GetValue()
			}
			if family.GetName() == name && labels["task"] == task && labels["result"] != "ok" {
				sum += series.Counter.GetValue()
			}
		}
	}
	return sum
}

func TestMaintenance_countsEveryFailureAndLogsTheFirst(t *testing.T) {
	const metric = "gitfleet_shard_background_tasks_total"
	readWarnings, initialCount := captureWarnings(t), sumFailures(metric, "collection")
	l := startLeader(t, func(context.Context, *fork.PinCall) (*actorapi.Empty, error) {
		return nil, status.Errorf(status.Overloaded, "the shard refuses every call")
	})
	require.NoError(t, addDeletedFork(l, model.NewRepoID(1), 2))

	waitUntil(t, func() bool { return sumFailures(metric, "collection") >= initialCount+2 })
	require.Regexp(t, `level=WARN .* task=collection shard=1 error=.*the shard refuses every call`, readWarnings())
	require.Equal(t, 1, strings.Count(readWarnings(), "task=collection"))
}

func TestCheckpoint_countsAndLogsFailure(t *testing.T) {
	metricNames := []string{"gitfleet_shard_checkpoints_total", "gitfleet_raft_checkpoint_errors_total"}
	initialCounts := []float64{sumFailures(metricNames[0], ""), sumFailures(metricNames[1], "")}
	readWarnings, directory := captureWarnings(t), t.TempDir()
	l, id := startLeaderInDirectory(t, directory, nil), model.NewRepoID(1)
	// A regular file takes the path of the directory of the shard's databases.
	databaseDirectory := repodb.GetShardDirectory(directory, 1)
	require.NoError(t, os.MkdirAll(filepath.Dir(databaseDirectory), 0o700))
	require.NoError(t, os.WriteFile(databaseDirectory, nil, 0o600))
	for _, command := range []*catalog.Command{{Create: &model.Repository{State: model.RepoState{ID: id}, Name: "a/b"}}, {Commit: &catalog.Commit{Repo: id}}} {
		_, err := l.Propose(command)
		require.NoError(t, err)
	}

	require.Error(t, l.Group.Checkpoint(t.Context()))
	require.Contains(t, readWarnings(), `level=WARN msg="checkpoint failed" shard=1`)
	for index, name := range metricNames {
		require.Greater(t, sumFailures(name, ""), initialCounts[index], name)
	}
}
