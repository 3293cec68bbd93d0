package content

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"path"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"gitfleet/api"
	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/spill"
	"gitfleet/internal/support/status"
)

const (
	maxQueryBytes = 1000
	// maxExcerptBytes bounds the text of a match.
	maxExcerptBytes = 500
	// searchWindowBytes is how much of a file is in memory. A longer line is searched in a temporary file.
	searchWindowBytes = 1 << 20
	// searchedFileBytes is what opening a file counts as. The others are the work of matching a byte, and of converting its case.
	searchedFileBytes = 512
	regexpSlowdown    = 16
	lowerCaseSlowdown = 3
	// Each instructionsPerSlowdown instructions of an expression add regexpSlowdown.
	instructionsPerSlowdown = 16
	// invalidByteRune replaces a byte that is not UTF-8, which package regexp would match with U+FFFD. No valid text has this surrogate.
	invalidByteRune = 0xDC00
)

// search collects one page of the lines that `git grep -I` prints.
type search struct {
	*request
	// pattern is nil if literal is the whole query.
	pattern *regexp.Regexp
	// literal occurs in every matching line, or in its lower-case form with ignoresCase. It may be empty.
	literal     []byte
	ignoresCase bool
	directory   string
	// position.After is the last file that was searched completely. position.Skip lines of the next one are done too.
	position  cursor
	window    []byte
	workBytes int
	// matchCost is the work of matching a byte, and matchWorkBytes its sum over the page.
	matchCost, matchWorkBytes int64
	matches                   []api.SearchMatch
}

func (r *request) sendMatches() (err error) {
	s := search{request: r, directory: path.Clean("/" + r.query.Get("path"))[1:], matches: []api.SearchMatch{}}
	s.position, err = r.parseCursor()
	if err := cmp.Or(err, s.parseQuery()); err != nil {
		return err
	}
	root, start, err := r.resolvePath(cmp.Or(s.position.Commit, r.query.Get("ref")))
	if err != nil {
		return err
	}
	s.position.Commit = r.store.GetID(root).String()
	files := diff.TreeComparison{OpenTree: r.openTree, AfterPath: string(s.position.After), Visit: s.visitFile}
	if s.directory == "" && start.IsTree() {
		err = files.CompareTrees("", object.ID{}, start.ID)
	} else {
		err = files.CompareNodes(cmp.Or(s.directory, s.position.Commit), diff.Node{}, start)
	}
	page := api.SearchResult{ID: s.position.Commit, Matches: s.matches}
	if errors.Is(err, errPageFull) {
		page.NextCursor = s.position.encode()
	} else if err != nil {
		return err
	}
	return r.sendJSON(page)
}

func (s *search) parseQuery() (err error) {
	isRegexp, regexpErr := s.parseFlag("regex")
	s.ignoresCase, err = s.parseFlag("ignore_case")
	if err := cmp.Or(regexpErr, err); err != nil {
		return err
	}
	expression := s.query.Get("q")
	if expression == "" || len(expression) > maxQueryBytes || strings.Contains(expression, "\n") {
		return status.Errorf(status.Invalid, "the query parameter q must be one line of 1 to %d bytes", maxQueryBytes)
	}
	if !isRegexp && !s.ignoresCase && !utf8.ValidString(expression) { // A regexp cannot express such bytes.
		s.literal, s.matchCost = []byte(expression), 1
		return nil
	}
	if !isRegexp {
		expression = regexp.QuoteMeta(expression)
	}
	parsed, err := syntax.Parse(expression, syntax.Perl)
	if err != nil {
		return status.Errorf(status.Invalid, "q: %v", err)
	}
	programBytes, err := estimateProgramBytes(parsed)
	if err := cmp.Or(err, s.account.Charge(programBytes)); err != nil {
		return err
	}
	s.matchCost = regexpSlowdown * int64(1+countInstructions(parsed)/instructionsPerSlowdown)
	literal := findRequiredLiteral(parsed)
	if s.ignoresCase {
		// Outside ASCII, letters that match may have different lower-case forms.
		literal = strings.ToLower(literal[:strings.IndexFunc(literal+"é", func(character rune) bool { return character >= utf8.RuneSelf })])
		expression = "(?i)" + expression
	}
	s.literal = []byte(literal)
	s.pattern, err = regexp.Compile(expression)
	return err
}

