package product

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
)

// The values from which an irregular history is drawn. Old or third-party Git implementations write all of them.
var (
	irregularNames = []string{"a", "a.b", "a-b", "a0", "A", "ü b", "caf\xe9", "caf\xe8", "tab\t\"q\"\n", "-%2F+&#?", strings.Repeat("long", 40)}
	irregularModes = []string{"100644", "100644", "100755", "100664", "100775", "100600", "100654", "0100644", "120000", "120777", "160000"}
	irregularZones = []string{"+0000", "-0000", "+0530", "-0330", "+1400", "-1200", "+100", "+05", "+051800", "+0075", "\t+0100", "-0100 junk"}
	// irregularTexts pair an encoding header with text in that encoding.
	irregularTexts = [][2]string{
		{"", "Ada"}, {"", "\u3000Zoë\u00a0"}, {"", "Andr\xe9"}, {"UTF-8", "Zoë"}, {"ISO-8859-1", "Andr\xe9"}, {"latin1", "Andr\xe9"},
		{"cp1251", "\xc8\xe2\xe0\xed"}, {"Shift_JIS", "\x93\xfa\x96\x7b"}, {"EUC-JP", "\xc6\xfc\xcb\xdc"}, {"ISO-2022-JP", "\x1b$BF|K\\\x1b(B"}, {"unknown", "Andr\xe9"},
	}
	irregularMessages = []string{"", "%s", "%s\n", "\n\n%s\r\n\r\nBody  \n\n", "%s\n\nencoding latin1\nparent none\n"}
)

// historyEntry is a tree entry with its mode as it is stored. A directory has children, which are immutable.
type historyEntry struct {
	mode     string
	id       object.ID
	children map[string]historyEntry
}

// historyGenerator writes objects that git's own commands would normalize.
type historyGenerator struct {
	t      *testing.T
	random *rand.Rand
	format object.Format
	// objects holds the pack entry of each object.
	objects map[object.ID][]byte
}

func drawItem[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

func (g *historyGenerator) addObject(objectType object.Type, content string) object.ID {
	id, err := g.format.ComputeID(objectType, []byte(content))
	require.NoError(g.t, err)
	g.objects[id] = pack.AppendObject(nil, objectType, []byte(content))
	return id
}

// editDirectory returns a copy of directory in which one entry, at any depth, is replaced or deleted.
func (g *historyGenerator) editDirectory(directory historyEntry) historyEntry {
	children := map[string]historyEntry{}
	maps.Copy(children, directory.children)
	switch name, choice := drawItem(g.random, irregularNames), g.random.IntN(10); {
	case choice < 4:
		children[name] = g.editDirectory(children[name])
	case choice < 6:
		delete(children, name)
	default:
		content := drawItem(g.random, []string{"one", "two\r\n", "../\xff", "binary\x00data"})
		children[name] = historyEntry{mode: drawItem(g.random, irregularModes), id: g.addObject(object.TypeBlob, content)}
	}
	encodedEntries := map[string]string{}
	for name, child := range children {
		sortKey := name
		if child.children != nil {
			sortKey += "/"
		}
		encodedEntries[sortKey] = fmt.Sprintf("%s %s\x00%s", child.mode, name, child.id.Bytes())
	}
	var content strings.Builder
	for _, sortKey := range slices.Sorted(maps.Keys(encodedEntries)) {
		content.WriteString(encodedEntries[sortKey])
	}
	return historyEntry{drawItem(g.random, []string{"40000", "040000", "40755"}), g.addObject(object.TypeTree, content.String()), children}
}

// addCommit draws the times from a few values, so commits are often as old as their parents, or older.
func (g *historyGenerator) addCommit(tree object.ID, parents []object.ID) object.ID {
	content := fmt.Sprintf("tree %s\n", tree)
	for _, parent := range parents {
		content += fmt.Sprintf("parent %s\n", parent)
	}
	text := drawItem(g.random, irregularTexts)
	for _, role := range []string{"author", "committer"} {
		seconds := drawItem(g.random, []int64{0, 1, 1e9, 1e9, 1e9, 1e9, 1 << 31, 1 << 32, 1 << 34}) + g.random.Int64N(3)
		name, email := drawItem(g.random, []string{text[1], " " + text[1] + " Jr. ", ""}), drawItem(g.random, []string{"a@example.com", "", " no address "})
		content += fmt.Sprintf("%s %s <%s> %d %s\n", role, name, email, seconds, drawItem(g.random, irregularZones))
	}
	if text[0] != "" {
		content += "encoding " + text[0] + "\n"
	}
	content += drawItem(g.random, []string{"", "gpgsig first line\n \n encoding latin1\n"})
	return g.addObject(object.TypeCommit, content+"\n"+strings.ReplaceAll(drawItem(g.random, irregularMessages), "%s", text[1]))
}

// generateIrregularHistory returns a repository with several roots, octopus and criss-cross merges,
// and tags of every object type.
func generateIrregularHistory(t *testing.T, format object.Format, seed uint64) *gittest.Repository {
	g := &historyGenerator{t, rand.New(rand.NewPCG(seed, 1)), format, map[object.ID][]byte{}}
	var commits []object.ID
	var root historyEntry
	for range 60 {
		var parents []object.ID
		for range min(len(commits), drawItem(g.random, []int{0, 1, 1, 1, 2, 2, 2, 5})) {
			parents = append(parents, drawItem(g.random, commits[max(len(commits)-6, 0):]))
		}
		for range 3 {
			root = g.editDirectory(root)
		}
		commits = append(commits, g.addCommit(root.id, parents))
	}
	refs := map[string]object.ID{"refs/heads/main": g.addCommit(root.id, commits[50:]), "refs/heads/empty": g.addCommit(g.addObject(object.TypeTree, ""), nil)}
	for _, name := range []string{"heads/a/b", "heads/a-b", "heads/caf\xe9", "heads/caf\xe8", "tags/light", "notes/commits"} {
		refs["refs/"+name] = drawItem(g.random, commits)
	}
	for objectType, id := range map[object.Type]object.ID{object.TypeCommit: commits[30], object.TypeTree: root.id, object.TypeBlob: g.addObject(object.TypeBlob, "key")} {
		const tagFormat = "object %s\ntype %s\ntag name\ntagger Test <test@example.com> 1 +0000\n\nTag\n"
		tag := g.addObject(object.TypeTag, fmt.Sprintf(tagFormat, id, objectType))
		name := "refs/tags/" + objectType.String()
		refs[name], refs[name+"-annotated"], refs[name+"-nested"] = id, tag, g.addObject(object.TypeTag, fmt.Sprintf(tagFormat, tag, "tag"))
	}

	repository := gittest.NewRepository(t, format)
	encoded := append(pack.AppendHeader(nil, uint32(len(g.objects))), slices.Concat(slices.Collect(maps.Values(g.objects))...)...)
	repository.RunGitWithInput(pack.AppendChecksum(encoded, format), "index-pack", "--stdin")
	var commands []byte
	for name, id := range refs {
		commands = fmt.Appendf(commands, "create %s %s\n", name, id)
	}
	repository.RunGitWithInput(commands, "update-ref", "--stdin")
	return repository
}
