package fastpath

import (
	"bytes"
	"net/textproto"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"gitfleet/api"
	"gitfleet/internal/gateway/smarthttp"
	"gitfleet/internal/model"
)

// The indexes of the header fields that parseHead interprets.
const (
	hostField = iota
	authorizationField
	gitProtocolField
	userAgentField
	contentLengthField
	contentEncodingField
	connectionField
	requestIDField
	transferEncodingField
	expectField
	fieldCount
)

var fieldNames = [fieldCount]string{
	hostField: "Host", authorizationField: "Authorization", gitProtocolField: "Git-Protocol", userAgentField: "User-Agent",
	contentLengthField: "Content-Length", contentEncodingField: "Content-Encoding", connectionField: "Connection",
	requestIDField: api.RequestIDHeader, transferEncodingField: "Transfer-Encoding", expectField: "Expect",
}

// parseHead reads the head at the start of data into request and returns its length.
//
// It never rejects a request. It returns 0, which leaves the request to net/http, unless the
// head is complete HTTP/1.1 without escapes or unusual framing, and the request is a Git
// request whose body is buffered and whose response is not flushed in parts.
func parseHead(data []byte, request *smarthttp.Request) int {
	end := bytes.Index(data, []byte("\r\n\r\n"))
	if end < 0 {
		return 0
	}
	requestLine, lines, _ := strings.Cut(string(data[:end+len("\r\n")]), " HTTP/1.1\r\n")
	var values [fieldCount]string
	if !parseRequestLine(requestLine, request) || !parseFields(lines, &values) || !interpretFields(&values, request) {
		return 0
	}
	return end + len("\r\n\r\n")
}

func parseRequestLine(line string, request *smarthttp.Request) (ok bool) {
	method, target, _ := strings.Cut(line, " ")
	for index := range len(target) {
		if b := target[index]; b <= ' ' || b > '~' || b == '%' {
			return false
		}
	}
	path, query, _ := strings.Cut(target, "?")
	request.Method, request.Path = method, path
	request.Operation, request.Name, ok = smarthttp.MatchRoute(method, path, query)
	return ok && strings.HasPrefix(path, "/")
}

// parseFields fails for an invalid line, and for an interpreted field that is empty or repeated.
func parseFields(lines string, values *[fieldCount]string) (ok bool) {
	for line := range strings.Lines(lines) {
		line, hasLineEnd := strings.CutSuffix(line, "\r\n")
		name, value, hasColon := strings.Cut(line, ":")
		if !hasLineEnd || !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return false
		}
		for index, known := range &fieldNames {
			if len(name) != len(known) || name != known && !strings.EqualFold(name, known) {
				continue
			}
			if value = textproto.TrimString(value); value == "" || values[index] != "" {
				return false
			}
			values[index] = value
		}
	}
	return true
}

func interpretFields(values *[fieldCount]string, request *smarthttp.Request) (ok bool) {
	request.Authorization, request.GitProtocol, request.UserAgent = values[authorizationField], values[gitProtocolField], values[userAgentField]
	request.ContentEncoding, request.RequestID = values[contentEncodingField], values[requestIDField]
	request.ContentLength = 0
	if text := values[contentLengthField]; text != "" {
		length, err := strconv.ParseUint(text, 10, 64)
		if err != nil || length > model.MaxInlinePackBytes {
			return false
		}
		request.ContentLength = int64(length)
	}
	mayInflate := request.Operation == smarthttp.Push && request.ContentEncoding != ""
	isKeptAlive := values[connectionField] == "" || strings.EqualFold(values[connectionField], "keep-alive")
	return !mayInflate && isKeptAlive && values[transferEncodingField] == "" && values[expectField] == "" &&
		values[hostField] != "" && httpguts.ValidHostHeader(values[hostField])
}