// findRequiredLiteral returns a text, possibly empty, that every match of expression contains.
func findRequiredLiteral(expression *syntax.Regexp) (longest string) {
	switch operator := expression.Op; {
	case operator == syntax.OpLiteral && expression.Flags&syntax.FoldCase == 0:
		longest = string(expression.Rune)
	case operator == syntax.OpConcat, operator == syntax.OpCapture, operator == syntax.OpPlus, operator == syntax.OpRepeat && expression.Min > 0:
		for _, part := range expression.Sub {
			if literal := findRequiredLiteral(part); len(literal) > len(longest) {
				longest = literal
			}
		}
	}
	return longest
}

// estimateProgramBytes returns the memory of a compiled expression, in which repetitions are expanded.
func estimateProgramBytes(expression *syntax.Regexp) (int64, error) {
	const instructionBytes, maxInstructionCount = 256, 10_000
	count := countInstructions(expression)
	if count > maxInstructionCount {
		return 0, status.Errorf(status.Invalid, "q: the repetitions of the expression expand to more than %d elements", maxInstructionCount)
	}
	return int64(count) * instructionBytes, nil
}

func countInstructions(expression *syntax.Regexp) int {
	count := 1
	if expression.Op == syntax.OpLiteral {
		count = len(expression.Rune)
	}
	for _, part := range expression.Sub {
		count += countInstructions(part)
	}
	return count * max(1, expression.Min, expression.Max)
}

func (s *search) visitFile(file diff.Change) error {
	if s.workBytes >= maxPageReadBytes {
		return errPageFull
	}
	s.workBytes += searchedFileBytes
	if file.New.IsRegular() {
		if err := s.searchFile(file); err != nil {
			return err
		}
	}
	s.position.After, s.position.Skip = []byte(file.Path), 0
	return nil
}

func (s *search) searchFile(file diff.Change) error {
	location, err := s.store.Locate(file.New.ID)
	if err != nil {
		return err
	}
	unreadBytes := s.store.GetEntry(location).Size
	if size := min(unreadBytes, searchWindowBytes); size > int64(len(s.window)) {
		// The second copy is the lower-case form.
		if err := s.account.Charge(2 * (size - int64(len(s.window)))); err != nil {
			return err
		}
		s.window = make([]byte, size)
	}
	content, err := s.store.Open(location)
	if err != nil {
		return err
	}
	defer content.Close()
	// longLine, unless nil, has the start of a line that exceeds the window.
	var longLine *spill.Buffer
	releaseLongLine := func() {
		if longLine != nil {
			longLine.Release()
			longLine = nil
		}
	}
	defer releaseLongLine()
	line, keptBytes := 1, 0
	for isStart := true; unreadBytes > 0; isStart = false {
		text := s.window[:min(int64(len(s.window)), int64(keptBytes)+unreadBytes)]
		count, err := io.ReadFull(content, text[keptBytes:])
		if err := cmp.Or(err, s.ctx.Err()); err != nil {
			return err
		}
		unreadBytes, s.workBytes = unreadBytes-int64(count), s.workBytes+count
		if isStart && diff.IsBinary(text) {
			return nil
		}
		end := len(text)
		if unreadBytes > 0 {
			end = bytes.LastIndexByte(text, '\n') + 1
		}
		if end == 0 {
			if longLine == nil {
				longLine = s.store.NewSpace(0).NewBuffer(0)
			}
			longLine.Append(text)
			keptBytes = 0
			if err := s.account.Spend(int64(len(text))); err != nil {
				return err
			}
			continue
		}
		lines := text[:end]
		if longLine != nil {
			longLine.Append(lines)
			if lines, err = longLine.Map(); err != nil {
				return err
			}
		}
		if err := s.searchLines(file.Path, lines, line); err != nil {
			return err
		}
		releaseLongLine()
		line += bytes.Count(text[:end], []byte("\n"))
		keptBytes = copy(s.window, text[end:])
	}
	return nil
}

