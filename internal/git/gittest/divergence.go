package gittest

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"gitfleet/internal/git/object"
)

// generatedFile is immutable.
type generatedFile struct {
	mode  string
	lines []string
}

type generatedTree map[string]generatedFile

// divergence generates one history of AddDivergences.
type divergence struct {
	random *rand.Rand
	stream *bytes.Buffer
	format object.Format
	// repeatPercent of the lines are drawn from a few frequent ones. structurePercent of the edits change the tree and not lines.
	repeatPercent, structurePercent int
}

var (
	generatedDirectories = []string{"", "", "a/", "a/b/", "c/", "c.d/", "e/f/"}
	generatedNames       = []string{"a", "b", "c", "main.go", "notes.txt", "data.json", "with space.txt", "é.md"}
	frequentLines        = []string{"\n", "\n", "}\n", "{\n", "\treturn nil\n", "end\r\n"}
	attributeLines       = []string{"*.txt merge=union\n", "*.go -merge\n", "data.json binary\n", "*.md text\n", "*.png binary\n", "a/** merge=ours\n"}
)

// AddDivergences adds, for each of count seeds from firstSeed, the branches base-SEED, ours-SEED and
// theirs-SEED. The last two add a few random commits to the first. They edit and move lines, and add,
// delete, rename and change the type of files and directories, at times in the same way.
func (r *Repository) AddDivergences(firstSeed, count int) {
	r.t.Helper()
	var stream bytes.Buffer
	for seed := firstSeed; seed < firstSeed+count; seed++ {
		d := divergence{random: rand.New(rand.NewPCG(uint64(seed), 0)), stream: &stream, format: r.Format}
		d.repeatPercent = chooseElement(d.random, []int{0, 30, 60, 100})
		d.structurePercent = chooseElement(d.random, []int{0, 30, 90})
		d.writeBranches(seed)
	}
	r.RunGitWithInput(stream.Bytes(), "fast-import", "--quiet")
}

func chooseElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (d divergence) writeBranches(seed int) {
	base := generatedTree{}
	for range 1 + d.random.IntN(2+d.structurePercent/8) {
		base.addFile(d.generatePath(), d.generateFile())
	}
	d.writeCommit(fmt.Sprintf("base-%d", seed), "", base)
	for _, side := range []string{"ours", "theirs"} {
		tree, parent := maps.Clone(base), fmt.Sprintf("from refs/heads/base-%d\n", seed)
		for range 1 + d.random.IntN(2) {
			for range 1 + d.random.IntN(2) {
				editor := d
				if d.random.IntN(6) == 0 { // Both sides may draw this edit.
					editor.random = rand.New(rand.NewPCG(uint64(seed), 1))
				}
				editor.editTree(tree)
			}
			d.writeCommit(fmt.Sprintf("%s-%d", side, seed), parent, tree)
			parent = ""
		}
	}
}

func (d divergence) writeCommit(branch, parentLine string, tree generatedTree) {
	fmt.Fprintf(d.stream, "commit refs/heads/%s\ncommitter Test <test@example.com> 1700000000 +0000\ndata <<END\n%[1]s\nEND\n%sdeleteall\n", branch, parentLine)
	for filePath, file := range tree {
		content := strings.Join(file.lines, "")
		if path.Base(filePath) == ".gitattributes" {
			file.mode = "100644"
		}
		if file.mode == "160000" {
			fmt.Fprintf(d.stream, "M 160000 %0*x %s\n", 2*d.format.Size(), 1+len(content), filePath)
		} else {
			fmt.Fprintf(d.stream, "M %s inline %s\ndata %d\n%s\n", file.mode, filePath, len(content), content)
		}
	}
}

// addFile replaces whatever is at, above or below filePath.
func (t generatedTree) addFile(filePath string, file generatedFile) {
	maps.DeleteFunc(t, func(other string, _ generatedFile) bool {
		return strings.HasPrefix(other, filePath+"/") || strings.HasPrefix(filePath, other+"/")
	})
	t[filePath] = file
}

func (d divergence) generatePath() string {
	return chooseElement(d.random, generatedDirectories) + chooseElement(d.random, generatedNames)
}

func (d divergence) generateFile() generatedFile {
	return generatedFile{"100644", d.generateLines(d.random.IntN(chooseElement(d.random, []int{8, 40, 40, 300})))}
}

func (d divergence) generateLines(count int) (lines []string) {
	for range count {
		line := fmt.Sprintf("value = compute(%d)\n", d.random.IntN(1000))
		if d.random.IntN(100) < d.repeatPercent {
			line = chooseElement(d.random, frequentLines)
		}
		lines = append(lines, line)
	}
	return lines
}

func (d divergence) editLines(lines []string) []string {
	start := d.random.IntN(len(lines) + 1)
	end := min(start+d.random.IntN(5), len(lines))
	switch d.random.IntN(12) {
	case 0: // Move lines.
		rest := slices.Concat(lines[:start], lines[end:])
		return slices.Insert(rest, d.random.IntN(len(rest)+1), lines[start:end]...)
	case 1: // Copy lines.
		return slices.Insert(slices.Clone(lines), d.random.IntN(len(lines)+1), lines[start:end]...)
	case 2:
		return slices.Concat(lines, []string{chooseElement(d.random, []string{"no line feed", "no line feed", "\n", "\x00\n"})})
	}
	return slices.Concat(lines[:start], d.generateLines(d.random.IntN(4)), lines[end:])
}

func (d divergence) editTree(tree generatedTree) {
	if len(tree) == 0 {
		tree.addFile(d.generatePath(), d.generateFile())
	}
	paths := slices.Sorted(maps.Keys(tree))
	filePath := chooseElement(d.random, paths)
	file := tree[filePath]
	directory, _ := path.Split(filePath)
	if d.random.IntN(100) >= d.structurePercent {
		tree[filePath] = generatedFile{file.mode, d.editLines(file.lines)}
		return
	}
	switch d.random.IntN(10) {
	case 0:
		tree.addFile(d.generatePath(), d.generateFile())
	case 1:
		tree.addFile(directory+chooseElement(d.random, generatedNames), d.generateFile())
	case 2, 3:
		delete(tree, filePath)
	case 4:
		delete(tree, filePath)
		tree.addFile(d.generatePath(), file)
	case 5:
		delete(tree, filePath)
		tree.addFile(d.generatePath(), generatedFile{file.mode, d.editLines(file.lines)})
	case 6:
		tree.addFile(d.generatePath(), file)
	case 7:
		tree[filePath] = generatedFile{chooseElement(d.random, []string{"100644", "100755", "100755", "120000", "160000"}), file.lines}
	case 8:
		tree.addFile(chooseElement(d.random, []string{"", directory})+".gitattributes", generatedFile{"100644", []string{chooseElement(d.random, attributeLines)}})
	default:
		tree.moveDirectory(directory, chooseElement(d.random, generatedDirectories))
	}
}

func (t generatedTree) moveDirectory(source, target string) {
	previous := maps.Clone(t)
	maps.DeleteFunc(t, func(filePath string, _ generatedFile) bool { return strings.HasPrefix(filePath, source) })
	for _, filePath := range slices.Sorted(maps.Keys(previous)) {
		if name, isInside := strings.CutPrefix(filePath, source); isInside {
			t.addFile(target+name, previous[filePath])
		}
	}
}
