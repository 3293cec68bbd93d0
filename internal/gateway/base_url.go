package gateway

import (
	"cmp"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"gitfleet/internal/gateway/smarthttp"
	"gitfleet/internal/proxy/tunnel"
)

var (
	hostPattern       = regexp.MustCompile(`^([A-Za-z0-9._-]+|\[[0-9A-Fa-f:.]+\])(:[0-9]{1,5})?$`)
	pathPrefixPattern = regexp.MustCompile(`^(/[A-Za-z0-9_~-][A-Za-z0-9._~-]*)+$`)
	// forwardedPairPattern matches a parameter of the Forwarded header (RFC 7239). A quoted value may contain separators.
	forwardedPairPattern = regexp.MustCompile(`([^\s,;="]+)=("(?:[^"\\]|\\.)*"|[^\s,;"]*)`)
)

// forwarding is what proxies report about the client's URL. In each list, the proxy nearest to the client comes first.
type forwarding struct{ schemes, hosts, ports []string }

// getBaseURL returns the URL by which the client reached the cluster.
//
// Forwarding headers need no trusted source: the result appears only in the response to their
// sender, and is neither cached nor stored. They can select HTTPS but never deselect it.
func (s *Server) getBaseURL(request *http.Request) string {
	if s.config.PublicURL != "" && !tunnel.IsTunneled(request) {
		return s.config.PublicURL
	}
	forwarded := parseForwarding(request.Header)
	host := cmp.Or(forwarded.hosts...)
	if !hostPattern.MatchString(host) {
		host = request.Host
	}
	port, err := strconv.ParseUint(cmp.Or(forwarded.ports...), 10, 16)
	hasPort := strings.LastIndex(host, ":") > strings.LastIndex(host, "]")
	if err == nil && !hasPort && !slices.Contains([]uint64{0, 80, 443}, port) {
		host += ":" + strconv.FormatUint(port, 10)
	}
	isForwardedHTTPS := slices.ContainsFunc(forwarded.schemes, func(scheme string) bool { return strings.EqualFold(scheme, "https") })
	if request.TLS != nil || isForwardedHTTPS || port == 443 || strings.HasSuffix(host, ":443") {
		return "https://" + host + getPathPrefix(request)
	}
	return "http://" + host + getPathPrefix(request)
}

// parseForwarding reads either the X-Forwarded headers or Forwarded, because the two may describe
// different hops. It prefers the former: a proxy that sets them passes on a client's Forwarded.
func parseForwarding(header http.Header) forwarding {
	legacy := forwarding{
		schemes: listHeaderValues(header, "X-Forwarded-Proto"),
		hosts:   listHeaderValues(header, "X-Forwarded-Host"),
		ports:   listHeaderValues(header, "X-Forwarded-Port"),
	}
	standard := forwarding{schemes: listForwardedValues(header, "proto"), hosts: listForwardedValues(header, "host")}
	if legacy.hasOrigin() || !standard.hasOrigin() {
		return legacy
	}
	return standard
}

func (f forwarding) hasOrigin() bool { return len(f.schemes)+len(f.hosts) > 0 }

// getPathPrefix returns what a proxy removed from the start of the request's path.
func getPathPrefix(request *http.Request) string {
	prefix := strings.TrimRight(cmp.Or(listHeaderValues(request.Header, "X-Forwarded-Prefix")...), "/")
	if !pathPrefixPattern.MatchString(prefix) {
		return ""
	}
	return prefix
}

// listForwardedValues returns the values of parameter in the Forwarded header.
func listForwardedValues(header http.Header, parameter string) (values []string) {
	for _, line := range header.Values("Forwarded") {
		for _, pair := range forwardedPairPattern.FindAllStringSubmatch(line, -1) {
			if strings.EqualFold(pair[1], parameter) {
				values = append(values, strings.Trim(pair[2], `"`))
			}
		}
	}
	return values
}

// listHeaderValues returns the comma-separated elements of every header line with the given name.
func listHeaderValues(header http.Header, name string) (values []string) {
	for _, line := range header.Values(name) {
		for value := range strings.SplitSeq(line, ",") {
			values = append(values, strings.TrimSpace(value))
		}
	}
	return values
}

// getRedirectBase returns the path of the URL by which the client reached the cluster. With only a path, the client keeps its
// scheme, credentials and connection, whatever a proxy reports. JGit 4 accepts only a whole URL, and refuses to leave HTTPS.
func (s *Server) getRedirectBase(request *http.Request) string {
	if strings.HasPrefix(smarthttp.GetField(request.Header, "User-Agent"), "JGit/") {
		return s.getBaseURL(request)
	}
	if s.config.PublicURL == "" {
		return getPathPrefix(request)
	}
	// A client that has another host name bypasses the proxy of the public URL.
	public, err := url.Parse(s.config.PublicURL)
	if err != nil || public.Host != request.Host && !smarthttp.IsForwarded(request.Header) {
		return ""
	}
	return cmp.Or(getPathPrefix(request), public.EscapedPath())
}