// searchLines searches text, whose first line has the given number.
func (s *search) searchLines(filePath string, text []byte, number int) error {
	workBytes := int64(len(text))
	if s.ignoresCase {
		workBytes *= lowerCaseSlowdown
	}
	if err := s.account.Spend(workBytes); err != nil || !s.containsLiteral(text) {
		return err
	}
	for line := range bytes.Lines(text) {
		if number > s.position.Skip && s.containsLiteral(line) {
			if err := s.searchLine(filePath, bytes.TrimSuffix(line, []byte("\n")), number); err != nil {
				return err
			}
		}
		number++
	}
	return nil
}

func (s *search) containsLiteral(text []byte) bool {
	if !s.ignoresCase || len(s.literal) == 0 {
		return bytes.Contains(text, s.literal)
	}
	// The parts overlap by more than the longest text whose lower-case form is the literal.
	for start := 0; start < len(text); start += searchWindowBytes {
		if bytes.Contains(bytes.ToLower(text[start:min(start+searchWindowBytes+utf8.UTFMax*maxQueryBytes, len(text))]), s.literal) {
			return true
		}
	}
	return bytes.Contains(text, []byte("ſ")) // The long s is a lower-case letter that matches s.
}

// runeReader decodes a line for a regexp, and ends early once ctx is done.
type runeReader struct {
	ctx    context.Context
	unread []byte
}

func (r *runeReader) ReadRune() (character rune, size int, err error) {
	if len(r.unread) == 0 {
		return 0, 0, io.EOF
	}
	character, size = utf8.DecodeRune(r.unread)
	if character == utf8.RuneError && size == 1 {
		character = invalidByteRune
	}
	r.unread = r.unread[size:]
	return character, size, r.ctx.Err()
}

// findMatch returns the start and end of the first match in line, or nil.
func (s *search) findMatch(line []byte) ([]int, error) {
	if s.pattern == nil {
		if start := bytes.Index(line, s.literal); start >= 0 {
			return []int{start, start + len(s.literal)}, nil
		}
		return nil, nil
	}
	if len(line) <= searchWindowBytes && utf8.Valid(line) {
		return s.pattern.FindIndex(line), nil
	}
	return s.pattern.FindReaderIndex(&runeReader{s.ctx, line}), s.ctx.Err()
}

func (s *search) searchLine(filePath string, line []byte, number int) error {
	if s.matchWorkBytes >= regexpSlowdown*maxPageReadBytes {
		s.position.Skip = number - 1
		return errPageFull
	}
	workBytes := s.matchCost * int64(len(line))
	s.matchWorkBytes += workBytes
	if err := cmp.Or(s.ctx.Err(), s.account.Spend(workBytes)); err != nil {
		return err
	}
	match, err := s.findMatch(line)
	if match == nil || err != nil {
		return err
	}
	if len(s.matches) == s.limit {
		return errPageFull
	}
	line = bytes.TrimSuffix(line, []byte("\r"))
	if len(line) > maxExcerptBytes {
		start := min(max(match[0]-maxExcerptBytes/4, 0), len(line)-maxExcerptBytes)
		line = bytes.ToValidUTF8(line[start:start+maxExcerptBytes], nil)
	}
	s.matches = append(s.matches, api.SearchMatch{Path: filePath, PathBase64: api.EncodeUnlessUTF8(filePath), Line: number, Text: string(line)})
	s.position.Skip = number
	return s.chargeItem(len(filePath) + len(line))
}
