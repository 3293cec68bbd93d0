package gitclient

import (
	"encoding/json"
	"io"
	"net/http"
)

// API calls the REST API of one node.
type API struct {
	Endpoint *Endpoint
	Token    string
	// IdempotencyKey is sent unless it is empty.
	IdempotencyKey string
}

// Repository holds the fields of a repository resource that a load generator needs.
type Repository struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	// Token is set by CreateRepository and ForkRepository.
	Token string `json:"token"`
}

type creation struct {
	Name string `json:"name"`
}

// CreateRepository creates an empty repository.
func (a API) CreateRepository(name string) (Repository, error) {
	return a.requestRepository(http.MethodPost, "/v1/repos", creation{name}, name)
}

// ForkRepository forks parent under the given name.
func (a API) ForkRepository(parent, name string) (Repository, error) {
	return a.ForkWithOptions(parent, ForkRequest{Name: name})
}

// ForkRequest describes a fork. With Ref or Commit, the fork has only that history.
type ForkRequest struct {
	Name   string `json:"name"`
	Ref    string `json:"ref,omitempty"`
	Commit string `json:"commit,omitempty"`
}

// ForkWithOptions creates the fork of parent that request describes.
func (a API) ForkWithOptions(parent string, request ForkRequest) (Repository, error) {
	return a.requestRepository(http.MethodPost, "/v1/repos/"+parent+"/forks", request, request.Name)
}

// GetRepository returns the repository with the given name.
func (a API) GetRepository(name string) (Repository, error) {
	return a.requestRepository(http.MethodGet, "/v1/repos/"+name, nil, name)
}

// DeleteRepository deletes the repository with the given name.
func (a API) DeleteRepository(name string) error {
	_, err := a.Call(http.MethodDelete, "/v1/repos/"+name, nil)
	return err
}

// MintPushToken returns a token that may change only pushRefs of the repository with the given name.
func (a API) MintPushToken(name string, pushRefs ...string) (string, error) {
	var minted struct {
		Token string `json:"token"`
	}
	response, err := a.Call(http.MethodPost, "/v1/tokens", map[string]any{"repo": name, "access": "write", "push_refs": pushRefs})
	if err == nil && (json.Unmarshal(response, &minted) != nil || minted.Token == "") {
		err = newProtocolError("response %.200q has no token", response)
	}
	return minted.Token, err
}

func (a API) requestRepository(method, path string, request any, expectedName string) (Repository, error) {
	var repository Repository
	response, err := a.Call(method, path, request)
	if err == nil && (json.Unmarshal(response, &repository) != nil || repository.Name != expectedName) {
		err = newProtocolError("response %.200q does not describe repository %q", response, expectedName)
	}
	return repository, err
}

// Call sends request as JSON, unless it is nil, and returns the body of a successful response.
func (a API) Call(method, path string, request any) (response []byte, err error) {
	var body []byte
	if request != nil {
		if body, err = json.Marshal(request); err != nil {
			return nil, err
		}
	}
	c := beginCommand(Remote{Endpoint: a.Endpoint}, nil)
	defer c.close()
	c.request = appendStrings(c.request[:0], method, " ", path, " HTTP/1.1\r\nHost: ", a.Endpoint.host,
		"\r\nAuthorization: Bearer ", a.Token, "\r\nContent-Type: application/json\r\n")
	if a.IdempotencyKey != "" {
		c.request = appendStrings(c.request, "Idempotency-Key: ", a.IdempotencyKey, "\r\n")
	}
	c.request = appendBody(c.request, body)
	if err := c.connect(); err != nil {
		return nil, err
	}
	if err = c.roundTrip(c.request); err == nil {
		err = c.checkStatus()
	}
	if err == nil {
		response, err = io.ReadAll(&c.connection)
	}
	if method != http.MethodGet {
		err = classifyWriteError(err)
	}
	return response, err
}
