package client

import (
	"context"
	"net/http"

	"gitfleet/api"
)

// OwnTokenID stands for the client's own token in RevokeToken.
const OwnTokenID = "self"

// CreateToken mints a token.
func (c *Client) CreateToken(ctx context.Context, input api.TokenRequest) (*api.Token, error) {
	return createJSON[api.Token](ctx, c, "/v1/tokens", input)
}

// RevokeToken returns once no node accepts the token with the given id, or any token derived from it.
// Any id but OwnTokenID requires the admin token.
func (c *Client) RevokeToken(ctx context.Context, id string) error {
	return c.sendMutation(ctx, http.MethodDelete, "/v1/tokens/"+escapeSegment(id), nil, nil)
}

// RevokeTokenKeepingDerived is RevokeToken, except that the tokens which the token obtained stay valid.
func (c *Client) RevokeTokenKeepingDerived(ctx context.Context, id string) error {
	return c.sendWithKey(ctx, &request{method: http.MethodDelete, path: "/v1/tokens/" + escapeSegment(id), query: buildQuery("keep_derived", "true")}, nil, nil)
}
