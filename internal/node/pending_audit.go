package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"gitfleet/internal/support/logqueue"
)

// logPendingAuditRecords logs the records that release 06eae7c has left in directory, and then removes it.
// A file stays for the next start until output, which is that of the default logger, has taken its line.
func logPendingAuditRecords(directory string, output *logqueue.Writer) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		err = errors.Join(err, logPendingAuditRecord(filepath.Join(directory, entry.Name()), output))
	}
	if err == nil {
		err = os.Remove(directory)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("pending audit records of an earlier release remain for the next start", "directory", directory, "error", err)
	}
}

// logPendingAuditRecord logs the last complete line of the file, which is a JSON array of keys and values.
func logPendingAuditRecord(path string, output *logqueue.Writer) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	droppedCount := output.GetDroppedCount()
	for _, line := range slices.Backward(bytes.Split(content, []byte("\n"))) {
		var attributes []any
		if json.Unmarshal(line, &attributes) == nil {
			slog.Info("audit", attributes...)
			break
		}
	}
	if output.Flush(); output.GetDroppedCount() != droppedCount {
		return errors.New("the log output has dropped a line")
	}
	return os.Remove(path)
}
