package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/pflag"

	"gitfleet/internal/support/logqueue"
)

// logOptions configure the log that a node shares with its workers.
type logOptions struct {
	format *choice
	level  slog.Level
}

func (o *logOptions) addFlags(flags *pflag.FlagSet) {
	o.format = newChoice("json", "text")
	flags.TextVar(&o.level, "log-level", slog.LevelInfo, "minimum log `level`: debug, info, warn or error")
	flags.Var(o.format, "log-format", "format of the log on standard error")
}

func (o *logOptions) newLogger(nodeName string, output *logqueue.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: o.level}
	var handler slog.Handler = slog.NewJSONHandler(output, options)
	if o.format.value == "text" {
		handler = slog.NewTextHandler(output, options)
	}
	return slog.New(handler).With("node", nodeName)
}

// exportVariables sets the flags of the worker command, whose processes inherit the environment.
func (o *logOptions) exportVariables(nodeName string) error {
	return errors.Join(os.Setenv("GITFLEET_NAME", nodeName),
		os.Setenv("GITFLEET_LOG_FORMAT", o.format.value), os.Setenv("GITFLEET_LOG_LEVEL", o.level.String()))
}

// hasIncompleteLine reports whether output is a readable regular file whose last byte is not a newline.
// A process that exits while the file system is full leaves such a file.
func hasIncompleteLine(output *os.File) bool {
	info, err := output.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return false
	}
	file, err := os.Open(fmt.Sprint("/proc/self/fd/", output.Fd())) // output is usually write-only.
	if err != nil {
		return false
	}
	defer file.Close()
	var lastByte [1]byte
	_, err = file.ReadAt(lastByte[:], info.Size()-1)
	return err == nil && lastByte[0] != '\n'
}
