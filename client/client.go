// Package client calls gitfleet's REST API.
//
// Every mutation carries an Idempotency-Key, so the client can repeat it after a refusal, a
// lost connection or an unknown outcome, on the next node, without applying it twice.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"time"

	"gitfleet/api"
	"gitfleet/internal/support/httpidle"
)

// DefaultRetryTimeout is the default of Config.RetryTimeout.
const DefaultRetryTimeout = 30 * time.Second

// defaultHeaderTimeout detects a paused node, which accepts connections and never answers.
const defaultHeaderTimeout = 20 * time.Second

const jsonType = "application/json"

// Config configures a Client.
type Config struct {
	// URLs lists base URLs of nodes or load balancers. The client moves to the next after a failure.
	URLs  []string
	Token string
	// RetryTimeout is the time after which a call starts no further attempt, except on untried URLs:
	// all of them after a timeout, and up to three in total after another transient failure that took 5 s.
	RetryTimeout time.Duration
	// HTTPClient is optional. Its Timeout must be 0 if ref feeds or archives are streamed.
	// Its CheckRedirect is ignored: a redirect is an error. Without a ResponseHeaderTimeout, an attempt waits 20 s for a response.
	HTTPClient *http.Client
}

// Client is safe for concurrent use.
type Client struct {
	config   Config
	rotation *urlRotation
	// headerTimeout, unless it is 0, bounds the wait for a connection, and that for a response after the request is sent.
	headerTimeout time.Duration
	// idleTimeout bounds one blocked read or write of a body.
	idleTimeout time.Duration
	// repositoryID is the value of api.RepositoryIDHeader, or empty.
	repositoryID string
}

// New returns a client. It makes no request.
func New(config Config) (*Client, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("no server URL is configured")
	}
	baseURLs := make([]string, len(config.URLs))
	for i, text := range config.URLs {
		baseURLs[i] = strings.TrimRight(strings.TrimSpace(text), "/")
		if parsed, err := url.Parse(baseURLs[i]); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("server URL %q is not of the form http://HOST:PORT or https://HOST:PORT", text)
		}
	}
	config.URLs, config.Token = baseURLs, strings.TrimSpace(config.Token)
	config.RetryTimeout = cmp.Or(config.RetryTimeout, DefaultRetryTimeout)
	if config.HTTPClient == nil {
		transport := http.DefaultTransport.(*http.Transport).Clone()
		transport.MaxIdleConnsPerHost = transport.MaxIdleConns
		config.HTTPClient = &http.Client{Transport: transport}
	}
	// Following a redirect can turn a mutation into a GET, or send the token over plain HTTP.
	httpClient := *config.HTTPClient
	httpClient.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	config.HTTPClient = &httpClient
	c := &Client{config: config, headerTimeout: defaultHeaderTimeout, idleTimeout: httpidle.DefaultTimeout}
	c.rotation = &urlRotation{urls: baseURLs, silentUntil: map[string]time.Time{}}
	if transport, isStandard := httpClient.Transport.(*http.Transport); isStandard {
		c.headerTimeout = cmp.Or(transport.ResponseHeaderTimeout, c.headerTimeout)
	}
	return c, nil
}

// WithToken returns a client that shares the connections of c and sends token.
func (c *Client) WithToken(token string) *Client {
	copied := *c
	copied.config.Token = strings.TrimSpace(token)
	return &copied
}

// WithRepositoryID returns a client that shares the connections of c, and for which a repository with another id is not found.
func (c *Client) WithRepositoryID(id string) *Client {
	copied := *c
	copied.repositoryID = id
	return &copied
}

// withoutResponseTimeout returns a client that replaces the timeouts for a response header with probes of the server.
func (c *Client) withoutResponseTimeout() (waiting *Client, closeConnections func()) {
	transport, closeConnections := cmp.Or(c.config.HTTPClient.Transport, http.DefaultTransport), func() {}
	if shared, isStandard := transport.(*http.Transport); isStandard {
		cloned := shared.Clone()
		cloned.ResponseHeaderTimeout, cloned.MaxConnsPerHost = 0, 0 // A probe needs a connection of its own.
		transport, closeConnections = cloned, cloned.CloseIdleConnections
	}
	waiting = new(*c)
	waiting.config.HTTPClient, waiting.headerTimeout = new(*c.config.HTTPClient), 0
	waiting.config.HTTPClient.Transport = probingTransport{transport, c.idleTimeout}
	return waiting, closeConnections
}

// CloseIdleConnections closes the connections that c keeps for later calls. c remains usable.
func (c *Client) CloseIdleConnections() { c.config.HTTPClient.CloseIdleConnections() }

type idempotencyKey struct{}

// WithIdempotencyKey makes the mutation that receives the returned context use key instead
// of a random one. A caller that stores key can repeat the mutation after its own restart.
func WithIdempotencyKey(ctx context.Context, key string) context.Context {
	return context.WithValue(ctx, idempotencyKey{}, key)
}

// request is everything that stays the same across attempts.
type request struct {
	method, path string
	query        url.Values
	body         []byte
	key          string
	// mediaTypes lists the types of a successful response. It is empty if that has no body.
	mediaTypes []string
	// bodyType defaults to JSON. openFiles, unless it is nil, returns the bytes that follow body.
	bodyType  string
	openFiles func() io.Reader
	// isCreation makes 201 the only success. A 200 is the listing at the same path, which a proxy
	// returns if it follows a redirect with GET.
	isCreation bool
	// byteRange is the header Range. Unless it is empty, 206 is the only success.
	byteRange string
}

