package content

/*
#cgo darwin LDFLAGS: -liconv
#include <iconv.h>

// convert_to_utf8 returns the size of the output, or -1.
static long convert_to_utf8(const void *name, void *input, size_t input_size, void *output, size_t output_size) {
	iconv_t descriptor = iconv_open("UTF-8", name);
	if (descriptor == (iconv_t)-1) {
		return -1;
	}
	char *next_input = input, *next_output = output;
	int has_failed = iconv(descriptor, &next_input, &input_size, &next_output, &output_size) == (size_t)-1 ||
		iconv(descriptor, NULL, NULL, &next_output, &output_size) == (size_t)-1;
	iconv_close(descriptor);
	return has_failed ? -1 : next_output - (char *)output;
}
*/
import "C"

import (
	"bytes"
	"regexp"
	"unsafe"
)

// maxExpansionFactor bounds the size of converted text, relative to that of its input.
const maxExpansionFactor = 3

// iconvNamePattern excludes the empty name, which selects the locale, and options such as "//IGNORE".
var iconvNamePattern = regexp.MustCompile(`^[[:alnum:]][\w.:-]{0,39}$`)

// convertWithIconv decodes a commit with the C library. Like Git, it returns content if that fails.
func convertWithIconv(name string, content []byte) []byte {
	// The headers are in ASCII, so no other kind of decoder needs to read the client's bytes.
	probe := []byte("tree 0\n")
	if iconvNamePattern.MatchString(name) && bytes.Equal(callIconv(name, probe), probe) {
		if converted := callIconv(name, content); converted != nil {
			return converted
		}
	}
	return content
}

// callIconv returns nil if the conversion fails. input must not be empty.
func callIconv(name string, input []byte) []byte {
	terminatedName, output := []byte(name+"\x00"), make([]byte, maxExpansionFactor*len(input))
	size := C.convert_to_utf8(unsafe.Pointer(&terminatedName[0]),
		unsafe.Pointer(&input[0]), C.size_t(len(input)), unsafe.Pointer(&output[0]), C.size_t(len(output)))
	if size < 0 {
		return nil
	}
	return output[:size]
}
