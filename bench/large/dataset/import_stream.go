package dataset

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
)

const (
	mainBranch     = "refs/heads/main"
	startTime      = 1_600_000_000
	vocabularySize = 2000
)

// importStream writes the input of git fast-import. Flush reports any write error.
type importStream struct {
	*bufio.Writer
	source     *rand.ChaCha8
	random     *rand.Rand
	vocabulary [][]byte
	// lastMark names the most recent commit.
	lastMark int
}

func newImportStream(output *bufio.Writer) *importStream {
	source := rand.NewChaCha8([32]byte{})
	s := &importStream{Writer: output, source: source, random: rand.New(source)}
	for range vocabularySize {
		word := make([]byte, 3+s.random.IntN(8))
		for index := range word {
			word[index] = 'a' + byte(s.random.IntN(26))
		}
		s.vocabulary = append(s.vocabulary, word)
	}
	return s
}

// generateText returns size bytes of words with a skewed distribution.
func (s *importStream) generateText(size int) []byte {
	text := make([]byte, 0, size+16)
	for len(text) < size {
		separator := byte(' ')
		if s.random.IntN(8) == 0 {
			separator = '\n'
		}
		word := s.vocabulary[s.random.IntN(vocabularySize)>>s.random.IntN(8)]
		text = append(append(text, word...), separator)
	}
	return text[:size]
}

// beginCommit starts a commit. Without parentMarks it continues ref.
func (s *importStream) beginCommit(ref string, parentMarks ...int) {
	s.lastMark++
	fmt.Fprintf(s, "commit %s\nmark :%d\ncommitter %s\n", ref, s.lastMark, s.formatSignature())
	s.writeData(s.generateText(80))
	command := "from"
	for _, mark := range parentMarks {
		fmt.Fprintf(s, "%s :%d\n", command, mark)
		command = "merge"
	}
}

func (s *importStream) formatSignature() string {
	return fmt.Sprintf("Generator <generator@example.com> %d +0000", startTime+60*s.lastMark)
}

func (s *importStream) writeData(data []byte) {
	fmt.Fprintf(s, "data %d\n", len(data))
	_, _ = s.Write(data)
	_ = s.WriteByte('\n')
}

func (s *importStream) writeFile(path string, content []byte) {
	fmt.Fprintf(s, "M 100644 inline %s\n", path)
	s.writeData(content)
}

func (s *importStream) writeRandomFile(path string, size int) {
	fmt.Fprintf(s, "M 100644 inline %s\ndata %d\n", path, size)
	_, _ = io.CopyN(s, s.source, int64(size))
	_ = s.WriteByte('\n')
}

// writeTag adds an annotated tag of the most recent commit.
func (s *importStream) writeTag(name string) {
	fmt.Fprintf(s, "tag %s\nfrom :%d\ntagger %s\n", name, s.lastMark, s.formatSignature())
	s.writeData(s.generateText(80))
}
