package scenario

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"time"
)

const startFilePollPeriod = 200 * time.Millisecond

// Start tells when load starts, so that several generators can start together. The zero value starts at once.
type Start struct {
	Time time.Time
	// File, unless it is empty, replaces Time. A generator creates it after its setup, and waits until it contains a Unix time.
	File string
}

func (s Start) getTime(ctx context.Context) (time.Time, error) {
	for s.File != "" {
		content, err := os.ReadFile(s.File)
		if errors.Is(err, fs.ErrNotExist) {
			err = createEmptyFile(s.File)
		}
		if err != nil {
			return time.Time{}, err
		}
		if len(content) > 0 {
			seconds, err := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64)
			if err != nil {
				return time.Time{}, fmt.Errorf("%s contains no Unix time: %w", s.File, err)
			}
			return time.Unix(seconds, 0), nil
		}
		if err := sleepUntil(ctx, time.Now().Add(startFilePollPeriod)); err != nil {
			return time.Time{}, err
		}
	}
	return s.Time, nil
}

// createEmptyFile does not truncate a file that another process has just written.
func createEmptyFile(path string) error {
	file, err := os.OpenFile(path, os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return file.Close()
}

// waitForStart is called after setup.
func (r *Run) waitForStart(ctx context.Context) error {
	start, err := r.Start.getTime(ctx)
	if err != nil {
		return err
	}
	if delay := time.Since(start); !start.IsZero() && delay > 0 {
		return fmt.Errorf("setup finished %v after the requested start time", delay)
	}
	return sleepUntil(ctx, start)
}
