package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"gitfleet/internal/git/lfs"
)

// checkSourceObjects fails if the history of revisions lacks an object. Unless options.allowsLFSPointers is set,
// that includes its LFS objects, which it then returns. revisions includes each of tips.
func (s *session) checkSourceObjects(directory string, revisions, tips []string, options importOptions) (files lfsFiles, _ error) {
	// With --missing, git does not download the objects that a partial clone lacks.
	arguments := append([]string{"rev-list", "--objects", "--no-object-names", "--missing=print", fmt.Sprint("--filter=blob:limit=", lfs.MaxPointerBytes+1)}, revisions...)
	command := s.newGitCommand(directory, nil, arguments...)
	if exclusions, err := os.ReadFile(options.checkedTipsPath); err == nil {
		command.Args, command.Stdin = append(command.Args, "--ignore-missing", "--stdin"), bytes.NewReader(exclusions)
	}
	output, err := command.Output()
	if err != nil {
		return files, fmt.Errorf("git rev-list: %w", err)
	}
	ids := strings.TrimSuffix(string(output), "\n")
	if ids == "" {
		return files, nil
	}
	if _, missing, found := strings.Cut(ids, "?"); found {
		id, _, _ := strings.Cut(missing, "\n")
		return files, fmt.Errorf("the source is a partial clone or is damaged: it lacks %d objects that git push must send, such as %s; import the URL of its origin", strings.Count(ids, "?"), id)
	}
	pointers, err := s.findLFSPointers(directory, ids)
	if err != nil {
		return files, err
	}
	if len(pointers) == 0 {
		return files, storeCheckedTips(options.checkedTipsPath, tips)
	}
	if options.allowsLFSPointers {
		s.printProgress("Not imported: the content of %d Git LFS pointers.", len(pointers))
		return files, nil
	}
	if files, err = s.fetchLFSObjects(directory, pointers); err != nil {
		return files, fmt.Errorf("the source's history contains %d Git LFS pointers: %w; pass --allow-lfs-pointers to import only the pointers", len(pointers), err)
	}
	return files, nil
}

// storeCheckedTips replaces the file at path, unless path is empty, with the input that makes git rev-list omit the history of tips.
func storeCheckedTips(path string, tips []string) error {
	if path == "" || len(tips) == 0 {
		return nil
	}
	if err := os.WriteFile(path+".new", []byte("^"+strings.Join(tips, "\n^")+"\n"), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// findLFSPointers returns the Git LFS pointers among ids, which has one object id in each line.
func (s *session) findLFSPointers(directory, ids string) (pointers []lfs.Pointer, err error) {
	var blobIDs strings.Builder
	err = s.readObjects(directory, "--batch-check", ids+"\n", func(id, objectType string, size int, _ *bufio.Reader) error {
		// The size filter of rev-list keeps a blob that a ref names directly.
		if objectType == "blob" && size <= lfs.MaxPointerBytes {
			blobIDs.WriteString(id + "\n")
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	content := make([]byte, lfs.MaxPointerBytes+len("\n"))
	err = s.readObjects(directory, "--batch", blobIDs.String(), func(_, _ string, size int, output *bufio.Reader) error {
		_, err := io.ReadFull(output, content[:size+len("\n")])
		if pointer, isPointer := lfs.ParsePointer(content[:size]); isPointer {
			pointers = append(pointers, pointer)
		}
		return err
	})
	return pointers, err
}

// readObjects runs git cat-file in the given batch mode. visit consumes whatever follows an
// object's header line in output.
func (s *session) readObjects(directory, mode, ids string, visit func(id, objectType string, size int, output *bufio.Reader) error) error {
	command := s.newGitCommand(directory, nil, "cat-file", "--buffer", mode)
	command.Stdin = strings.NewReader(ids)
	pipe, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	output := bufio.NewReader(pipe)
	for remaining := strings.Count(ids, "\n"); remaining > 0 && err == nil; remaining-- {
		line, _ := output.ReadString('\n') // An incomplete line fails the next check, or Wait.
		fields := strings.Fields(line)
		if len(fields) != 3 {
			err = fmt.Errorf("output line is %q: expected an id, a type and a size", line)
			break
		}
		size, _ := strconv.Atoi(fields[2]) // Git prints a decimal number.
		err = visit(fields[0], fields[1], size, output)
	}
	if err != nil {
		pipe.Close() // This ends a git that is still writing.
	}
	if err = errors.Join(err, command.Wait()); err != nil {
		return fmt.Errorf("git cat-file: %w", err)
	}
	return nil
}
