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

// RevokeToken returns once no node accepts the token with the given id.
// Any id but OwnTokenID requires the admin token.
func (c *Client) RevokeToken(ctx context.Context, id string) error {
	return c.sendMutation(ctx, http.MethodDelete, "/v1/tokens/"+escapeSegment(id), nil, nil)
}
