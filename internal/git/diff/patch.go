package diff

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"strings"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
)

const (
	contextLineCount = 3
	// literalLineBytes is how many bytes one line of a binary patch encodes.
	literalLineBytes = 52
	lengthDigits     = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
	base85Digits     = "0123456789" + lengthDigits + "!#$%&()*+-;<=>?@^_`{|}~"
)

// FilePatch is the part of a patch in Git's format that concerns one file, whose type does not change.
// Its methods leave failures in the bufio.Writer.
type FilePatch struct {
	Change
	// OldPath differs from Path for a rename, which has Similarity in percent.
	OldPath    string
	Similarity int
}

// WriteHeader writes the lines that precede the content.
func (p *FilePatch) WriteHeader(output *bufio.Writer, format object.Format) {
	fmt.Fprintf(output, "diff --git %s %s\n", quotePath("a/"+p.OldPath), quotePath("b/"+p.Path))
	unchangedMode := ""
	switch {
	case !p.Old.Exists():
		fmt.Fprintf(output, "new file mode %06o\n", p.New.Mode)
	case !p.New.Exists():
		fmt.Fprintf(output, "deleted file mode %06o\n", p.Old.Mode)
	case p.Old.Mode != p.New.Mode:
		fmt.Fprintf(output, "old mode %06o\nnew mode %06o\n", p.Old.Mode, p.New.Mode)
	default:
		unchangedMode = fmt.Sprintf(" %06o", p.New.Mode)
	}
	if p.OldPath != p.Path {
		fmt.Fprintf(output, "similarity index %d%%\nrename from %s\nrename to %s\n", p.Similarity, quotePath(p.OldPath), quotePath(p.Path))
	}
	if p.Old.ID != p.New.ID {
		fmt.Fprintf(output, "index %s..%s%s\n", format.AppendHex(nil, p.Old.ID), format.AppendHex(nil, p.New.ID), unchangedMode)
	}
}

// quotePath quotes a path with control characters or bytes outside ASCII, as Git does. It also quotes one
// with a space before a slash, which `git apply` would take for the start of the second name of a header.
func quotePath(path string) string {
	const escaped, escapeLetters = "\a\b\t\n\v\f\r\"\\", "abtnvfr\"\\"
	var quoted []byte
	for _, character := range []byte(path) {
		switch index := strings.IndexByte(escaped, character); {
		case index >= 0:
			quoted = append(quoted, '\\', escapeLetters[index])
		case character < ' ' || character > '~':
			quoted = fmt.Appendf(quoted, `\%03o`, character)
		default:
			quoted = append(quoted, character)
		}
	}
	if len(quoted) == len(path) && !strings.Contains(path, " /") {
		return path
	}
	return `"` + string(quoted) + `"`
}

func formatFileLabel(node Node, path string) string {
	switch {
	case !node.Exists():
		return "/dev/null"
	case strings.Contains(path, " "):
		return quotePath(path) + "\t"
	}
	return quotePath(path)
}

// WriteHunks writes the content of a text file's patch.
func (p *FilePatch) WriteHunks(output *bufio.Writer, oldText, newText *Text, hunks []Hunk) {
	if len(hunks) > 0 {
		fmt.Fprintf(output, "--- %s\n+++ %s\n", formatFileLabel(p.Old, "a/"+p.OldPath), formatFileLabel(p.New, "b/"+p.Path))
	}
	for len(hunks) > 0 {
		count := 1
		for count < len(hunks) && hunks[count].OldStart-hunks[count-1].OldEnd <= 2*contextLineCount {
			count++
		}
		first, last := hunks[0], hunks[count-1]
		before, after := min(first.OldStart, contextLineCount), min(oldText.Len()-last.OldEnd, contextLineCount)
		fmt.Fprintf(output, "@@ -%s +%s @@\n", formatRange(first.OldStart-before, last.OldEnd+after), formatRange(first.NewStart-before, last.NewEnd+after))
		line := first.OldStart - before
		for _, hunk := range hunks[:count] {
			writeLines(output, ' ', oldText.GetLines(line, hunk.OldStart))
			writeLines(output, '-', oldText.GetLines(hunk.OldStart, hunk.OldEnd))
			writeLines(output, '+', newText.GetLines(hunk.NewStart, hunk.NewEnd))
			line = hunk.OldEnd
		}
		writeLines(output, ' ', oldText.GetLines(line, line+after))
		hunks = hunks[count:]
	}
}

func formatRange(start, end int) string {
	switch end - start {
	case 0:
		return fmt.Sprintf("%d,0", start)
	case 1:
		return fmt.Sprint(end)
	}
	return fmt.Sprintf("%d,%d", start+1, end-start)
}

func writeLines(output *bufio.Writer, marker byte, lines []byte) {
	for line := range bytes.Lines(lines) {
		_ = output.WriteByte(marker)
		_, _ = output.Write(line)
		if line[len(line)-1] != '\n' {
			_, _ = output.WriteString("\n\\ No newline at end of file\n")
		}
	}
}

// WriteLiteral writes one half of a binary patch: content, which has size bytes, deflated and in base 85.
func WriteLiteral(output io.Writer, content io.Reader, size int64) error {
	encoder := literalEncoder{output: output, text: fmt.Appendf(nil, "literal %d\n", size)}
	if err := pack.Deflate(&encoder, content); err != nil {
		return err
	}
	if len(encoder.pending) > 0 {
		encoder.encodeLine(encoder.pending)
	}
	_, err := output.Write(append(encoder.text, '\n'))
	return err
}

type literalEncoder struct {
	output io.Writer
	// pending is input of less than a line, and text is unwritten output.
	pending, text []byte
}

func (e *literalEncoder) Write(data []byte) (int, error) {
	e.pending = append(e.pending, data...)
	rest := e.pending
	for ; len(rest) >= literalLineBytes; rest = rest[literalLineBytes:] {
		e.encodeLine(rest[:literalLineBytes])
	}
	_, err := e.output.Write(e.text)
	e.pending, e.text = append(e.pending[:0], rest...), e.text[:0]
	return len(data), err
}

func (e *literalEncoder) encodeLine(data []byte) {
	e.text = append(e.text, lengthDigits[len(data)-1])
	for len(data) > 0 {
		var group [4]byte
		data = data[copy(group[:], data):]
		value := binary.BigEndian.Uint32(group[:])
		for divisor := uint32(85 * 85 * 85 * 85); divisor > 0; divisor /= 85 {
			e.text = append(e.text, base85Digits[value/divisor%85])
		}
	}
	e.text = append(e.text, '\n')
}
