package ingest_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/ingest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/support/prerequisite"
)

// acceptedChecks are the errors of git fsck that docs/limits.md lists as accepted.
var acceptedChecks = []string{
	"badDate", "badDateOverflow", "badEmail", "badName", "badTimezone", "missingEmail", "missingNameBeforeEmail",
	"missingSpaceBeforeDate", "missingSpaceBeforeEmail", "zeroPaddedDate", "zeroPaddedFilemode",
}

// stricterRefusals matches the refusals that docs/limits.md lists as stricter than Git.
var stricterRefusals = regexp.MustCompile(strings.Join([]string{
	`badFilemode`,
	`gitmodulesParse`,
	`gitmodulesUrl: .*%0[aA]`,
	`gitmodulesUrl: .*::file:`,
	`gitmodulesUrl: .*://[^/]*:[^/]*:`,
	`entry "[0-7]{11,} .* is malformed`,
}, "|"))

// laterRefusals matches the checks that Git added or tightened after 2.39.
var laterRefusals = regexp.MustCompile(`largePathname|gitmodulesUrl: submodule url "(http|ftp)`)

const byteOrderMark = "\xef\xbb\xbf"

func isStricterThanGit(mutation string, refusal error) bool {
	// Git stops reading a blob at a byte order mark, but not the file in a work tree.
	hasByteOrderMark := strings.HasPrefix(mutation, byteOrderMark)
	// Git does not check `.gitmodules\b` as a control file.
	hasBackslash := strings.Contains(mutation, `\`) && strings.Contains(mutation, "\x00") && controlFileRefusals.MatchString(refusal.Error())
	// Git checks the object of a submodule entry, which passes if it happens to be a blob.
	isSubmodule := !fileModePattern.MatchString(mutation) && strings.HasSuffix(strings.Split(refusal.Error(), "\n")[0], "must be a file")
	return hasByteOrderMark || hasBackslash || isSubmodule || stricterRefusals.MatchString(refusal.Error())
}

var (
	controlFileRefusals = regexp.MustCompile(`: git(modules|attributes)\w+:`)
	fileModePattern     = regexp.MustCompile(`^0*(4|10|12)0\d{3} `)
)

// mutatedHistory is a tag, a commit, its parent and their trees and blobs, with one mutation.
type mutatedHistory struct {
	format  object.Format
	random  *rand.Rand
	objects map[object.ID]gittest.Object
	tag     object.ID
	// mutation is the mutated content.
	mutation string
}

func (h *mutatedHistory) pickOne(choices ...string) string {
	return choices[h.random.IntN(len(choices))]
}

func (h *mutatedHistory) pickSequence(maxCount int, choices ...string) (text string) {
	for range h.random.IntN(maxCount + 1) {
		text += h.pickOne(choices...)
	}
	return text
}

func (h *mutatedHistory) addObject(objectType object.Type, content string) object.ID {
	id, _ := h.format.ComputeID(objectType, []byte(content))
	h.objects[id] = gittest.Object{ID: id, Type: objectType, Content: []byte(content)}
	return id
}

// mutateText damages the lines or the bytes of text.
func (h *mutatedHistory) mutateText(text string) string {
	lines := strings.SplitAfter(text, "\n")
	line, other, offset := h.random.IntN(len(lines)), h.random.IntN(len(lines)), h.random.IntN(len(text)+1)
	switch h.random.IntN(7) {
	case 0:
		lines[line] = ""
	case 1:
		lines[line] += lines[other]
	case 2:
		lines[line], lines[other] = lines[other], lines[line]
	case 3:
		lines = lines[:line]
	case 4:
		return text[:offset]
	case 5:
		return text[:offset] + text[min(offset+1, len(text)):]
	default:
		return text[:offset] + h.pickOne("\x00", "\n", " ", "<", ">", "0", "\r", "\xff", "\\", "\"", "#") + text[offset:]
	}
	return strings.Join(lines, "")
}

func (h *mutatedHistory) generateEntry() string {
	mode := h.pickOne("100644", "100644", "100644", "100755", "120000", "120000", "40000", "40000", "160000", "160000",
		"040000", "100664", "100600", "40755", "644", "0", "170000", "1100644", "00000100644", "10064x")
	name := h.pickSequence(1, "", "", "", "", `a\`, "\u200c", "a", " ") +
		h.pickOne("", ".", "..", "a", "a", "a.c", "a/b", ".git", ".GIT", ".g\u200dit", "git~1", "GIT~2", ".gitignore", ".mailmap",
			".gitmodules", ".GitModules", ".gitmo\ufeffdules", "gitmod~1", "GITMOD~4", "gitmod~5", "gi7eba~9", "gi7eb~10", "gi7eb~1", "~1000000",
			".gitattributes", "gitatt~2", "gi7d29~1", strings.Repeat("n", 4096)) +
		h.pickSequence(2, "", "", "", ".", " ", ":x", `\b`, "\u202e", "\xff", "\uffff", "x")
	id := h.addObject(object.TypeBlob, h.pickOne("text\n", "text\n", "[submodule \"..\"]\nx\n", strings.Repeat("a", 2048)))
	if strings.HasPrefix(strings.TrimLeft(mode, "0"), "4") != (h.random.IntN(30) == 0) {
		id = h.addObject(object.TypeTree, "")
	}
	if h.random.IntN(15) == 0 {
		id = object.ID{}
	}
	return mode + " " + name + "\x00" + string(id[:h.format.Size()])
}

func (h *mutatedHistory) generateGitmodules() string {
	name := h.pickOne("a", "a", "a", "a/b", h.pickSequence(3, "a", "..", ".", "/", `\\`, `\.`, `\"`))
	section := h.pickOne(`[submodule "%s"]`, `[submodule "%s"]`, "[SubModule\t\"%s\"]", `[submodule.%s]`, `[submodule.x "%s"]`, `[other "%s"]`)
	address := h.pickOne("https://", "https://", "http::", "ftps::x://", "http::file://", "git://", "ssh://", "../", "./", `..\\`, "", "-") +
		h.pickOne("host", "host", "user@host", "[::1]", "") +
		h.pickSequence(3, "/a", "/..", "/.", "/%2e%2E", "../", ":", "/", ":80", ":0", ":65536", "@", "?", "%0a", "%0A", "%250a", "%z", `\n`, "[", "]", "_", " ")
	value := h.pickOne(address, address, address, "!command", "-option", "none")
	content := h.pickSequence(1, "", "", byteOrderMark, "# comment \\\n", "key = \"a\\\n\" ; x\n") + fmt.Sprintf(section, name) +
		h.pickOne("\n\t", "\r\n", " ", "\nflag\n") + h.pickOne("url", "url", "url", "URL", "path", "update") + h.pickOne(" = ", "=", "\t=\r") +
		fmt.Sprintf(h.pickOne("%s", "%s", `"%s"`, `"" %s`, "\\\n%s", "\\\r\n %s", `" %s"`, "%s # c"), value) + h.pickOne("\n", "", "\n[")
	if h.random.IntN(4) == 0 {
		return h.mutateText(content)
	}
	return content
}

func newMutatedHistory(format object.Format, seed uint64) *mutatedHistory {
	h := &mutatedHistory{format: format, random: rand.New(rand.NewPCG(seed, uint64(format))), objects: map[object.ID]gittest.Object{}}
	encodeFile := func(name, content string) string {
		return string(encodeTree(object.ModeFile, name, h.addObject(object.TypeBlob, content)))
	}
	kind := h.pickOne("commit", "commit", "tag", "tag", "entry", "entry", "entry", "entries", "modules", "modules", "modules", "modules", "attributes")
	tree := encodeFile("file", "text\n")
	switch kind {
	case "entry":
		h.mutation = h.generateEntry()
		tree = h.mutation
	case "entries":
		tree = h.pickSequence(4, encodeFile("a", "1"), encodeFile("a.c", "2"), encodeFile("b", "3"), "10", string(encodeTree(object.ModeTree, "a", h.addObject(object.TypeTree, ""))))
		h.mutation = tree
	case "modules":
		h.mutation = h.generateGitmodules()
		tree = encodeFile(".gitmodules", h.mutation)
	case "attributes":
		h.mutation = h.pickSequence(4, strings.Repeat("a", 2047), "a", "\n", "\r", "\x00")
		tree = encodeFile(".gitattributes", h.mutation)
	}
	parent := h.addObject(object.TypeCommit, string(encodeCommit(h.addObject(object.TypeTree, tree))))
	commit := string(encodeCommit(h.addObject(object.TypeTree, ""), parent))
	if kind == "commit" {
		h.mutation = h.mutateText(commit)
		commit = h.mutation
	}
	tag := fmt.Sprintf("object %s\ntype commit\ntag v\ntagger A <a@example.com> 1 +0000\n\nMessage\n", h.addObject(object.TypeCommit, commit))
	if kind == "tag" {
		short := fmt.Sprintf("object %s\ntype blob\ntag %s\n", h.addObject(object.TypeBlob, ""), h.pickOne("", "v"))
		h.mutation = h.pickOne(h.mutateText(tag), h.mutateText(tag), h.mutateText(short), short)
		tag = h.mutation
	}
	h.tag = h.addObject(object.TypeTag, tag)
	return h
}

func encodePack(format object.Format, objects map[object.ID]gittest.Object) []byte {
	data := pack.AppendHeader(nil, uint32(len(objects)))
	for _, id := range slices.SortedFunc(maps.Keys(objects), object.ID.Compare) {
		data = pack.AppendEntry(data, pack.EntryHeader{Kind: pack.Kind(objects[id].Type)}, objects[id].Content)
	}
	return pack.AppendChecksum(data, format)
}

// checkWithGit runs the command with which receive.fsckObjects checks a pack.
func checkWithGit(t *testing.T, repository *gittest.Repository, data []byte) (output []byte, err error) {
	path := filepath.Join(repository.Directory, "checked.pack")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	command := exec.Command("git", "index-pack", "--threads=1", "--strict="+strings.Join(acceptedChecks, "=ignore,")+"=ignore", path)
	command.Dir, command.Env = repository.Directory, gittest.BuildEnvironment()
	return command.CombinedOutput()
}

func TestIndexPack_matchesFsckOnMutatedObjects(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const seedCount = 1000
	for _, format := range []object.Format{object.SHA1, object.SHA256} {
		t.Run(format.String(), func(t *testing.T) {
			t.Parallel()
			repository, store := gittest.NewRepository(t, format), newStore(t, format)
			var major, minor int
			_, err := fmt.Sscanf(repository.RunGit("version"), "git version %d.%d", &major, &minor)
			require.NoError(t, err)
			isOldGit := major == 2 && minor < 56
			stored, tags := map[object.ID]gittest.Object{}, map[object.ID]bool{}
			var acceptedCount, admittedCount int
			for seed := range uint64(seedCount) {
				h := newMutatedHistory(format, seed)
				data := encodePack(format, h.objects)
				_, _, err := ingest.IndexSmallPack(t.Context(), store, data)
				require.Equal(t, fmt.Sprint(err), fmt.Sprint(ingest.IndexLargePack(t.Context(), store, bytes.NewReader(data), pack.Bytes(data), new(bytes.Buffer))))
				output, gitErr := checkWithGit(t, repository, data)
				if err == nil {
					acceptedCount++
					assert.NoError(t, gitErr, "seed %d: %.300q: %.300s", seed, h.mutation, output)
				} else {
					require.ErrorIs(t, err, pack.ErrInvalid)
					isListed := isStricterThanGit(h.mutation, err) || isOldGit && laterRefusals.MatchString(err.Error())
					assert.True(t, gitErr != nil || isListed, "seed %d: %.300q: %.300v", seed, h.mutation, err)
					admitted := parseAdmittedObjects(t, format, err)
					if admitted == nil {
						continue
					}
					admittedCount++
					_, _, err = ingest.IndexSmallPack(t.Context(), store, data, admitted...)
					require.NoError(t, err, "seed %d", seed)
				}
				maps.Copy(stored, h.objects)
				tags[h.tag] = true
			}
			require.Greater(t, min(acceptedCount, admittedCount), seedCount/10)
			requireClonable(t, repository, encodePack(format, stored), tags)
		})
	}
}

func requireClonable(t *testing.T, repository *gittest.Repository, data []byte, tags map[object.ID]bool) {
	repository.RunGitWithInput(data, "index-pack", "--stdin")
	var refs []byte
	for tag := range tags {
		refs = fmt.Appendf(refs, "create refs/tags/t%s %s\n", tag, tag)
	}
	repository.RunGitWithInput(refs, "update-ref", "--stdin")
	clone := t.TempDir()
	repository.RunGit("clone", "--mirror", "--no-local", ".", clone)
	require.Equal(t, repository.RunGit("rev-list", "--objects", "--all"), repository.RunGit("--git-dir="+clone, "rev-list", "--objects", "--all"))
}

// parseAdmittedObjects returns the ids in the push option that a refusal proposes.
func parseAdmittedObjects(t *testing.T, format object.Format, refusal error) (ids []object.ID) {
	match := regexp.MustCompile(`-o admit-objects=(\S+)`).FindStringSubmatch(refusal.Error())
	if match == nil {
		return nil
	}
	for text := range strings.SplitSeq(match[1], ",") {
		id, err := format.ParseID([]byte(text))
		require.NoError(t, err)
		ids = append(ids, id)
	}
	return ids
}
