package smarthttp

import (
	"net/http"
	"strings"

	"gitfleet/internal/gateway/gitservice"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/proxy/tunnel"
)

// Operation is one of the protocol's endpoints.
type Operation uint8

// The operations. DumbAdvertise is GET info/refs without a known service.
const (
	AdvertiseFetch Operation = iota
	AdvertisePush
	Fetch
	Push
	DumbAdvertise
)

// MatchRoute returns the operation and repository name of a smart HTTP URL.
// The ".git" suffix and a slash after the repository name are optional. The name excludes a stamp.
func MatchRoute(method, path, query string) (operation Operation, name string, ok bool) {
	switch method {
	case "GET":
		name, ok = strings.CutSuffix(path, "/info/refs")
		operation = DumbAdvertise
		if strings.Contains(query, "service="+protocol.UploadPackService) {
			operation = AdvertiseFetch
		} else if strings.Contains(query, "service="+protocol.ReceivePackService) {
			operation = AdvertisePush
		}
	case "POST":
		operation = Fetch
		if name, ok = strings.CutSuffix(path, "/"+protocol.UploadPackService); !ok {
			operation = Push
			name, ok = strings.CutSuffix(path, "/"+protocol.ReceivePackService)
		}
	}
	// The REST path of a repository named "info/refs", or of the refs of "x/info", has no service.
	if !ok || operation == DumbAdvertise && strings.HasPrefix(path, "/v1/repos/") {
		return 0, "", false
	}
	name, _ = cutStamp(name)
	return operation, strings.TrimSuffix(strings.Trim(name, "/"), ".git"), true
}

// Request is a parsed smart HTTP request.
type Request struct {
	Operation Operation
	// Name is the repository name, without ".git" and not yet validated.
	Name string
	// ExpectedID is the value of api.RepositoryIDHeader.
	ExpectedID string
	// RedirectBase precedes the repository's path in a redirect. It is set for a push advertisement.
	RedirectBase string
	// Connection is that of a push or push advertisement. It is nil if the server keeps no state for it.
	Connection *Connection
	// Tunnel is nil unless the request comes from `gitfleet proxy`.
	Tunnel *tunnel.Exchange
	// IsAdmitted is set if the request has passed admission.Controller.CheckCapacity.
	IsAdmitted bool
	// AcceptsPushResult is set if the Accept header is that of a Git client's push.
	AcceptsPushResult bool
	Input             gitservice.Input

	// authorization, gitProtocol and userAgent are the values of those headers.
	authorization, gitProtocol, userAgent string
	// isForwarded is set for a push or push advertisement that came through an HTTP proxy.
	isForwarded bool
	// stamp is that of the path, if it has one.
	stamp model.PushStamp
	// These are set by ClassifyPush.
	mayBeResent, isConnectionStamped bool
	connectionStamp                  model.PushStamp
}

// ParseHead returns what the request line and the header determine, given the result of MatchRoute.
func ParseHead(request *http.Request, operation Operation, name string) Request {
	parsed := Request{
		Operation: operation, Name: name,
		Input:         gitservice.Input{Size: request.ContentLength, Encoding: GetField(request.Header, "Content-Encoding")},
		authorization: GetField(request.Header, "Authorization"),
		gitProtocol:   GetField(request.Header, "Git-Protocol"),
		userAgent:     GetField(request.Header, "User-Agent"),
	}
	if operation == Push || operation == AdvertisePush {
		parsed.isForwarded, parsed.stamp = IsForwarded(request.Header), FindStamp(request.URL.Path)
		parsed.AcceptsPushResult = strings.Contains(GetField(request.Header, "Accept"), PushResultType)
	}
	return parsed
}

// GetField is header.Get for a name that is already canonical.
func GetField(header http.Header, name string) string {
	if values := header[name]; len(values) > 0 {
		return values[0]
	}
	return ""
}

// IsForwarded reports whether a proxy has added a field to header.
func IsForwarded(header http.Header) bool {
	for name := range header {
		if name == "Forwarded" || name == "Via" || name == "X-Real-Ip" || strings.HasPrefix(name, "X-Forwarded-") {
			return true
		}
	}
	return false
}

// getProtocolVersion returns 2 if the client lists that version, and otherwise 0. Version 1 differs
// from 0 only by an optional first line.
func (r *Request) getProtocolVersion() int {
	for parameter := range strings.SplitSeq(r.gitProtocol, ":") {
		if parameter == "version=2" {
			return 2
		}
	}
	return 0
}

// acceptsFormatList reports whether userAgent names git 2 or later. go-git, which can name itself git/1.0,
// fails on a repeated object-format.
func acceptsFormatList(userAgent string) bool {
	version, isGit := strings.CutPrefix(userAgent, "git/")
	return isGit && version != "" && '2' <= version[0] && version[0] <= '9'
}

// usesLibcurl reports whether userAgent is that of git itself, which is "git/" and a version of at least three parts.
// libgit2 sends "git/2.0 (...)".
func usesLibcurl(userAgent string) bool {
	rest, isGit := strings.CutPrefix(userAgent, "git/")
	rest, hasMajor := strings.CutPrefix(strings.TrimLeft(rest, "0123456789"), ".")
	return isGit && hasMajor && strings.HasPrefix(strings.TrimLeft(rest, "0123456789"), ".")
}
