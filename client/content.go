package client

import (
	"cmp"
	"context"
	"io"
	"iter"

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
	return iteratePages(ctx, c, buildRepositoryPath(name)+"/commits", buildQuery("ref", revision),
		func(page *api.CommitList) ([]api.Commit, api.NullString) { return page.Commits, page.NextCursor })
}

// GetCommit returns the commit that revision names.
func (c *Client) GetCommit(ctx context.Context, name, revision string) (*api.Commit, error) {
	return getJSON[api.Commit](ctx, c, buildRepositoryPath(name)+"/commits/"+escapeSegment(cmp.Or(revision, "HEAD")), nil)
}

// CreateCommit commits file changes to a branch. It fails with CodeConflict if the branch is
// not at input.ExpectedParent.
func (c *Client) CreateCommit(ctx context.Context, name string, input api.CommitRequest) (*api.Commit, error) {
	return createJSON[api.Commit](ctx, c, buildRepositoryPath(name)+"/commits", input)
}

// ListTree yields the entries of the directory at path. The empty path is the root.
func (c *Client) ListTree(ctx context.Context, name, revision, path string) iter.Seq2[api.TreeEntry, error] {
	return iteratePages(ctx, c, buildRepositoryPath(name)+"/tree", buildQuery("ref", revision, "path", path),
		func(page *api.Tree) ([]api.TreeEntry, api.NullString) { return page.Entries, page.NextCursor })
}

// ListChangedFiles yields the files that differ between two revisions, in path order.
func (c *Client) ListChangedFiles(ctx context.Context, name, base, head string) iter.Seq2[api.ChangedFile, error] {
	return iteratePages(ctx, c, buildRepositoryPath(name)+"/compare", buildQuery("base", base, "head", head),
		func(page *api.Comparison) ([]api.ChangedFile, api.NullString) { return page.Files, page.NextCursor })
}

// OpenFile streams the file at path. The caller closes it. A truncated stream is a read error.
func (c *Client) OpenFile(ctx context.Context, name, revision, path string) (io.ReadCloser, error) {
	return c.openStream(ctx, buildRepositoryPath(name)+"/raw", buildQuery("ref", revision, "path", path), "text/plain", "application/octet-stream")
}

// OpenArchive streams the directory at path as tar.gz. The caller closes it. A truncated stream is a read error.
func (c *Client) OpenArchive(ctx context.Context, name, revision, path string) (io.ReadCloser, error) {
	body, err := c.openStream(ctx, buildRepositoryPath(name)+"/archive", buildQuery("ref", revision, "path", path), "application/gzip")
	if err != nil {
		return nil, err
	}
	return verifyArchive(body), nil
}
