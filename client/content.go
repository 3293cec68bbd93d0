package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"

	"gitfleet/api"
)

// In these methods, a revision is a branch, a tag, a full ref name or an object id, in Git's
// order of precedence. The empty revision is the default branch.

// ListRefs yields the refs whose full name starts with prefix, in byte order.
func (c *Client) ListRefs(ctx context.Context, name, prefix string) iter.Seq2[api.Ref, error] {
	return iteratePages(ctx, c, buildRepositoryPath(name)+"/refs", buildQuery("prefix", prefix),
		func(page *api.RefList) ([]api.Ref, api.NullString) { return page.Refs, page.NextCursor })
}

// ListCommits yields revision and its ancestors in the order of `git log`.
func (c *Client) ListCommits(ctx context.Context, name, revision string) iter.Seq2[api.Commit, error] {
	return c.ListCommitRange(ctx, name, "", revision)
}

// ListCommitRange is ListCommits without base and its ancestors, like `git log BASE..REVISION`. The empty base omits nothing.
func (c *Client) ListCommitRange(ctx context.Context, name, base, revision string) iter.Seq2[api.Commit, error] {
	return iteratePages(ctx, c, buildRepositoryPath(name)+"/commits", buildQuery("ref", revision, "base", base),
		func(page *api.CommitList) ([]api.Commit, api.NullString) { return page.Commits, page.NextCursor })
}

// GetCommit returns the commit that revision names.
func (c *Client) GetCommit(ctx context.Context, name, revision string) (*api.Commit, error) {
	return getJSON[api.Commit](ctx, c, buildRepositoryPath(name)+"/commits/"+escapeSegment(cmp.Or(revision, "HEAD")), nil)
}

// CreateCommit commits file changes to a branch. It fails with CodeConflict if the branch is
// not at input.ExpectedParent or, with input.Land, with CodeMergeConflict if one of the paths has changed.
func (c *Client) CreateCommit(ctx context.Context, name string, input api.CommitRequest) (*api.Commit, error) {
	return createJSON[api.Commit](ctx, c, buildRepositoryPath(name)+"/commits", input)
}

// ListTree yields the entries of the directory at path. The empty path is the root.
func (c *Client) ListTree(ctx context.Context, name, revision, path string) iter.Seq2[api.TreeEntry, error] {
	return c.listEntries(ctx, name, buildQuery("ref", revision, "path", path))
}

// ListFiles yields the files at any depth below the directory at path. Their names are paths from that directory.
func (c *Client) ListFiles(ctx context.Context, name, revision, path string) iter.Seq2[api.TreeEntry, error] {
	return c.listEntries(ctx, name, buildQuery("ref", revision, "path", path, "recursive", "true"))
}

func (c *Client) listEntries(ctx context.Context, name string, query url.Values) iter.Seq2[api.TreeEntry, error] {
	return iteratePages(ctx, c, buildRepositoryPath(name)+"/tree", query,
		func(page *api.Tree) ([]api.TreeEntry, api.NullString) { return page.Entries, page.NextCursor })
}

// ListChangedFiles yields the files that differ between two revisions, in path order. The empty base is the fork point.
func (c *Client) ListChangedFiles(ctx context.Context, name, base, head string) iter.Seq2[api.ChangedFile, error] {
	return c.ListSelectedChanges(ctx, name, DiffQuery{Base: base, Head: head})
}

// DiffQuery selects the differences from Base to Head. The empty Base is the fork point.
type DiffQuery struct {
	Base, Head string
	// Path, unless it is empty, selects one file or directory. It has no wildcards.
	Path string
	// UsesMergeBase replaces Base with the merge base, like `git diff BASE...HEAD`.
	UsesMergeBase bool
}

func (q DiffQuery) buildQuery() url.Values {
	query := buildQuery("base", q.Base, "head", q.Head, "path", q.Path)
	if q.UsesMergeBase {
		query.Set("merge_base", "true")
	}
	return query
}

