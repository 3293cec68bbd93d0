package content

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"io"
	"unicode/utf8"

	"gitfleet/api"
)

// maxEncodedPartBytes is how much of a string is encoded at once. JSON needs up to six bytes for each.
const maxEncodedPartBytes = 64 << 10

// writeCommitsJSON encodes body, which contains commits in this order, without holding the encoding of their long strings. It modifies commits.
func writeCommitsJSON(output io.Writer, body any, commits []api.Commit) error {
	var longTexts []string
	placeholder := rand.Text()
	for index := range commits {
		commit := &commits[index]
		for _, field := range [...]*string{&commit.Author.Name, &commit.Author.Email, &commit.Committer.Name, &commit.Committer.Email, &commit.Message} {
			if len(*field) > maxEncodedPartBytes {
				longTexts, *field = append(longTexts, *field), placeholder
			}
		}
	}
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	for _, text := range longTexts {
		var prefix []byte
		prefix, encoded, _ = bytes.Cut(encoded, []byte(placeholder))
		if _, err := output.Write(prefix); err != nil {
			return err
		}
		if err := writeEscapedText(output, text); err != nil {
			return err
		}
	}
	_, err = output.Write(append(encoded, '\n'))
	return err
}

// writeEscapedText writes the JSON string of text without its quotes.
func writeEscapedText(output io.Writer, text string) error {
	for len(text) > 0 {
		end := 0
		for end < min(len(text), maxEncodedPartBytes) {
			_, size := utf8.DecodeRuneInString(text[end:])
			end += size
		}
		quoted, _ := json.Marshal(text[:end]) // Every string has an encoding.
		if _, err := output.Write(quoted[1 : len(quoted)-1]); err != nil {
			return err
		}
		text = text[end:]
	}
	return nil
}
