package api

import "strings"

// LFSMediaType is the content type of the JSON bodies of Git LFS.
const LFSMediaType = "application/vnd.git-lfs+json"

// MatchLFSPath splits a URL path below the LFS endpoint of the repository name, which git-lfs derives from the remote.
func MatchLFSPath(path string) (name, rest string, ok bool) {
	name, rest, ok = strings.Cut(path, "/info/lfs/")
	name = strings.TrimSuffix(strings.Trim(name, "/"), ".git")
	return name, rest, ok && !strings.HasPrefix(path, "/v1/repos/") && ValidateName(name) == nil
}

// LFSBatchRequest is the body of POST REMOTE/info/lfs/objects/batch.
type LFSBatchRequest struct {
	// Operation is upload or download.
	Operation     string      `json:"operation"`
	Transfers     []string    `json:"transfers,omitempty"`
	HashAlgorithm string      `json:"hash_algo,omitempty"`
	Objects       []LFSObject `json:"objects"`
}

// LFSBatchResponse has the objects of the request, in the same order.
type LFSBatchResponse struct {
	Transfer      string      `json:"transfer"`
	HashAlgorithm string      `json:"hash_algo"`
	Objects       []LFSObject `json:"objects"`
}

// LFSObject has only OID and Size in a request, and in the response to an upload if it is already stored.
type LFSObject struct {
	OID  string `json:"oid"`
	Size int64  `json:"size"`
	// IsAuthenticated tells the client that the actions need no further credentials.
	IsAuthenticated bool `json:"authenticated,omitempty"`
	// Actions has the operation of the request as its key.
	Actions map[string]LFSAction `json:"actions,omitempty"`
	Error   *LFSError            `json:"error,omitempty"`
}

// LFSAction is the address of one transfer.
type LFSAction struct {
	URL    string            `json:"href"`
	Header map[string]string `json:"header,omitempty"`
}

// LFSError is the body of a failed request, or the failure of one object. Only that has Code, an HTTP status code.
type LFSError struct {
	Code    int    `json:"code,omitempty"`
	Message string `json:"message"`
	// Reason is the Error.Code of a request that a node has failed. It separates overload from faults, which share status 429.
	Reason string `json:"reason,omitempty"`
}
