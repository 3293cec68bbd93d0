package content

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func assertConverted(t assert.TestingT, name, encoded, expected string) {
	headers := "tree 0\nencoding " + name + "\n\n"
	assert.Equal(t, headers+expected, string(convertToUTF8([]byte(headers+encoded))))
}

func TestConvertToUTF8_acceptsIconvNames(t *testing.T) {
	for _, test := range []struct{ name, encoded, expected string }{
		{"CP932", "\x93\xfa", "日"}, {"eucJP", "\xc6\xfc", "日"}, {"CP936", "\xc8\xd5", "日"}, {"CP949", "\xec\xed", "日"}, {"CP950", "\xa4\xe9", "日"},
		{"latin-1", "\xe9", "é"}, {"LATIN-9", "\xa4", "€"}, {"cp850", "\x82", "é"}, {"CP437", "\x82", "é"},
		{"unknown", "\xe9", "\xe9"}, {"", "\xe9", "\xe9"}, {"UTF-7", "text", "text"},
	} {
		assertConverted(t, test.name, test.encoded, test.expected)
	}
	for alias := range iconvAliases {
		assert.NotNil(t, findEncoding(alias), alias)
	}
}

func TestConvertToUTF8_usesIconvForRareEncodings(t *testing.T) {
	for _, test := range []struct{ name, encoded, expected string }{
		{"EUC-TW", "\xc5\xca", "日"}, {"ISO-2022-KR", "\x1b$)C\x0eGQ\x0f", "한"}, {"JOHAB", "\xd0\x65", "한"},
		{"EUC-TW", "\xc5\xca\xc5", "\xc5\xca\xc5"}, {"EUC-TW", "\xff\n", "\xff\n"}, {"EUC-TW//IGNORE", "\xc5\xca", "\xc5\xca"},
		{"IBM1364", "text", "text"}, {"UTF-32", "text", "text"},
	} {
		assertConverted(t, test.name, test.encoded, test.expected)
	}
}
