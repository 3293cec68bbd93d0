// Package gittest builds repositories and packs for tests, with the git binary as the reference.
package gittest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
)

// Repository is a bare repository in a temporary directory.
type Repository struct {
	Directory string
	Format    object.Format

	t           testing.TB
	random      *rand.Rand
	files       map[string][]string
	commitCount int
}

// NewRepository creates an empty repository whose HEAD is refs/heads/main.
func NewRepository(t testing.TB, format object.Format) *Repository {
	r := &Repository{Directory: t.TempDir(), Format: format, t: t, random: rand.New(rand.NewPCG(1, 1)), files: map[string][]string{}}
	r.RunGit("init", "--bare", "--initial-branch=main", "--object-format="+format.String())
	return r
}

// RunGit runs git in the repository and returns its output without surrounding white space.
func (r *Repository) RunGit(arguments ...string) string {
	r.t.Helper()
	return strings.TrimSpace(string(r.RunGitWithInput(nil, arguments...)))
}

// RunGitWithInput runs git in the repository and returns its output. A failure ends the test.
func (r *Repository) RunGitWithInput(input []byte, arguments ...string) []byte {
	r.t.Helper()
	var diagnostics bytes.Buffer
	// One thread and a fixed date make deltas and object ids the same in every run.
	command := exec.Command("git", append([]string{"-c", "pack.threads=1"}, arguments...)...)
	command.Dir, command.Stdin, command.Stderr = r.Directory, bytes.NewReader(input), &diagnostics
	command.Env = BuildEnvironment("GIT_AUTHOR_DATE=1800000000 +0000", "GIT_COMMITTER_DATE=1800000000 +0000")
	output, err := command.Output()
	require.NoError(r.t, err, "git %v: %s", arguments, &diagnostics)
	return output
}

// AddCommits appends commitCount seeded commits to main. Each one edits editCount files,
// drawn from fileCount files in two levels of directories. Every tenth commit is a merge.
func (r *Repository) AddCommits(commitCount, editCount, fileCount int) {
	r.t.Helper()
	var stream bytes.Buffer
	for mark := 1; mark <= commitCount; mark++ {
		r.commitCount++
		fmt.Fprintf(&stream, "commit refs/heads/main\nmark :%d\ncommitter Test <test@example.com> %d +0000\ndata <<END\nCommit %d\nEND\n",
			mark, 1_700_000_000+r.commitCount, r.commitCount)
		if mark == 1 && r.commitCount > 1 {
			stream.WriteString("from refs/heads/main^0\n")
		}
		if mark%10 == 0 {
			fmt.Fprintf(&stream, "merge :%d\n", 1+r.random.IntN(mark-2))
		}
		for range editCount {
			number := r.random.IntN(fileCount)
			path := fmt.Sprintf("module%d/package%d/file%d.txt", number/150, number/15, number)
			content := r.editFile(path)
			fmt.Fprintf(&stream, "M 100644 inline %s\ndata %d\n%s\n", path, len(content), content)
		}
	}
	r.RunGitWithInput(stream.Bytes(), "fast-import", "--quiet")
}

func (r *Repository) editFile(path string) string {
	const initialLineCount = 100
	lines := r.files[path]
	for range max(initialLineCount-len(lines), 1) {
		line := fmt.Sprintf("value%d = computeValue(input%d, %d)\n", r.random.IntN(100), r.random.IntN(100), r.random.Uint32())
		lines = slices.Insert(lines, r.random.IntN(len(lines)+1), line)
	}
	r.files[path] = lines
	return strings.Join(lines, "")
}

// CreatePack returns the pack of space-separated revisions such as "main ^main~1".
// options are those of git pack-objects, such as --thin and --delta-base-offset.
func (r *Repository) CreatePack(revisions string, options ...string) []byte {
	r.t.Helper()
	input := strings.ReplaceAll(revisions, " ", "\n") + "\n"
	return r.RunGitWithInput([]byte(input), append([]string{"pack-objects", "--revs", "--stdout", "--no-reuse-delta"}, options...)...)
}

// Object is an object as git reports it.
type Object struct {
	ID      object.ID
	Type    object.Type
	Content []byte
}

// ListObjects returns the objects that are reachable from revision.
func (r *Repository) ListObjects(revision string) []Object {
	r.t.Helper()
	ids := r.RunGitWithInput(nil, "rev-list", "--objects", "--no-object-names", revision)
	var objects []Object
	for output := r.RunGitWithInput(ids, "cat-file", "--batch"); len(output) > 0; {
		header, rest, _ := bytes.Cut(output, []byte("\n"))
		fields := bytes.Fields(header)
		id, err := r.Format.ParseID(fields[0])
		require.NoError(r.t, err)
		objectType, err := object.ParseType(fields[1])
		require.NoError(r.t, err)
		size, err := strconv.Atoi(string(fields[2]))
		require.NoError(r.t, err)
		objects, output = append(objects, Object{id, objectType, rest[:size]}), rest[size+1:]
	}
	return objects
}

// ResolveID returns the id that revision names.
func (r *Repository) ResolveID(revision string) object.ID {
	r.t.Helper()
	id, err := r.Format.ParseID([]byte(r.RunGit("rev-parse", revision)))
	require.NoError(r.t, err)
	return id
}
