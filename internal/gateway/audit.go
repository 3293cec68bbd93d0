package gateway

import (
	"log/slog"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/gateway/gitservice"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/status"
)

// serveAuditedRoute logs every change that was or may have been applied, except the changes of refs, which the
// feeds record. The line is a copy of what the audit log stores (audit_record.go), and a crash can lose it.
func (s *Server) serveAuditedRoute(c *call, route *route) error {
	if route.method == http.MethodGet || route.path == objectSearchPath || route.path == prewarmPath {
		return s.serveRoute(c, route)
	}
	err := panics.CatchPanic(status.OutcomeUnknown, func() error { return s.serveChange(c, route) })
	if route.permission == auth.Push {
		return err
	}
	outcome := model.AuditApplied
	if !c.hasBegun {
		outcome = classifyOutcome(err)
	}
	// The calls of a backup or restore that set no input change nothing that a user can see.
	if outcome != model.AuditRefused && (route.class != gitservice.BackupWork || c.input != nil) {
		failpoint.WaitIfHeld(failpoint.RequestAudit)
		c.logChange(outcome)
	}
	return err
}

// serveChange is serveRoute for a request that changes something. Once the backend may have applied that,
// the only error is an unknown outcome, whichever later step of the handler fails.
func (s *Server) serveChange(c *call, route *route) error {
	var mayBeApplied atomic.Bool
	c.ctx = shardapi.WithWriteFlag(c.ctx, &mayBeApplied)
	err := s.serveRoute(c, route)
	if err != nil && mayBeApplied.Load() && !c.hasBegun {
		return status.MarkOutcomeUnknown(err)
	}
	return err
}

// classifyOutcome returns what err, which may be nil, tells about a change.
func classifyOutcome(err error) model.AuditOutcome {
	if err == nil {
		return model.AuditApplied
	}
	if code := getPublicCode(status.GetCode(err)); code == status.OutcomeUnknown || code == status.Internal {
		return model.AuditUnknown
	}
	return model.AuditRefused
}

func (c *call) logChange(outcome model.AuditOutcome) {
	record, outcomeText := c.describeChange(), outcome.String()
	if c.isReplay && outcome == model.AuditApplied {
		outcomeText = "replayed"
	}
	attributes := []any{
		"method", record.Method, "path", record.Path, "outcome", outcomeText, "request_id", record.RequestID,
		"client_address", record.ClientAddress, "token_id", formatTokenID(record.TokenID),
	}
	if record.TokenLabel != "" {
		attributes = append(attributes, "token_label", record.TokenLabel)
	}
	if record.Body != "" {
		attributes = append(attributes, "body", truncateText(record.Body, MaxJSONBodyBytes))
	}
	if !c.issuedToken.IsZero() {
		attributes = append(attributes, "issued_token_id", c.issuedToken.String())
	}
	slog.Info("audit", attributes...)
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
