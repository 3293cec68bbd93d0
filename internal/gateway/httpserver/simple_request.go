package httpserver

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// maxSimpleFields bounds the memory that a simpleParser keeps.
const maxSimpleFields = 24

// The classes of the bytes that may occur in each part of a simple request.
const (
	pathByte = 1 << iota
	queryByte
	nameByte
	valueByte
)

var byteClasses = func() (classes [256]uint8) {
	for value := ' '; value <= '~'; value++ {
		classes[value] = valueByte
	}
	for text, class := range map[string]uint8{
		"abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-": pathByte | queryByte | nameByte,
		"/._~": pathByte | queryByte,
		"=&%+": queryByte,
	} {
		for _, value := range text {
			classes[value] |= class
		}
	}
	return classes
}()

func hasOnlyClass(text string, class uint8) bool {
	for index := range len(text) {
		class &= byteClasses[text[index]]
	}
	return class != 0
}

// simpleParser parses the requests that Git sends into reused memory, with the result of http.ReadRequest.
// A simple request is an HTTP/1.1 GET or POST whose head has arrived whole, and has only printable
// ASCII, no escape in its path, no repeated field and no field that affects the connection.
type simpleParser struct {
	request http.Request
	url     url.URL
	header  http.Header
	values  [maxSimpleFields]string
	body    sizedBody
}

// parseRequest returns nil, and consumes nothing, unless the buffer of reader starts with a simple
// request. The result is valid until the next call.
func (p *simpleParser) parseRequest(reader *bufio.Reader) *http.Request {
	const lineEnd = "\r\n"
	buffered, _ := reader.Peek(reader.Buffered()) // This reads nothing.
	head, _, isComplete := bytes.Cut(buffered, []byte(lineEnd+lineEnd))
	line, fields, _ := bytes.Cut(head, []byte(lineEnd))
	// These are two strings, so that a cached repository name does not keep a token in memory.
	if !isComplete || !p.parseRequestLine(string(line)) || !p.parseFields(string(fields)) {
		return nil
	}
	_, _ = reader.Discard(len(head) + 2*len(lineEnd)) // The bytes are buffered.
	if p.request.ContentLength > 0 {
		p.body = sizedBody{io.LimitedReader{R: reader, N: p.request.ContentLength}}
		p.request.Body = &p.body
	}
	return &p.request
}

func (p *simpleParser) parseRequestLine(line string) (isSimple bool) {
	method, rest, _ := strings.Cut(line, " ")
	target, hasVersion := strings.CutSuffix(rest, " HTTP/1.1")
	path, query, hasQuery := strings.Cut(target, "?")
	p.url = url.URL{Path: path, RawQuery: query, ForceQuery: hasQuery && query == ""}
	p.request = http.Request{Method: method, URL: &p.url, RequestURI: target, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Header: p.header, Body: http.NoBody}
	return hasVersion && (method == http.MethodGet || method == http.MethodPost) &&
		strings.HasPrefix(path, "/") && hasOnlyClass(path, pathByte) && hasOnlyClass(query, queryByte)
}

func (p *simpleParser) parseFields(fields string) (isSimple bool) {
	clear(p.header)
	for line := range strings.SplitSeq(fields, "\r\n") {
		name, value, hasValue := strings.Cut(line, ":")
		value = strings.Trim(value, " ")
		if !hasValue || name == "" || !hasOnlyClass(name, nameByte) || !hasOnlyClass(value, valueByte) || !p.addField(http.CanonicalHeaderKey(name), value) {
			return false
		}
	}
	return true
}

func (p *simpleParser) addField(name, value string) (isSimple bool) {
	switch name {
	case "Connection", "Transfer-Encoding", "Trailer", "Expect":
		return false
	case "Host":
		isSimple = p.request.Host == "" && value != ""
		p.request.Host = value
		return isSimple
	case "Content-Length":
		length, err := strconv.ParseUint(value, 10, 63)
		if err != nil {
			return false
		}
		p.request.ContentLength = int64(length)
	}
	index := len(p.header)
	if index == maxSimpleFields {
		return false
	}
	p.values[index] = value
	p.header[name] = p.values[index : index+1 : index+1]
	return len(p.header) > index
}

// sizedBody is a request body with a Content-Length.
type sizedBody struct{ source io.LimitedReader }

func (b *sizedBody) Read(buffer []byte) (int, error) {
	count, err := b.source.Read(buffer)
	switch {
	case b.source.N == 0:
		return count, io.EOF
	case errors.Is(err, io.EOF):
		return count, io.ErrUnexpectedEOF
	}
	return count, err
}

func (b *sizedBody) Close() error { return nil }