// sendOnce makes one attempt. Any response but a node's success is returned as an *Error.
func (c *Client) sendOnce(ctx context.Context, baseURL string, r *request) (*http.Response, error) {
	// The server removes an empty segment, which would turn the path into another endpoint's.
	if strings.Contains(r.path+"/", "//") {
		return nil, &Error{Code: CodeInvalid, Message: fmt.Sprintf("a name in %q is empty; a repository name has the form namespace/name", r.path)}
	}
	var body io.Reader = bytes.NewReader(r.body)
	if r.openFiles != nil {
		body = io.MultiReader(body, r.openFiles())
	}
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, baseURL+r.path, body)
	if err != nil {
		return nil, err
	}
	httpRequest.URL.RawQuery = r.query.Encode()
	httpRequest.Header.Set("Authorization", "Bearer "+c.config.Token)
	if c.repositoryID != "" {
		httpRequest.Header.Set(api.RepositoryIDHeader, c.repositoryID)
	}
	if r.byteRange != "" {
		httpRequest.Header.Set("Range", r.byteRange)
	}
	if r.body != nil {
		httpRequest.Header.Set("Content-Type", cmp.Or(r.bodyType, jsonType))
	}
	if r.key != "" {
		httpRequest.Header.Set(api.IdempotencyKeyHeader, r.key)
		// net/http silently resends a request with this header if it can rewind the body or has
		// none, which would hide an unanswered attempt from retryAttempts.
		httpRequest.Body, httpRequest.GetBody = io.NopCloser(bytes.NewReader(r.body)), nil
	}
	response, err := httpidle.SendRequest(c.sendWithHeaderTimeout, httpRequest, c.idleTimeout)
	if err != nil {
		return nil, err
	}
	if err := checkResponse(response, r); err != nil {
		response.Body.Close()
		return nil, err
	}
	return response, nil
}

// exchangeJSON sends r until it succeeds, and decodes the response into output unless that is nil.
func (c *Client) exchangeJSON(ctx context.Context, r *request, output any) error {
	return c.retryAttempts(ctx, r.key != "", func(baseURL string) error {
		response, err := c.sendOnce(ctx, baseURL, r)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil || output == nil {
			return err
		}
		// A proxy can end a truncated body cleanly, so invalid JSON is a lost response.
		if err := json.Unmarshal(body, output); err != nil {
			return fmt.Errorf("decode response of %s %s: %w", r.method, r.path, err)
		}
		secureRemotes(output, baseURL)
		return nil
	})
}

// openStream retries until a response begins. The caller closes it.
func (c *Client) openStream(ctx context.Context, path string, query url.Values, mediaTypes ...string) (io.ReadCloser, error) {
	return c.openResponse(ctx, &request{method: http.MethodGet, path: path, query: query, mediaTypes: mediaTypes})
}

func (c *Client) openResponse(ctx context.Context, r *request) (body io.ReadCloser, err error) {
	err = c.retryAttempts(ctx, false, func(baseURL string) error {
		response, err := c.sendOnce(ctx, baseURL, r)
		if err == nil {
			body = response.Body
		}
		return err
	})
	return body, err
}

func getJSON[T any](ctx context.Context, c *Client, path string, query url.Values) (*T, error) {
	output := new(T)
	if err := c.exchangeJSON(ctx, &request{method: http.MethodGet, path: path, query: query, mediaTypes: []string{jsonType}}, output); err != nil {
		return nil, err
	}
	return output, nil
}

// sendMutation sends input under one idempotency key. input and output may be nil.
func (c *Client) sendMutation(ctx context.Context, method, path string, input, output any) error {
	return c.sendWithKey(ctx, &request{method: method, path: path}, input, output)
}

func (c *Client) sendWithKey(ctx context.Context, r *request, input, output any) (err error) {
	key, _ := ctx.Value(idempotencyKey{}).(string)
	r.key = cmp.Or(key, rand.Text())
	if output != nil {
		r.mediaTypes = []string{jsonType}
	}
	if input != nil {
		if err := checkUTF8(reflect.ValueOf(input), "input"); err != nil {
			return err
		}
		if r.body, err = json.Marshal(input); err != nil {
			return err
		}
	}
	return c.exchangeJSON(ctx, r, output)
}

func mutateJSON[T any](ctx context.Context, c *Client, method, path string, input any) (*T, error) {
	output := new(T)
	if err := c.sendMutation(ctx, method, path, input, output); err != nil {
		return nil, err
	}
	return output, nil
}

func createJSON[T any](ctx context.Context, c *Client, path string, input any) (*T, error) {
	output := new(T)
	if err := c.sendWithKey(ctx, &request{method: http.MethodPost, path: path, isCreation: true}, input, output); err != nil {
		return nil, err
	}
	return output, nil
}

// buildQuery converts alternating names and values, and omits the empty values.
func buildQuery(pairs ...string) url.Values {
	query := url.Values{}
	for i := 0; i < len(pairs); i += 2 {
		if pairs[i+1] != "" {
			query.Set(pairs[i], pairs[i+1])
		}
	}
	return query
}

// buildRepositoryPath escapes both parts of name, so that an invalid name cannot address another endpoint.
func buildRepositoryPath(name string) string {
	namespace, base, _ := strings.Cut(name, "/")
	return "/v1/repos/" + escapeSegment(namespace) + "/" + escapeSegment(base)
}

func escapeSegment(segment string) string {
	if strings.Trim(segment, ".") == "" {
		return strings.ReplaceAll(segment, ".", "%2E")
	}
	return url.PathEscape(segment)
}
