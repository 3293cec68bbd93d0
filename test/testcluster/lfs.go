package testcluster

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"

	"gitfleet/api"
	"gitfleet/internal/git/lfs"
	"gitfleet/internal/support/prerequisite"
)

// NewLFSWorkTree is NewWorkTree whose files *.bin go through git-lfs.
func NewLFSWorkTree(t testing.TB, options ...string) *WorkTree {
	t.Helper()
	prerequisite.RequireProgram(t, "git-lfs")
	w := NewWorkTree(t, options...)
	w.RunGit("lfs", "install", "--local")
	w.CommitFile(".gitattributes", []byte("*.bin filter=lfs diff=lfs merge=lfs -text\n"))
	return w
}

// CloneLFSWorkTree is CloneWorkTree on a machine where `git lfs install` has run.
func CloneLFSWorkTree(t testing.TB, remote string, options ...string) *WorkTree {
	t.Helper()
	prerequisite.RequireProgram(t, "git-lfs")
	w := CloneWorkTree(t, remote, append(options, "--config=filter.lfs.process=git-lfs filter-process", "--config=filter.lfs.required=true")...)
	w.RunGit("lfs", "install", "--local")
	return w
}

// NewLFSPointer returns the pointer to content.
func NewLFSPointer(content []byte) lfs.Pointer {
	return lfs.Pointer{OID: sha256.Sum256(content), Size: int64(len(content))}
}

// SendLFS sends body to a path below the LFS endpoint of the repository name. header has alternating names and values.
func (c *Client) SendLFS(method, name, path string, body []byte, header ...string) (*Response, error) {
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.baseURL+"/"+name+".git/info/lfs/"+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	for index := 0; index < len(header); index += 2 {
		request.Header.Set(header[index], header[index+1])
	}
	received, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer received.Body.Close()
	response := &Response{StatusCode: received.StatusCode, Header: received.Header}
	response.Body, err = io.ReadAll(received.Body)
	return response, err
}

// callLFS is SendLFS that returns the body, or a *Response as the error of any other status than 200.
func (c *Client) callLFS(method, name, path string, body []byte) ([]byte, error) {
	response, err := c.SendLFS(method, name, path, body)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, response
	}
	return response.Body, nil
}

// TryLFSBatch returns the answer to a batch request for one object.
func (c *Client) TryLFSBatch(name, operation string, pointer lfs.Pointer) (api.LFSObject, error) {
	request, _ := json.Marshal(api.LFSBatchRequest{Operation: operation, Objects: []api.LFSObject{{OID: pointer.OID.String(), Size: pointer.Size}}})
	body, err := c.callLFS(http.MethodPost, name, "objects/batch", request)
	var response api.LFSBatchResponse
	if err := cmp.Or(err, json.Unmarshal(body, &response)); err != nil {
		return api.LFSObject{}, err
	}
	return response.Objects[0], nil
}

// TryUploadLFSObject sends content as the object of pointer, without a batch request.
func (c *Client) TryUploadLFSObject(name string, pointer lfs.Pointer, content []byte) error {
	_, err := c.callLFS(http.MethodPut, name, fmt.Sprintf("objects/%s?size=%d", pointer.OID, pointer.Size), content)
	return err
}

// TryDownloadLFSObject returns the object of pointer, without a batch request.
func (c *Client) TryDownloadLFSObject(name string, pointer lfs.Pointer) ([]byte, error) {
	return c.callLFS(http.MethodGet, name, "objects/"+pointer.OID.String(), nil)
}
