package workspace

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	manifestPrefix = "gitfleet workspace\n\nversion "
	formatVersion  = "3"
	branchPrefix   = "refs/heads/"
	// detailsFile is the name of the blob with the details, in the tree of the details commit.
	detailsFile    = "details"
	gitlinkMode    = "160000"
	regularMode    = "100644"
	executableMode = "100755"
)

var objectIDPattern = regexp.MustCompile(`^([0-9a-f]{40}|[0-9a-f]{64})$`)

// manifest is the message of a workspace commit, whose tree is snapshot.patchTree.
type manifest struct {
	// head is a full ref name, which need not be in branches, or the id of a detached HEAD.
	head string
	// branches is keyed by full ref name.
	branches map[string]branch
	// indexCommit has the index as its tree, except for the entries that the details describe.
	indexCommit string
	// detailsCommit is empty if there are no details.
	detailsCommit string
	// filesCommit has snapshot.filesTree. It is empty if that is the tree of the workspace commit.
	filesCommit string
	// shallowCommits is the shallow boundary of the clone.
	shallowCommits []string
	// isVersion1 is set for a save that has the content of its LFS files, and no record of its boundary.
	isVersion1 bool
	// lacksFilterRecords is set for the versions 1 and 2, which have no kindFilter.
	lacksFilterRecords bool
}

type branch struct {
	id string
	// upstream is the full name of the ref of origin that the branch tracks, or empty.
	upstream string
}

func (m manifest) isDetached() bool { return !strings.HasPrefix(m.head, "refs/") }

// getHeadCommit returns "" if HEAD is unborn.
func (m manifest) getHeadCommit() string {
	if m.isDetached() {
		return m.head
	}
	return m.branches[m.head].id
}

