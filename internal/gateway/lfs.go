package gateway

import (
	"cmp"
	"encoding/json"
	"net/http"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/gateway/gitservice"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// This file routes the requests of Git LFS. journal/design/lfs.md explains the status codes.

// lfsAuthorizationHeader carries the token of a batch to its transfers. Without it, git-lfs sends a whole object before it
// learns that it needs credentials. With the name Authorization, a client with http.extraHeader would send that twice.
const lfsAuthorizationHeader = "Gitfleet-Authorization"

// serveLFS serves the path after the LFS endpoint of the repository name.
func (s *Server) serveLFS(writer http.ResponseWriter, request *http.Request, name, path string) {
	handler, permission := s.serveLFSBatch, auth.Read
	switch isObject := strings.HasPrefix(path, lfsObjectPrefix); {
	case path == lfsBatchPath && request.Method == http.MethodPost:
	case isObject && request.Method == http.MethodGet:
		handler = s.downloadLFSObject
	case isObject && request.Method == http.MethodPut:
		handler, permission = s.uploadLFSObject, auth.Push
	default: // git-lfs then stops asking for locks. The answer depends only on the URL, so it needs no token.
		s.git.Admission.PaceRejection(request.Context())
		const message = "this server has only the batch API and the basic transfers of Git LFS, and no locks"
		writeLFSFailure(writer, http.StatusNotImplemented, api.LFSError{Message: message})
		return
	}
	s.serveCall(writer, request, gitservice.LFSWork, func(c *call) error {
		c.repository, c.writeError = name, writeLFSError
		request.SetPathValue("oid", strings.TrimPrefix(path, lfsObjectPrefix))
		token, _ := auth.ParseAuthorization(cmp.Or(request.Header.Get(lfsAuthorizationHeader), request.Header.Get("Authorization")))
		if token == "" {
			return s.git.PaceError(c.ctx, status.Errorf(status.Unauthenticated, "a token is required, as the password or in the header 'Authorization: Bearer TOKEN'"))
		}
		err := s.git.Authorize(c.ctx, gitservice.Request{
			Class: gitservice.LFSWork, Token: token, Permission: permission, Scope: auth.RepositoryScope, Subject: name,
			ExpectedID: request.Header.Get(api.RepositoryIDHeader),
		}, &c.Call)
		if err != nil {
			return err
		}
		defer c.Release()
		if err := c.Admit(c.ctx, gitservice.Load{}); err != nil {
			return err
		}
		return handler(c)
	})
}

// parseLFSMode converts the field require_lfs_objects, which is nil if it was omitted.
func parseLFSMode(isRequired *bool) model.LFSMode {
	if isRequired == nil {
		return model.LFSUnset
	}
	if *isRequired {
		return model.LFSRequired
	}
	return model.LFSOptional
}

// getLFSStatusCode gives 429 to every failure that a repetition can overcome, because git-lfs does not repeat
// a batch after 503 or 504. Every LFS request is safe to repeat.
func getLFSStatusCode(err error) int {
	code := getPublicCode(status.GetCode(err))
	if isRetryable(code) || code == status.OutcomeUnknown {
		return http.StatusTooManyRequests
	}
	return statusCodes[code]
}

func writeLFSError(writer http.ResponseWriter, err error) (statusCode int) {
	switch statusCode = getLFSStatusCode(err); statusCode {
	case http.StatusUnauthorized:
		writer.Header().Set("WWW-Authenticate", `Basic realm="gitfleet"`)
	case http.StatusTooManyRequests:
		writer.Header().Set("Retry-After", retryAfterSeconds)
	}
	writeLFSFailure(writer, statusCode, api.LFSError{Message: err.Error(), Reason: string(getPublicCode(status.GetCode(err)))})
	return statusCode
}

func writeLFSFailure(writer http.ResponseWriter, statusCode int, failure api.LFSError) {
	writer.Header().Set("Content-Type", api.LFSMediaType)
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(failure) // The client is gone if this fails.
}
