package api

import (
	"encoding/base64"
	"unicode/utf8"
)

// EncodeUnlessUTF8 returns name in base64 if a JSON string cannot represent it, and "" otherwise.
func EncodeUnlessUTF8(name string) string {
	if utf8.ValidString(name) {
		return ""
	}
	return base64.StdEncoding.EncodeToString([]byte(name))
}
