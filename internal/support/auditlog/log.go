// Package auditlog keeps each audit record in a file until the log output has taken it, so that
// the next process logs the records that a crash has interrupted.
package auditlog

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"gitfleet/internal/support/logqueue"
)

// Log is safe for concurrent use. A nil Log stores no files.
type Log struct {
	output *logqueue.Writer
	// files writes to a directoryWriter. Its queue keeps a hung disk from blocking requests.
	files *logqueue.Writer
	// queuedRecords has a reader for each record whose file waits for output.
	queuedRecords sync.RWMutex
}

// Open logs the records that an earlier process left in directory. output is that of the default logger.
// An unusable directory only causes warnings, because deletions must succeed on a full disk.
func Open(directory string, output *logqueue.Writer) *Log {
	writer := &directoryWriter{directory: directory, warning: rate.Sometimes{Interval: time.Minute}}
	l := &Log{output: output, files: logqueue.NewWriter(writer)}
	writer.reportError(os.MkdirAll(directory, 0o700))
	entries, err := os.ReadDir(directory)
	writer.reportError(err)
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		writer.reportError(err)
		record := &Record{log: l, fileName: entry.Name()}
		if attributes := decodeLastVersion(content); attributes != nil {
			if l.enqueueRecord(attributes) {
				record.discardAfterOutput()
			}
		} else if err == nil {
			record.Discard()
		}
	}
	return l
}

// enqueueRecord logs attributes. It returns false if the queue may have dropped the line.
func (l *Log) enqueueRecord(attributes []any) bool {
	if l == nil {
		slog.Info("audit", attributes...)
		return true
	}
	droppedCount := l.output.GetDroppedCount()
	slog.Info("audit", attributes...)
	return l.output.GetDroppedCount() == droppedCount
}

// decodeLastVersion returns the attributes of the last complete line of content, or nil.
func decodeLastVersion(content []byte) []any {
	for _, line := range slices.Backward(bytes.Split(content, []byte("\n"))) {
		var attributes []any
		if json.Unmarshal(line, &attributes) == nil {
			return attributes
		}
	}
	return nil
}

// removalTimeout keeps a hung disk from blocking Flush.
const removalTimeout = 5 * time.Second

// Flush waits until the output has taken the written records, and up to removalTimeout for the removal of their files.
// Otherwise the next process would repeat them. It does not wait for space on the disk of the output.
func (l *Log) Flush() {
	if l == nil {
		return
	}
	l.queuedRecords.Lock()
	defer l.queuedRecords.Unlock()
	removed := make(chan struct{})
	go func() {
		l.files.Flush()
		close(removed)
	}()
	select {
	case <-removed:
	case <-time.After(removalTimeout):
	}
}

// Record is the audit record of one change. Its last call is Write or Discard.
// Its attributes are alternating keys and values, all of type string.
type Record struct {
	log *Log
	// fileName is empty before the first Save.
	fileName string
}

// NewRecord returns a record that has no file yet.
func (l *Log) NewRecord() *Record { return &Record{log: l} }

// Save sets the attributes that the next process logs if this one ends now. It does not sync the file.
func (r *Record) Save(attributes ...any) {
	if r.log == nil {
		return
	}
	if r.fileName == "" {
		r.fileName = rand.Text()
	}
	line, _ := json.Marshal(append(slices.Clip(attributes), "saved_at", time.Now())) // Strings cannot fail.
	_, _ = r.log.files.Write(slices.Concat([]byte(r.fileName+fileNameTerminator+"\n"), line))
}

// Write logs attributes. If the queue drops the line, the file stays for the next process.
func (r *Record) Write(attributes ...any) {
	isQueued := r.log.enqueueRecord(attributes)
	if r.log == nil || isQueued && r.log.output.IsEmpty() {
		r.Discard()
		return
	}
	r.Save(attributes...)
	if isQueued {
		r.discardAfterOutput()
	}
}

func (r *Record) discardAfterOutput() {
	r.log.queuedRecords.RLock()
	go func() {
		if r.log.output.FlushUnlessDiskIsFull() {
			defer r.log.queuedRecords.RUnlock()
		} else {
			r.log.queuedRecords.RUnlock()
			r.log.output.Flush()
		}
		r.Discard()
	}()
}

// Discard removes what Save has stored.
func (r *Record) Discard() {
	if r.fileName != "" {
		_, _ = r.log.files.Write([]byte(r.fileName))
	}
}

const fileNameTerminator = "/"

type directoryWriter struct {
	directory string
	warning   rate.Sometimes
}

// Write appends what follows fileNameTerminator in command to the file whose name precedes it.
// A command that is only a name removes that file.
func (w *directoryWriter) Write(command []byte) (int, error) {
	name, data, hasData := bytes.Cut(command, []byte(fileNameTerminator))
	if path := filepath.Join(w.directory, string(name)); hasData {
		w.reportError(appendToFile(path, data))
	} else {
		w.reportError(os.Remove(path))
	}
	return len(command), nil
}

func (w *directoryWriter) reportError(err error) {
	if err != nil {
		w.warning.Do(func() { slog.Warn("a crash can lose or repeat audit records", "error", err) })
	}
}

func appendToFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}
