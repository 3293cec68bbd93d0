package main

import (
	"context"
	"fmt"
	"io"
	"iter"
	"math"
	"os/exec"
	"path"
	"strconv"
	"strings"

	"gitfleet/api"
	"gitfleet/client"
)

// ttlSeconds removes the repositories of a run that fails.
const ttlSeconds = 3600

// subject is the fork that the operations run on.
type subject struct {
	ctx                         context.Context
	admin                       *client.Client
	executable, namespace, name string
	tip, middle, root, filePath string
	tokenIDs                    []string
}

// listOperations returns the operations in an order in which each finds what it deletes.
func (s *subject) listOperations() []operation {
	ctx, admin := s.ctx, s.admin
	getName := func(prefix string, i int) string { return fmt.Sprint(s.namespace, "/", prefix, i) }
	return []operation{
		{"create", func(i int) error {
			return getError(admin.CreateRepository(ctx, api.CreateRequest{Name: getName("empty", i), TTLSeconds: ttlSeconds}))
		}},
		{"fork", func(i int) error {
			return getError(admin.ForkRepository(ctx, s.name, api.ForkRequest{Name: getName("fork", i), TTLSeconds: ttlSeconds}))
		}},
		{"fork at a commit", func(i int) error {
			return getError(admin.ForkRepository(ctx, s.name, api.ForkRequest{Name: getName("task", i), Commit: s.middle, TTLSeconds: ttlSeconds}))
		}},
		{"get", func(int) error { return getError(admin.GetRepository(ctx, s.name)) }},
		{"placement", func(int) error { return getError(admin.GetPlacement(ctx, s.name)) }},
		{"update", func(int) error {
			return getError(admin.UpdateRepository(ctx, s.name, api.UpdateRequest{DenyForcePush: new(true)}))
		}},
		{"list, one page", func(int) error { return readItems(admin.ListRepositories(ctx, s.namespace), 1) }},
		{"delete", func(i int) error { return admin.DeleteRepository(ctx, getName("fork", i)) }},
		{"refs, all", func(int) error { return readItems(admin.ListRefs(ctx, s.name, ""), math.MaxInt) }},
		{"log, one page", func(int) error { return readItems(admin.ListCommits(ctx, s.name, ""), 1) }},
		{"log, all", func(int) error { return readItems(admin.ListCommits(ctx, s.name, ""), math.MaxInt) }},
		{"commit by abbreviated id", func(int) error { return getError(admin.GetCommit(ctx, s.name, s.middle[:12])) }},
		{"tree", func(int) error { return readItems(admin.ListTree(ctx, s.name, "", path.Dir(s.filePath)), 1) }},
		{"raw file", func(int) error { return readStream(admin.OpenFile(ctx, s.name, "", s.filePath)) }},
		{"compare first and last commit, all", func(int) error { return readItems(admin.ListChangedFiles(ctx, s.name, s.root, ""), math.MaxInt) }},
		{"archive", func(int) error { return readStream(admin.OpenArchive(ctx, s.name, "", "")) }},
		{"create commit", s.createCommit},
		{"ref feed, first event", func(int) error { return readItems(admin.WatchRefs(ctx, s.name, api.FirstEventCursor), 1) }},
		{"mint token", s.mintToken},
		{"revoke token", func(i int) error { return admin.RevokeToken(ctx, s.tokenIDs[i]) }},
		{"cluster", func(int) error { return getError(admin.GetCluster(ctx)) }},
		s.newCommand("repo create", "NAMESPACE/cli-empty# --ttl=1h"),
		s.newCommand("repo fork", "NAMESPACE/subject NAMESPACE/cli-fork# --ttl=1h"),
		s.newCommand("repo show", "NAMESPACE/subject"),
		s.newCommand("repo update", "NAMESPACE/subject --read-only"),
		s.newCommand("repo list", "NAMESPACE"),
		s.newCommand("repo delete", "NAMESPACE/cli-fork#"),
		s.newCommand("token create", "--repo=NAMESPACE/subject"),
		s.newCommand("credential", "get"),
		s.newCommand("status", ""),
	}
}

// newCommand replaces NAMESPACE in arguments by the run's namespace, and # by the repetition.
func (s *subject) newCommand(subcommand, arguments string) operation {
	return operation{"`gitfleet " + subcommand + "`", func(i int) error {
		line := subcommand + " " + strings.NewReplacer("NAMESPACE", s.namespace, "#", strconv.Itoa(i)).Replace(arguments)
		if output, err := exec.CommandContext(s.ctx, s.executable, strings.Fields(line)...).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}}
}

func (s *subject) createCommit(i int) error {
	commit, err := s.admin.CreateCommit(s.ctx, s.name, api.CommitRequest{
		ExpectedParent: s.tip, Message: "Change one file", Author: api.Signature{Name: "bench", Email: "bench@example.com"},
		Changes: []api.FileChange{{Path: s.filePath, Content: new(strconv.Itoa(i))}},
	})
	if err == nil {
		s.tip = commit.ID
	}
	return err
}

func (s *subject) mintToken(int) error {
	token, err := s.admin.CreateToken(s.ctx, api.TokenRequest{Repo: s.name, Access: api.AccessRead})
	if err == nil {
		s.tokenIDs = append(s.tokenIDs, token.ID)
	}
	return err
}

func getError[T any](_ T, err error) error { return err }

func readItems[T any](list iter.Seq2[T, error], count int) error {
	for _, err := range list {
		if count--; err != nil || count == 0 {
			return err
		}
	}
	return nil
}

func readStream(stream io.ReadCloser, err error) error {
	if err != nil {
		return err
	}
	defer stream.Close()
	return getError(io.Copy(io.Discard, stream))
}
