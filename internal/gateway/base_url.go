package gateway

import (
	"cmp"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	hostPattern       = regexp.MustCompile(`^([A-Za-z0-9._-]+|\[[0-9A-Fa-f:.]+\])(:[0-9]{1,5})?$`)
	pathPrefixPattern = regexp.MustCompile(`^(/[A-Za-z0-9_~-][A-Za-z0-9._~-]*)+$`)
)

// getBaseURL returns the URL by which the client reached the cluster.
//
// Forwarding headers need no trusted source: the result appears only in the response to their
// sender, and is neither cached nor stored. They can select HTTPS but never deselect it.
func (s *Server) getBaseURL(request *http.Request) string {
	if s.config.PublicURL != "" {
		return s.config.PublicURL
	}
	header := request.Header
	host := request.Host
	if forwarded := cmp.Or(listForwardedValues(header, "host", "X-Forwarded-Host")...); hostPattern.MatchString(forwarded) {
		host = forwarded
	}
	portText := cmp.Or(listHeaderValues(header, "X-Forwarded-Port")...)
	hasPort := strings.LastIndex(host, ":") > strings.LastIndex(host, "]")
	if port, err := strconv.ParseUint(portText, 10, 16); err == nil && !hasPort && port != 80 && port != 443 {
		host += ":" + portText
	}
	isForwardedHTTPS := slices.ContainsFunc(listForwardedValues(header, "proto", "X-Forwarded-Proto"), func(scheme string) bool {
		return strings.EqualFold(scheme, "https")
	})
	if request.TLS != nil || isForwardedHTTPS || portText == "443" || strings.HasSuffix(host, ":443") {
		return "https://" + host + getPathPrefix(request)
	}
	return "http://" + host + getPathPrefix(request)
}

// getPathPrefix returns what a proxy removed from the start of the request's path.
func getPathPrefix(request *http.Request) string {
	prefix := strings.TrimRight(cmp.Or(listHeaderValues(request.Header, "X-Forwarded-Prefix")...), "/")
	if !pathPrefixPattern.MatchString(prefix) {
		return ""
	}
	return prefix
}

// listForwardedValues returns the values of parameter in the Forwarded header (RFC 7239), and
// then those of legacyHeader. In each, the proxy nearest to the client comes first.
func listForwardedValues(header http.Header, parameter, legacyHeader string) (values []string) {
	for _, element := range listHeaderValues(header, "Forwarded") {
		for pair := range strings.SplitSeq(element, ";") {
			if name, value, _ := strings.Cut(strings.TrimSpace(pair), "="); strings.EqualFold(name, parameter) {
				values = append(values, strings.Trim(value, `"`))
			}
		}
	}
	return append(values, listHeaderValues(header, legacyHeader)...)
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
