package auth

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"time"
)

// A push that began before its token expired has model.PushGracePeriod to finish. `gitfleet proxy` sends a push after its
// end, and perhaps repeatedly, and no node trusts a time that it states. So it asks a node for a ticket when the push begins.

type pushTicketKey struct{}

type pushTicket struct {
	signature []byte
	target    string
}

// IssuePushTicket returns proof that a request for the URL target has begun while token was valid.
// It is empty for an admin token, which does not expire.
func (a *Authority) IssuePushTicket(ctx context.Context, token, target string) ([]byte, error) {
	if _, err := a.authenticateAtClusterTime(ctx, token); err != nil {
		return nil, err
	}
	_, signature := a.signPushTicket(token, target)
	return signature, nil
}

// WithPushTicket returns the context of a push to target, in which ticket authenticates a token that has expired since IssuePushTicket.
func WithPushTicket(ctx context.Context, ticket []byte, target string) context.Context {
	return context.WithValue(ctx, pushTicketKey{}, pushTicket{ticket, target})
}

// signPushTicket uses the key that has signed token. The signature is nil if there is none.
func (a *Authority) signPushTicket(token, target string) (_ Claims, signature []byte) {
	format := findFormat(token)
	if format < 0 {
		return Claims{}, nil
	}
	keys := a.keys.Load().signingKeys
	for index := range keys {
		if claims, isAuthentic := keys[index].decodeClaims(token, format); isAuthentic {
			mac := hmac.New(sha256.New, keys[index].ticketKey)
			mac.Write([]byte(token + " " + target)) // An authentic token has no space.
			return claims, mac.Sum(nil)
		}
	}
	return Claims{}, nil
}

// authenticateNow is authenticateAtClusterTime, unless ctx has a ticket for token. That waives only the token's own expiry.
func (a *Authority) authenticateNow(ctx context.Context, token string) (Claims, error) {
	claims, err := a.authenticateAtClusterTime(ctx, token)
	if err == nil {
		return claims, nil
	}
	ticket, hasTicket := ctx.Value(pushTicketKey{}).(pushTicket)
	if !hasTicket {
		return claims, err
	}
	signed, signature := a.signPushTicket(token, ticket.target)
	if signature == nil || !hmac.Equal(signature, ticket.signature) {
		return claims, err
	}
	if err := a.CheckExpiry(&signed, Push); err != nil {
		return Claims{}, err
	}
	if err := a.ConfirmTokenKey(ctx, token); err != nil {
		return Claims{}, err
	}
	return a.AuthenticateRequest(token, time.UnixMilli(min(signed.ExpiresAt-1, a.Clock.GetEarliest())))
}
