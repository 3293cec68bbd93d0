package content

import (
	"net/url"

	"gitfleet/api"
	"gitfleet/internal/git/diff"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revision"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

func (r *request) newResolver() revision.Resolver {
	return revision.Resolver{Store: r.store, Visibility: r.view.Visibility, Refs: r.view.Refs, DefaultBranch: r.view.State.DefaultBranch}
}

// sendResolvedRef answers with the api.Ref of a revision whose id will be stored, and so must not be ambiguous.
func (r *request) sendResolvedRef() error {
	ref, err := r.newResolver().ResolveUnambiguous(r.query.Get("ref"))
	if err != nil {
		return revision.DescribeInvalid(r.query.Get("field"), err)
	}
	location, err := r.store.Locate(ref.ID)
	if err == nil && r.store.GetType(location) == object.TypeTag {
		location, err = r.walker.Peel(location, new(revwalk.Set))
		ref.Peeled = r.store.GetID(location)
	}
	if err != nil {
		return err
	}
	return r.sendJSON(api.Ref{Name: ref.Name, ID: ref.ID.String(), Peeled: ref.Peeled.String()})
}

// resolveObject returns the commit, tree or blob that name resolves to, through any annotated tags.
func (r *request) resolveObject(name string) (odb.Location, error) {
	ref, err := r.newResolver().Resolve(name)
	if err != nil {
		return odb.Location{}, err
	}
	location, err := r.store.Locate(ref.ID)
	if err != nil {
		return location, err
	}
	return r.walker.Peel(location, new(revwalk.Set))
}

// resolveCommit is resolveObject for a name that must resolve to a commit.
func (r *request) resolveCommit(name string) (odb.Location, error) {
	location, err := r.resolveObject(name)
	if err == nil && r.store.GetType(location) != object.TypeCommit {
		err = status.Errorf(status.Invalid, "revision %.100q names a %s: expected a commit", name, r.store.GetType(location))
	}
	return location, err
}

// resolveTreeish is resolveObject for a name that must resolve to a commit or a tree.
func (r *request) resolveTreeish(name string) (odb.Location, error) {
	location, err := r.resolveObject(name)
	if err == nil && r.store.GetType(location) == object.TypeBlob {
		err = status.Errorf(status.Invalid, "revision %.100q names a blob: expected a commit or a tree", name)
	}
	return location, err
}

// pinRevisions precedes the output. revisions maps the name of each query parameter to the object that it resolved to.
func (r *request) pinRevisions(revisions map[string]odb.Location) {
	query := url.Values{}
	for name, location := range revisions {
		query.Set(name, r.store.GetID(location).String())
	}
	r.writer.Header().Set(actorapi.PinnedQueryHeader, query.Encode())
}

// getRootNode returns the node at the empty path of a commit, tree or blob.
func (r *request) getRootNode(location odb.Location) diff.Node {
	switch r.store.GetType(location) {
	case object.TypeCommit:
		return diff.Node{Mode: object.ModeTree, ID: r.store.ListPacks()[location.Pack].Index.GetID(r.store.GetCommit(location).Tree)}
	case object.TypeTree:
		return diff.Node{Mode: object.ModeTree, ID: r.store.GetID(location)}
	}
	return diff.Node{Mode: object.ModeFile, ID: r.store.GetID(location)}
}
