package content

import (
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/ianaindex"
)

// iconvAliases maps names of iconv, in lower case and without separators, to names of the WHATWG or IANA registry.
var iconvAliases = map[string]string{
	"cp932": "shift_jis", "shiftjis": "shift_jis", "sjisopen": "shift_jis", "sjiswin": "shift_jis",
	"eucjp": "euc-jp", "eucjpms": "euc-jp", "eucjpopen": "euc-jp", "eucjpwin": "euc-jp", "ujis": "euc-jp", "iso2022jp": "iso-2022-jp",
	"cp936": "gbk", "euccn": "gbk",
	"cp949": "euc-kr", "euckr": "euc-kr", "mscp949": "euc-kr", "uhc": "euc-kr",
	"cp950": "big5", "big5hkscs": "big5", "bigfive": "big5",
	"cp874": "windows-874", "tis620": "tis-620",
	"cp858": "ibm00858", "koi8r": "koi8-r", "koi8u": "koi8-u", "maccyrillic": "x-mac-cyrillic", "macroman": "macintosh",
	"latin7": "iso-8859-13", "latin9": "iso-8859-15", "iso885916": "iso-8859-16",
}

var separatorRemover = strings.NewReplacer("-", "", "_", "")

// findEncoding resolves the value of a commit's encoding header, which Git passes to iconv. It returns nil if name has no decoder in Go.
func findEncoding(name string) encoding.Encoding {
	normalizedName := separatorRemover.Replace(strings.ToLower(name))
	for _, candidate := range [...]string{name, iconvAliases[normalizedName], normalizedName} {
		// WHATWG maps ISO-2022-KR and others to a decoder that discards the text.
		if found, err := htmlindex.Get(candidate); err == nil && found != encoding.Replacement {
			return found
		}
		if found, err := ianaindex.IANA.Encoding(candidate); err == nil && found != nil {
			return found
		}
	}
	return nil
}
