// Command endpoints times every REST endpoint and CLI subcommand on a fork of each given
// repository, one request at a time, and prints a Markdown table in milliseconds.
//
//	GITFLEET_URL=... GITFLEET_TOKEN=... go run ./bench/endpoints bench/small bench/large
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"gitfleet/api"
	"gitfleet/client"
)

// operation is one row of the table. run receives the number of the repetition.
type operation struct {
	label string
	run   func(repetition int) error
}

func main() {
	repeatCount := flag.Int("repeat", 21, "repetitions of each operation")
	executable := flag.String("gitfleet", "bin/gitfleet", "path of the gitfleet binary")
	flag.Parse()
	if err := printTable(context.Background(), flag.Args(), *executable, *repeatCount); err != nil {
		fmt.Fprintln(os.Stderr, "endpoints:", err)
		os.Exit(1)
	}
}

func printTable(ctx context.Context, repositories []string, executable string, repeatCount int) error {
	if len(repositories) == 0 || repeatCount < 1 {
		return errors.New("expected at least one repository name and a positive -repeat")
	}
	admin, err := client.New(client.Config{URLs: strings.Split(os.Getenv("GITFLEET_URL"), ","), Token: os.Getenv("GITFLEET_TOKEN")})
	if err != nil {
		return fmt.Errorf("GITFLEET_URL: %w", err)
	}
	var rows []string
	for _, name := range repositories {
		s := &subject{ctx: ctx, admin: admin, executable: executable, namespace: "endpoints-" + rand.Text()[:8]}
		if err := s.forkAndInspect(name); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		for i, operation := range s.listOperations() {
			cell, err := measureOperation(operation, repeatCount)
			if err != nil {
				return fmt.Errorf("%s on %s: %w", operation.label, name, err)
			}
			if i == len(rows) {
				rows = append(rows, "| "+operation.label+" |")
			}
			rows[i] += " " + cell + " |"
		}
		if _, err := admin.DeleteNamespace(ctx, s.namespace, nil); err != nil {
			return err
		}
	}
	fmt.Printf("| median (maximum), ms | %s |\n|%s\n%s\n", strings.Join(repositories, " | "), strings.Repeat(" --- |", len(repositories)+1), strings.Join(rows, "\n"))
	return nil
}

func measureOperation(operation operation, repeatCount int) (string, error) {
	durations := make([]float64, repeatCount)
	for i := range durations {
		start := time.Now()
		if err := operation.run(i); err != nil {
			return "", err
		}
		durations[i] = 1000 * time.Since(start).Seconds()
	}
	slices.Sort(durations)
	return fmt.Sprintf("%.1f (%.1f)", durations[repeatCount/2], durations[repeatCount-1]), nil
}

// forkAndInspect forks parent and selects the commits and the file that the operations use.
func (s *subject) forkAndInspect(parent string) error {
	s.name = s.namespace + "/subject"
	if _, err := s.admin.ForkRepository(s.ctx, parent, api.ForkRequest{Name: s.name, TTLSeconds: ttlSeconds}); err != nil {
		return err
	}
	commits, err := client.Collect(s.admin.ListCommits(s.ctx, s.name, ""))
	if err != nil {
		return err
	}
	s.tip, s.middle, s.root = commits[0].ID, commits[len(commits)/2].ID, commits[len(commits)-1].ID
	for file, err := range s.admin.ListChangedFiles(s.ctx, s.name, s.root, s.tip) {
		if s.filePath = file.Path; err != nil || file.NewMode == "100644" {
			return err
		}
	}
	return errors.New("no file was written after the first commit")
}
