package gateway

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/git/object"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// objectSearchPath uses POST and changes nothing.
const objectSearchPath = "/v1/namespaces/{namespace}/object-search"

// searchObjects searches one page of the names of a namespace.
func (s *Server) searchObjects(c *call) error {
	var input api.ObjectSearchRequest
	if err := c.decodeBody(&input, MaxJSONBodyBytes); err != nil {
		return err
	}
	ids, idError := parseSearchedIDs(input.IDs)
	limit, limitError := api.ParseLimit(c.query.Get("limit"))
	if err := cmp.Or(idError, markInvalid(limitError)); err != nil {
		return err
	}
	prefix, cursor := c.Subject+"/", c.query.Get("cursor")
	afterName, isKnownVersion := strings.CutPrefix(cursor, api.CursorPrefix)
	if cursor != "" && (!isKnownVersion || api.ValidateName(afterName) != nil || !strings.HasPrefix(afterName, prefix)) {
		return status.Errorf(status.Invalid, "cursor %.220q is not a next_cursor of this endpoint", cursor)
	}
	listed, err := s.listShards(c, shardapi.ListRequest{
		Token: c.Claims.ID, TokenFamily: c.Claims.Family, Prefix: prefix, AfterName: afterName, Limit: limit + 1, IncludesRestorable: true,
	})
	if err != nil {
		return err
	}
	search := shardapi.ObjectSearchCall{IDs: ids, IncludesHidden: c.Claims.CheckPermission(auth.Administer) == nil}
	for _, record := range listed.Repositories {
		search.Names = append(search.Names, record.Name)
	}
	page := api.ObjectSearchPage{Holders: []string{}, Unsearched: []string{}}
	if len(search.Names) > limit {
		search.Names = search.Names[:limit]
		page.NextCursor = api.NullString(api.CursorPrefix + search.Names[limit-1])
	}
	result := s.backend.SearchObjects(c.ctx, search)
	for _, holder := range result.Holders {
		page.Holders, page.HolderRepos = append(page.Holders, holder.Name), append(page.HolderRepos, describeReference(holder))
	}
	page.Holders = slices.Compact(page.Holders)
	page.Unsearched = append(page.Unsearched, result.Unsearched...)
	if cursor == "" {
		page.SetAside = s.config.Cluster.ListSetAside(c.ctx, prefix)
	}
	return c.sendJSON(http.StatusOK, page)
}

func describeReference(reference shardapi.RepositoryReference) api.RepositoryReference {
	return api.RepositoryReference{Name: reference.Name, ID: reference.ID.String(), Deleted: reference.IsDeleted}
}

func parseSearchedIDs(texts []string) (ids []object.ID, err error) {
	if len(texts) == 0 || len(texts) > api.MaxSearchedIDs {
		return nil, status.Errorf(status.Invalid, "ids has %d elements: expected 1 to %d", len(texts), api.MaxSearchedIDs)
	}
	for index, text := range texts {
		format := object.SHA1
		if len(text) == 2*object.SHA256.Size() {
			format = object.SHA256
		}
		id, err := format.ParseID([]byte(text))
		if err != nil {
			return nil, status.Errorf(status.Invalid, "ids[%d] is %.80q: expected 40 or 64 hexadecimal digits", index, text)
		}
		ids = append(ids, id)
	}
	return ids, nil
}
