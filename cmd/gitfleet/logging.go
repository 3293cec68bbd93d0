package main

import (
	"errors"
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
