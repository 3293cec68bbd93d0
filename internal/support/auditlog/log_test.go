package auditlog

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/logqueue"
)

func openLog(t *testing.T, directory string, output io.Writer) *Log {
	previous, queue := slog.Default(), logqueue.NewWriter(output)
	t.Cleanup(func() { slog.SetDefault(previous) })
	slog.SetDefault(slog.New(slog.NewTextHandler(queue, nil)))
	return Open(directory, queue)
}

func listFiles(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	return paths
}

func TestOpen_logsTheLastCompleteVersionOnce(t *testing.T) {
	var output bytes.Buffer
	directory := t.TempDir()
	crashed := openLog(t, directory, io.Discard)
	interrupted, refused, logged := crashed.NewRecord(), crashed.NewRecord(), crashed.NewRecord()
	for _, record := range []*Record{interrupted, refused, logged} {
		record.Save("version", "first")
	}
	interrupted.Save("version", "second")
	refused.Discard()
	logged.Write("version", "third")
	crashed.Flush()
	crashed.files.Flush()
	require.NoError(t, appendToFile(filepath.Join(directory, interrupted.fileName), []byte("\n[\"version\",\"trunc")))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "empty"), nil, 0o600))

	restarted := openLog(t, directory, &output)
	restarted.Flush()
	restarted.files.Flush()
	require.Regexp(t, `^time=\S+ level=INFO msg=audit version=second saved_at=\S+\n$`, output.String())
	require.Empty(t, listFiles(t, directory))
}

func TestRecord_Write_keepsTheFileUntilTheOutputResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		directory := t.TempDir()
		log := openLog(t, directory, output)
		log.NewRecord().Write("method", "EXPIRE")
		synctest.Wait()
		require.Len(t, listFiles(t, directory), 1)
		require.NoError(t, reader.Close())
		synctest.Wait()
		require.Empty(t, listFiles(t, directory))
	})
}

func TestRecord_Write_logsWithAnUnusableDirectory(t *testing.T) {
	var output bytes.Buffer
	log := openLog(t, filepath.Join(os.DevNull, "audit"), &output)
	record := log.NewRecord()
	record.Save("outcome", "unknown")
	record.Write("outcome", "applied")
	log.Flush()
	log.files.Flush()
	require.Contains(t, output.String(), "msg=audit outcome=applied")
}