// ListSelectedChanges is ListChangedFiles for a DiffQuery.
func (c *Client) ListSelectedChanges(ctx context.Context, name string, query DiffQuery) iter.Seq2[api.ChangedFile, error] {
	return iteratePages(ctx, c, buildRepositoryPath(name)+"/compare", query.buildQuery(),
		func(page *api.Comparison) ([]api.ChangedFile, api.NullString) { return page.Files, page.NextCursor })
}

// OpenFile streams the file at path. The caller closes it. A truncated stream is a read error.
func (c *Client) OpenFile(ctx context.Context, name, revision, path string) (io.ReadCloser, error) {
	return c.openStream(ctx, buildRepositoryPath(name)+"/raw", buildQuery("ref", revision, "path", path), "text/plain", "application/octet-stream")
}

// OpenFileRange is OpenFile for at most length bytes from offset, which must be within the file.
func (c *Client) OpenFileRange(ctx context.Context, name, revision, path string, offset, length int64) (io.ReadCloser, error) {
	if offset < 0 || length <= 0 {
		return nil, &Error{Code: CodeInvalid, Message: fmt.Sprintf("offset is %d and length is %d: expected at least 0 and 1", offset, length)}
	}
	const maxFileBytes = 1 << 60
	return c.openResponse(ctx, &request{
		method: http.MethodGet, path: buildRepositoryPath(name) + "/raw", query: buildQuery("ref", revision, "path", path),
		byteRange: fmt.Sprintf("bytes=%d-%d", offset, offset+min(length, maxFileBytes)-1),
	})
}

// OpenArchive streams the directory at path as tar.gz. The caller closes it. A truncated stream is a read error.
func (c *Client) OpenArchive(ctx context.Context, name, revision, path string) (io.ReadCloser, error) {
	return c.OpenPrefixedArchive(ctx, name, revision, path, "")
}

// OpenPrefixedArchive is OpenArchive with prefix before each path, like `git archive --prefix`.
func (c *Client) OpenPrefixedArchive(ctx context.Context, name, revision, path, prefix string) (io.ReadCloser, error) {
	body, err := c.openStream(ctx, buildRepositoryPath(name)+"/archive", buildQuery("ref", revision, "path", path, "prefix", prefix), "application/gzip")
	if err != nil {
		return nil, err
	}
	return verifyArchive(body), nil
}

// OpenDiff streams the patch from base to head. The empty base is the fork point. The caller closes it.
func (c *Client) OpenDiff(ctx context.Context, name, base, head string) (io.ReadCloser, error) {
	return c.OpenSelectedDiff(ctx, name, DiffQuery{Base: base, Head: head})
}

// OpenSelectedDiff is OpenDiff for a DiffQuery.
func (c *Client) OpenSelectedDiff(ctx context.Context, name string, query DiffQuery) (io.ReadCloser, error) {
	return c.openStream(ctx, buildRepositoryPath(name)+"/diff", query.buildQuery(), "text/plain")
}

// SearchQuery selects the lines that contain Text, in the text files of Revision at or below Path.
type SearchQuery struct {
	Text, Revision, Path string
	// IsRegexp reads Text as a regular expression in the syntax of package regexp.
	IsRegexp, IgnoresCase bool
}

// SearchText yields the matches of search by path and line.
func (c *Client) SearchText(ctx context.Context, name string, search SearchQuery) iter.Seq2[api.SearchMatch, error] {
	query := buildQuery("q", search.Text, "ref", search.Revision, "path", search.Path,
		"regex", strconv.FormatBool(search.IsRegexp), "ignore_case", strconv.FormatBool(search.IgnoresCase))
	return iteratePages(ctx, c, buildRepositoryPath(name)+"/search", query,
		func(page *api.SearchResult) ([]api.SearchMatch, api.NullString) { return page.Matches, page.NextCursor })
}
