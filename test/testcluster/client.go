package testcluster

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

// httpClient opens a connection for each request, so net/http never repeats one.
var httpClient = &http.Client{Timeout: Timeout, Transport: &http.Transport{DisableKeepAlives: true}}

// Client sends REST requests to one node with one token. It never retries.
type Client struct {
	t              testing.TB
	baseURL, token string
}

// Response is a complete HTTP response. As an error it reports an unexpected status.
type Response struct {
	StatusCode int
	Header     http.Header
	Body       []byte
}

func (r *Response) Error() string { return fmt.Sprintf("HTTP status %d: %s", r.StatusCode, r.Body) }

// NewClient returns a client of the node at baseURL.
func NewClient(t testing.TB, baseURL, token string) *Client { return &Client{t, baseURL, token} }

// WithToken returns a client of the same node that sends token, or no credentials if it is empty.
func (c *Client) WithToken(token string) *Client { return NewClient(c.t, c.baseURL, token) }

// GetRemote returns the Git URL of the named repository, with the client's token.
func (c *Client) GetRemote(name string) string {
	return strings.Replace(c.baseURL, "://", "://git:"+c.token+"@", 1) + "/" + name + ".git"
}

// TrySend sends a request and returns the response, whatever its status. body is nil, a string
// that is sent as it is, or a value to encode as JSON. header may be nil.
func (c *Client) TrySend(method, path string, body any, header http.Header) (*Response, error) {
	var content bytes.Buffer
	if text, isText := body.(string); isText {
		content.WriteString(text)
	} else if body != nil {
		if err := json.NewEncoder(&content).Encode(body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequest(method, c.baseURL+path, &content)
	if err != nil {
		return nil, err
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	maps.Copy(request.Header, header)
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	return &Response{response.StatusCode, response.Header, data}, err
}

// Send is TrySend without headers that fails the test if no response arrives.
func (c *Client) Send(method, path string, body any) *Response {
	c.t.Helper()
	response, err := c.TrySend(method, path, body, nil)
	require.NoError(c.t, err)
	return response
}

// TryCall sends a request and decodes a 2xx response into result, which may be nil.
// It returns any other response as an error of type *Response.
func (c *Client) TryCall(method, path string, body, result any) error {
	response, err := c.TrySend(method, path, body, nil)
	switch {
	case err != nil:
		return err
	case response.StatusCode/100 != 2:
		return response
	case result == nil:
		return nil
	}
	return json.Unmarshal(response.Body, result)
}

// Call is TryCall that fails the test on an error.
func (c *Client) Call(method, path string, body, result any) {
	c.t.Helper()
	require.NoError(c.t, c.TryCall(method, path, body, result), "%s %s", method, path)
}

// CreateRepository creates an empty repository.
func (c *Client) CreateRepository(name string) (created api.Repository) {
	c.t.Helper()
	c.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: name, DefaultBranch: "main"}, &created)
	return created
}

// CreateWithDefaults is CreateRepository for a repository whose first push chooses the default branch.
func (c *Client) CreateWithDefaults(name string) (created api.Repository) {
	c.t.Helper()
	c.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: name}, &created)
	return created
}

// ForkRepository forks parent as name.
func (c *Client) ForkRepository(parent, name string) (created api.Repository) {
	c.t.Helper()
	c.Call(http.MethodPost, "/v1/repos/"+parent+"/forks", api.ForkRequest{Name: name}, &created)
	return created
}

// DeleteRepository deletes the named repository.
func (c *Client) DeleteRepository(name string) {
	c.t.Helper()
	c.Call(http.MethodDelete, "/v1/repos/"+name, nil, nil)
}

// GetPlacement returns the owner and replicas of the named repository.
func (c *Client) GetPlacement(name string) (placement api.Placement) {
	c.t.Helper()
	c.Call(http.MethodGet, "/v1/repos/"+name+"/placement", nil, &placement)
	return placement
}

// GetStatus returns the answer of GET /v1/cluster.
func (c *Client) GetStatus() (status api.Cluster) {
	c.t.Helper()
	c.Call(http.MethodGet, "/v1/cluster", nil, &status)
	return status
}
