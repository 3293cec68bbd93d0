package fastpath

import (
	"bytes"
	"net/http"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// requestHead is a reusable http.Request and the memory that it refers to.
type requestHead struct {
	request http.Request
	url     url.URL
	values  [24]string
}

// parse reads the head at the start of data and returns its length. It returns 0 unless the
// head is complete and needs no interpretation: an HTTP/1.1 GET or POST without escapes,
// repeated or folded headers, or headers that change the framing. It never rejects a request.
func (h *requestHead) parse(data []byte) int {
	end := bytes.Index(data, []byte("\r\n\r\n"))
	if end < 0 {
		return 0
	}
	requestLine, fields, _ := strings.Cut(string(data[:end]), "\r\n")
	if !h.parseRequestLine(requestLine) || !h.parseFields(fields) {
		return 0
	}
	return end + len("\r\n\r\n")
}

func (h *requestHead) parseRequestLine(line string) bool {
	line, isVersion11 := strings.CutSuffix(line, " HTTP/1.1")
	method, target, _ := strings.Cut(line, " ")
	h.url.Path, h.url.RawQuery, _ = strings.Cut(target, "?")
	h.request.Method, h.request.URL = method, &h.url
	needsDecoding := func(r rune) bool { return r <= ' ' || r > '~' || r == '%' }
	return isVersion11 && (method == http.MethodGet || method == http.MethodPost) &&
		strings.HasPrefix(target, "/") && !strings.ContainsFunc(target, needsDecoding)
}

func (h *requestHead) parseFields(fields string) bool {
	request := &h.request
	if request.Header == nil {
		request.Header = http.Header{}
	}
	clear(request.Header)
	request.Host, request.ContentLength = "", 0
	for field := range strings.SplitSeq(fields, "\r\n") {
		name, value, hasColon := strings.Cut(field, ":")
		if !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return false
		}
		name, value = http.CanonicalHeaderKey(name), textproto.TrimString(value)
		index := len(request.Header)
		if index == len(h.values) || !h.interpretField(name, value) {
			return false
		}
		h.values[index] = value
		if request.Header[name] = h.values[index : index+1 : index+1]; len(request.Header) == index {
			return false
		}
	}
	return request.Host != ""
}

func (h *requestHead) interpretField(name, value string) bool {
	switch name {
	case "Host":
		h.request.Host = value
		return httpguts.ValidHostHeader(value)
	case "Content-Length":
		length, err := strconv.ParseUint(value, 10, 63)
		h.request.ContentLength = int64(length)
		return err == nil
	case "Connection":
		return strings.EqualFold(value, "keep-alive")
	case "Transfer-Encoding", "Expect":
		return false
	}
	return true
}
