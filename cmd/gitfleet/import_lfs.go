package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/git/lfs"
)

// fetchLFSObjects makes git-lfs store the objects of pointers in directory, unless it has them all.
func (s *session) fetchLFSObjects(directory string, pointers []lfs.Pointer) error {
	environment, err := s.runGit(directory, "lfs", "env")
	if err != nil {
		return fmt.Errorf("install git-lfs: %w", err)
	}
	_, rest, _ := strings.Cut(environment, "\nLocalMediaDir=")
	mediaDirectory, _, _ := strings.Cut(rest, "\n")
	isMissing := func(pointer lfs.Pointer) bool {
		oid := pointer.OID.String()
		info, err := os.Stat(filepath.Join(mediaDirectory, oid[:2], oid[2:4], oid))
		return err != nil || info.Size() != pointer.Size
	}
	if !slices.ContainsFunc(pointers, isMissing) {
		return nil
	}
	_, _ = s.runGit(directory, "lfs", "fetch", "--all") // It reports its failure, which may concern only refs that are not imported.
	if index := slices.IndexFunc(pointers, isMissing); index >= 0 {
		return fmt.Errorf("`git lfs fetch --all` does not find the object %s", pointers[index].OID)
	}
	return nil
}

// uploadLFSObjects precedes the push to remote. The configuration of the source cannot redirect it.
func (s *session) uploadLFSObjects(source *importSource, remote, token, repositoryID string) error {
	endpoint := strings.TrimSuffix(remote, ".git") + ".git/info/lfs"
	settings := [][2]string{
		{"lfs.url", endpoint}, {"lfs.pushurl", endpoint}, {"lfs.locksverify", "false"},
		{"http." + endpoint + ".extraHeader", "Authorization: Bearer " + token},
		{"http." + endpoint + ".extraHeader", api.RepositoryIDHeader + ": " + repositoryID},
	}
	environment := []string{fmt.Sprint("GIT_CONFIG_COUNT=", len(settings)), "GIT_TERMINAL_PROMPT=0"}
	for index, setting := range settings {
		environment = append(environment, fmt.Sprintf("GIT_CONFIG_KEY_%d=%s", index, setting[0]), fmt.Sprintf("GIT_CONFIG_VALUE_%d=%s", index, setting[1]))
	}
	for pointers := range slices.Chunk(source.lfsPointers, lfs.MaxBatchPointers) {
		arguments := []string{"lfs", "push", "--object-id", remote}
		for _, pointer := range pointers {
			arguments = append(arguments, pointer.OID.String())
		}
		command := s.newGitCommand(source.directory, environment, arguments...)
		command.Stdout = s.diagnostics
		if err := command.Run(); err != nil {
			return fmt.Errorf("git lfs push: %w", err)
		}
	}
	return nil
}
