// Package product tests the REST API, Git over HTTP, the CLI and the status page on real node processes.
package product

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/gorillamux"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/test/testcluster"
)

var testAuthor = api.Signature{Name: "Test", Email: "test@example.com"}

// fixture is a three-node cluster with an admin client.
type fixture struct {
	*testcluster.Cluster
	t      *testing.T
	admin  *client.Client
	router routers.Router
	// requestCount rotates requests over the nodes.
	requestCount int
}

func startFixture(t *testing.T) *fixture { return startFixtureWithOptions(t, testcluster.Options{}) }

func startFixtureWithOptions(t *testing.T, options testcluster.Options) *fixture {
	t.Parallel()
	f := &fixture{Cluster: testcluster.Start(t, options), t: t}
	config := client.Config{Token: f.AdminToken, RetryTimeout: testcluster.Timeout}
	for _, node := range f.Nodes {
		config.URLs = append(config.URLs, node.URL)
	}
	document, err := openapi3.NewLoader().LoadFromData([]byte(api.OpenAPI))
	require.NoError(t, err)
	f.router, err = gorillamux.NewRouter(document)
	require.NoError(t, err)
	f.admin, err = client.New(config)
	require.NoError(t, err)
	t.Cleanup(f.admin.CloseIdleConnections)
	return f
}

// sendRequest sends a request to the next node and checks the response against the OpenAPI file.
// header contains alternating names and values.
func (f *fixture) sendRequest(token, method, path string, body any, header ...string) *testcluster.Response {
	f.t.Helper()
	f.requestCount++
	var encoded bytes.Buffer
	if body != nil {
		require.NoError(f.t, json.NewEncoder(&encoded).Encode(body))
	}
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.Nodes[f.requestCount%len(f.Nodes)].URL+path, bytes.NewReader(encoded.Bytes()))
	require.NoError(f.t, err)
	header = append(header, "Content-Type", "application/json")
	if token != "" {
		header = append(header, "Authorization", "Bearer "+token)
	}
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	httpResponse, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer httpResponse.Body.Close()
	response := &testcluster.Response{StatusCode: httpResponse.StatusCode, Header: httpResponse.Header}
	if response.Header.Get("Content-Type") != "text/event-stream" {
		response.Body, err = io.ReadAll(httpResponse.Body)
		require.NoError(f.t, err)
	}
	if strings.HasPrefix(path, "/v1/") {
		request.Body = io.NopCloser(&encoded)
		f.validateExchange(request, response)
	}
	return response
}

func (f *fixture) validateExchange(request *http.Request, response *testcluster.Response) {
	f.t.Helper()
	route, parameters, err := f.router.FindRoute(request)
	require.NoError(f.t, err, request.URL.Path)
	options := &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}
	input := &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route, Options: options}
	if response.StatusCode < http.StatusBadRequest {
		require.NoError(f.t, openapi3filter.ValidateRequest(f.t.Context(), input))
		documented := route.Operation.Responses.Status(response.StatusCode)
		require.NotNil(f.t, documented, "status %d of %s is not documented", response.StatusCode, route.Path)
		if mediaType, _, _ := strings.Cut(response.Header.Get("Content-Type"), ";"); mediaType != "" {
			require.Contains(f.t, documented.Value.Content, mediaType)
			options.ExcludeResponseBody = mediaType != "application/json"
		}
	}
	output := &openapi3filter.ResponseValidationInput{RequestValidationInput: input, Status: response.StatusCode, Header: response.Header, Options: options}
	require.NoError(f.t, openapi3filter.ValidateResponse(f.t.Context(), output.SetBodyBytes(response.Body)))
}

func (f *fixture) requireStatus(expectedStatus int, token, method, path string, body any, header ...string) []byte {
	f.t.Helper()
	response := f.sendRequest(token, method, path, body, header...)
	require.Equal(f.t, expectedStatus, response.StatusCode, "%s %s: %.500s", method, path, response.Body)
	return response.Body
}

func decodeJSON[T any](t *testing.T, data []byte) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal(data, &value), "%s", data)
	return value
}

func (f *fixture) mintToken(input api.TokenRequest) *api.Token {
	f.t.Helper()
	token, err := f.admin.CreateToken(f.t.Context(), input)
	require.NoError(f.t, err)
	return token
}

func newCommitRequest(branch, parent, path, content string) api.CommitRequest {
	return api.CommitRequest{
		Branch: branch, ExpectedParent: parent, Message: "Change " + path, Author: testAuthor,
		Changes: []api.FileChange{{Path: path, Content: &content}},
	}
}

func newOrphanRequest(branch, path, content string) api.CommitRequest {
	request := newCommitRequest(branch, "", path, content)
	request.Orphan = true
	return request
}

// createCommit returns the id of the new commit.
func (f *fixture) createCommit(name string, input api.CommitRequest) string {
	f.t.Helper()
	commit, err := f.admin.CreateCommit(f.t.Context(), name, input)
	require.NoError(f.t, err)
	return commit.ID
}

// createWithReadme returns a new repository and its only commit.
func (f *fixture) createWithReadme(name string) (repository api.Repository, commitID string) {
	f.t.Helper()
	repository = f.Nodes[0].CreateRepository(name)
	return repository, f.createCommit(name, newCommitRequest("main", "", "README", "hello\n"))
}
