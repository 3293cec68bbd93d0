package content

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/knownbug"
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

func TestConvertToUTF8_encodingWithoutDecoder(t *testing.T) {
	knownbug.ExpectFailure(t, "commits in EUC-TW are not converted", func(t require.TestingT) {
		assertConverted(t, "EUC-TW", "\xc5\xca", "日")
	})
}