// listTips returns the distinct commits of HEAD and the branches.
func (m manifest) listTips() (ids []string) {
	if m.isDetached() {
		ids = append(ids, m.head)
	}
	for _, branch := range m.branches {
		ids = append(ids, branch.id)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (m manifest) encode() string {
	lines := []string{manifestPrefix + formatVersion, "head " + m.head, "index " + m.indexCommit}
	if m.detailsCommit != "" {
		lines = append(lines, "details "+m.detailsCommit)
	}
	if m.filesCommit != "" {
		lines = append(lines, "files "+m.filesCommit)
	}
	for _, id := range m.shallowCommits {
		lines = append(lines, "shallow "+id)
	}
	for _, name := range slices.Sorted(maps.Keys(m.branches)) {
		branch := m.branches[name]
		lines = append(lines, strings.TrimSuffix("branch "+name+" "+branch.id+" "+branch.upstream, " "))
	}
	return joinRecords(lines, "\n")
}

func parseManifest(message string) (manifest, error) {
	m := manifest{branches: map[string]branch{}}
	text, isManifest := strings.CutPrefix(message, manifestPrefix)
	if !isManifest {
		return m, errors.New("the commit was not written by gitfleet workspace save")
	}
	version, text, _ := strings.Cut(text, "\n")
	m.isVersion1, m.lacksFilterRecords = version == "1", version == "1" || version == "2"
	if !m.lacksFilterRecords && version != formatVersion {
		return m, fmt.Errorf("the format version is %q, and this gitfleet reads 1 to %s: upgrade it", version, formatVersion)
	}
	isID := objectIDPattern.MatchString
	for _, line := range splitRecords(text, "\n") {
		fields := append(strings.Split(line, " "), "", "", "")
		switch key, value := fields[0], fields[1]; {
		case key == "head" && (isID(value) || strings.HasPrefix(value, "refs/")):
			m.head = value
		case key == "index" && isID(value):
			m.indexCommit = value
		case key == "details" && isID(value):
			m.detailsCommit = value
		case key == "files" && isID(value):
			m.filesCommit = value
		case key == "shallow" && isID(value):
			m.shallowCommits = append(m.shallowCommits, value)
		case key == "branch" && strings.HasPrefix(value, branchPrefix) && isID(fields[2]):
			m.branches[value] = branch{id: fields[2], upstream: fields[3]}
		default:
			return m, fmt.Errorf("the manifest has the invalid line %q", line)
		}
	}
	if m.head == "" || m.indexCommit == "" {
		return m, errors.New("the manifest lacks the line head or index")
	}
	return m, nil
}

// The kinds of details.
const (
	kindConflict        = "conflict"      // The value is "MODE ID STAGE\tPATH".
	kindIntentToAdd     = "intent-to-add" // The value is "MODE ID STAGE\tPATH".
	kindSkipWorktree    = "skip-worktree"
	kindAssumeUnchanged = "assume-unchanged"
	kindDirectory       = "directory"       // A directory without stored files.
	kindPointer         = "lfs-pointer"     // The value is an encoded pointerFile.
	kindLFSContent      = "lfs-content"     // A file that has the content of the LFS object to which its blob points.
	kindBypassedFilter  = "bypassed-filter" // The value is the name of a filter whose files have their content.
	kindUnsmudged       = "unsmudged"       // In version 2, a file that a restore does not pass through its filter.
	kindFilter          = "filter"          // The value is a result of formatFilterRecord.
	kindCRLF            = "crlf"            // A file that has CRLF in place of each LF of its blob.
	kindOmitted         = "omitted"         // The value describes something that is not stored.
)

// details maps a kind to its values, which are paths unless the kind says otherwise. It holds what a tree cannot.
type details map[string][]string

func (d details) add(kind string, values ...string) { d[kind] = append(d[kind], values...) }

func (d details) encode() string {
	var text strings.Builder
	for _, kind := range slices.Sorted(maps.Keys(d)) {
		for _, value := range d[kind] {
			text.WriteString(kind + " " + value + "\x00")
		}
	}
	return text.String()
}

func parseDetails(text string) (details, error) {
	d := details{}
	for _, record := range splitRecords(text, "\x00") {
		kind, value, _ := strings.Cut(record, " ")
		isValid := kind == kindOmitted || kind == kindBypassedFilter
		switch kind {
		case kindConflict, kindIntentToAdd:
			isValid = isWorkingTreePath(parseIndexEntry(value).path)
		case kindSkipWorktree, kindAssumeUnchanged, kindUnsmudged, kindLFSContent, kindCRLF:
			isValid = isWorkingTreePath(value)
		case kindFilter:
			_, _, isValid = parseFilterRecord(value)
		case kindPointer:
			_, isValid = parsePointerFile(value)
		case kindDirectory:
			if isValid = filepath.IsLocal(value); !isWorkingTreePath(value) && isValid { // Version 1 recorded a name such as .GIT.
				kind, value = kindOmitted, fmt.Sprintf("%s %q", invalidNameDescription, value)
			}
		}
		if !isValid {
			return nil, fmt.Errorf("the details have the invalid record %q", record)
		}
		d.add(kind, value)
	}
	return d, nil
}

func isWorkingTreePath(path string) bool {
	return filepath.IsLocal(path) && !slices.Contains(strings.Split(strings.ToLower(path), "/"), ".git")
}

// writeCommit does not use git commit-tree, which depends on the user's identity and re-encodes the message.
func (c *clone) writeCommit(tree, message string, parents ...string) (string, error) {
	lines := []string{"tree " + tree}
	for _, parent := range parents {
		lines = append(lines, "parent "+parent)
	}
	identity := fmt.Sprintf("gitfleet <workspace@gitfleet.invalid> %d +0000", time.Now().Unix())
	lines = append(lines, "author "+identity, "committer "+identity, "", message)
	return c.privateGit.withInput(strings.Join(lines, "\n")).run("hash-object", "-w", "-t", "commit", "--stdin")
}

// writeDetails returns a commit whose tree has d and the blobs of its conflicts, or "" if d is empty.
func (c *clone) writeDetails(d details) (string, error) {
	text := d.encode()
	if text == "" {
		return "", nil
	}
	blob, err := c.privateGit.withInput(text).run("hash-object", "-w", "--stdin")
	if err != nil {
		return "", err
	}
	entries := []string{"100644 blob " + blob + "\t" + detailsFile}
	for _, value := range d[kindConflict] {
		if entry := parseIndexEntry(value); entry.mode != gitlinkMode {
			entries = append(entries, "100644 blob "+entry.id+"\t"+entry.id)
		}
	}
	slices.Sort(entries)
	tree, err := c.privateGit.withInput(joinRecords(slices.Compact(entries), "\n")).run("mktree", "--missing")
	if err != nil {
		return "", err
	}
	return c.writeCommit(tree, "gitfleet workspace details\n")
}

func (c *clone) readManifest(commit string) (manifest, error) {
	text, err := c.git.run("cat-file", "commit", commit)
	if err != nil {
		return manifest{}, err
	}
	_, message, _ := strings.Cut(text, "\n\n")
	return parseManifest(message)
}

func (c *clone) readDetails(m manifest) (d details, err error) {
	text := ""
	if m.detailsCommit != "" {
		if text, err = c.git.run("cat-file", "blob", m.detailsCommit+":"+detailsFile); err != nil {
			return nil, err
		}
	}
	if d, err = parseDetails(text); err == nil && m.isVersion1 {
		d.add(kindBypassedFilter, lfsFilter)
	}
	return d, err
}
