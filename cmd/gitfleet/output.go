package main

import (
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"
	"time"
)

// printResult prints result as JSON with --json. Otherwise printText writes tab-separated columns.
func (s *session) printResult(result any, printText func(table io.Writer)) error {
	if s.printsJSON {
		encoder := json.NewEncoder(s.output)
		encoder.SetIndent("", "  ")
		return encoder.Encode(result)
	}
	table := tabwriter.NewWriter(s.output, 0, 0, 2, ' ', 0)
	printText(table)
	return table.Flush()
}

// printDone reports an action without a response body, as "deleted NAME" or {"deleted": NAME}.
func (s *session) printDone(action, subject string) error {
	return s.printResult(map[string]string{action: subject}, func(table io.Writer) { fmt.Fprintln(table, action, subject) })
}

func (s *session) printProgress(format string, arguments ...any) {
	fmt.Fprintf(s.diagnostics, format+"\n", arguments...)
}

func formatTime(timestamp *time.Time) string {
	if timestamp == nil {
		return "never"
	}
	return timestamp.Format(time.RFC3339)
}
