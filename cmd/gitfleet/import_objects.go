package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
)

// maxLFSPointerBytes is the limit in the Git LFS specification.
const maxLFSPointerBytes = 1024

var lfsPointerPattern = regexp.MustCompile(`^\s*version https?://(git-lfs\.github\.com/spec/v1|hawser\.github\.com/spec/v1|git-media\.io/v/2)\r?\n(.*\n)*oid sha256:[0-9a-f]{64}\s`)

// checkSourceObjects fails if the history of revisions lacks an object or, unless
// allowsLFSPointers is set, contains a Git LFS pointer.
func (s *session) checkSourceObjects(directory string, revisions []string, allowsLFSPointers bool) error {
	// With --missing, git does not download the objects that a partial clone lacks.
	arguments := append([]string{"rev-list", "--objects", "--no-object-names", "--missing=print", fmt.Sprint("--filter=blob:limit=", maxLFSPointerBytes+1)}, revisions...)
	ids, err := s.runGit(directory, arguments...)
	if err != nil || ids == "" {
		return err
	}
	if _, missing, found := strings.Cut(ids, "?"); found {
		id, _, _ := strings.Cut(missing, "\n")
		return fmt.Errorf("the source is a partial clone or is damaged: it lacks %d objects that git push must send, such as %s; import the URL of its origin", strings.Count(ids, "?"), id)
	}
	pointerIDs, err := s.findLFSPointers(directory, ids)
	if err != nil || len(pointerIDs) == 0 {
		return err
	}
	summary := fmt.Sprintf("%d Git LFS pointers, such as the file that `git log --all --raw --find-object=%s` shows", len(pointerIDs), pointerIDs[0])
	if !allowsLFSPointers {
		return fmt.Errorf("the source's history contains %s, and their content cannot be imported: "+
			"convert them with `git lfs migrate export --everything --include='*'`, or pass --allow-lfs-pointers to import only the pointers", summary)
	}
	s.printProgress("Not imported: the content of %s.", summary)
	return nil
}

// findLFSPointers returns the Git LFS pointers among ids, which has one object id in each line.
func (s *session) findLFSPointers(directory, ids string) (pointerIDs []string, err error) {
	var blobIDs strings.Builder
	err = s.readObjects(directory, "--batch-check", ids+"\n", func(id, objectType string, size int, _ *bufio.Reader) error {
		// The size filter of rev-list keeps a blob that a ref names directly.
		if objectType == "blob" && size <= maxLFSPointerBytes {
			blobIDs.WriteString(id + "\n")
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	content := make([]byte, maxLFSPointerBytes+len("\n"))
	err = s.readObjects(directory, "--batch", blobIDs.String(), func(id, _ string, size int, output *bufio.Reader) error {
		count, err := io.ReadFull(output, content[:size+len("\n")])
		if bytes.Contains(content[:count], []byte("oid sha256:")) && lfsPointerPattern.Match(content[:count]) {
			pointerIDs = append(pointerIDs, id)
		}
		return err
	})
	return pointerIDs, err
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
