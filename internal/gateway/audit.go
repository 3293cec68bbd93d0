package gateway

import (
	"encoding/json"
	"net/http"
	"net/netip"
	"slices"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/model"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/status"
)

// serveAuditedRoute logs every change that was or may have been applied, except the changes of refs,
// which the feeds record. Unlike the log of failures, it has no rate limit.
func (s *Server) serveAuditedRoute(c *call, route *route) error {
	if route.method == http.MethodGet || route.path == objectSearchPath || route.permission == auth.Push {
		return s.serveRoute(c, route)
	}
	if s.config.IsLogBacklogged != nil && s.config.IsLogBacklogged() {
		return status.Errorf(status.Unavailable, "the log output of this node is blocked, so it cannot record the change in the audit log")
	}
	c.auditRecord, c.isBackupCall = s.config.AuditLog.NewRecord(), route.metrics == backupMetrics
	err := panics.CatchPanic(status.OutcomeUnknown, func() error { return s.serveRoute(c, route) })
	if !c.isAudited() {
		return err
	}
	outcome := "applied"
	if c.isReplay {
		outcome = "replayed"
	}
	if err != nil && !c.hasBegun {
		if code := getPublicCode(status.GetCode(err)); code != status.OutcomeUnknown && code != status.Internal {
			c.auditRecord.Discard()
			return err
		}
		outcome = "unknown"
	}
	failpoint.WaitIfHeld(failpoint.RequestAudit)
	c.auditRecord.Write(c.listAuditAttributes(outcome)...)
	return err
}

// isAudited is false for the calls of a backup or restore that set no input.
func (c *call) isAudited() bool {
	return c.auditRecord != nil && (!c.isBackupCall || c.input != nil)
}

// saveAuditRecord must precede the change, which can commit although this process ends.
func (c *call) saveAuditRecord() {
	if c.isAudited() {
		c.auditRecord.Save(c.listAuditAttributes("unknown")...)
	}
}

func (c *call) listAuditAttributes(outcome string) []any {
	attributes := []any{
		"method", c.method, "path", auth.RedactTokens(c.request.URL.RequestURI()), "outcome", outcome, "request_id", c.id,
		"client_address", findClientAddress(c.request, c.config.TrustedProxies).String(), "token_id", formatTokenID(c.claims.ID),
	}
	if c.claims.Label != "" {
		attributes = append(attributes, "token_label", c.claims.Label)
	}
	if c.input != nil {
		body, _ := json.Marshal(c.input) // input was decoded from JSON.
		attributes = append(attributes, "body", auth.RedactTokens(string(body)))
	}
	if !c.issuedToken.IsZero() {
		attributes = append(attributes, "issued_token_id", c.issuedToken.String())
	}
	return attributes
}

func formatTokenID(id model.TokenID) string {
	if id.IsZero() {
		return api.AdminTokenID
	}
	return id.String()
}

// findClientAddress follows X-Forwarded-For from its end for as long as trusted proxies have extended
// it. Earlier elements come from the client.
func findClientAddress(request *http.Request, trustedProxies []netip.Prefix) netip.Addr {
	peer, _ := netip.ParseAddrPort(request.RemoteAddr) // It is the address of a TCP connection.
	address := peer.Addr().Unmap()
	for _, element := range slices.Backward(listHeaderValues(request.Header, "X-Forwarded-For")) {
		sender, err := netip.ParseAddr(element)
		if err != nil {
			withPort, _ := netip.ParseAddrPort(element)
			sender = withPort.Addr()
		}
		if !sender.IsValid() || !slices.ContainsFunc(trustedProxies, func(proxies netip.Prefix) bool { return proxies.Contains(address) }) {
			break
		}
		address = sender.Unmap()
	}
	return address
}
