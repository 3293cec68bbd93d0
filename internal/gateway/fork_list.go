package gateway

import (
	"encoding/hex"
	"net/http"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// listForks omits the forks that the token could not list in their namespace.
func (s *Server) listForks(c *call) (err error) {
	request := shardapi.ListForksCall{Parent: c.Target}
	request.Limit, err = api.ParseLimit(c.query.Get("limit"))
	if err != nil {
		return markInvalid(err)
	}
	if cursor := c.query.Get("cursor"); cursor != "" {
		text, isKnownVersion := strings.CutPrefix(cursor, api.CursorPrefix)
		id, err := hex.DecodeString(text)
		if !isKnownVersion || err != nil || len(id) != len(request.After) {
			return status.Errorf(status.Invalid, "cursor %.80q is not a next_cursor of this endpoint", cursor)
		}
		copy(request.After[:], id)
	}
	listed, err := s.backend.ListForks(c.ctx, request)
	if err != nil {
		return err
	}
	page := api.RepositoryList{Repos: []api.Repository{}}
	if !listed.Last.IsZero() {
		page.NextCursor = api.NullString(api.CursorPrefix + hex.EncodeToString(listed.Last[:]))
	}
	for _, fork := range listed.Forks {
		if c.Claims.Authorize(auth.List, fork.Name) == nil {
			page.Repos = append(page.Repos, s.describeRepository(c, fork))
		}
	}
	return c.sendJSON(http.StatusOK, page)
}
