package browse

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"gitfleet/api"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/status"
)

const (
	// maxSharedSkip is the longest walk to the start of a page that a shared worker performs.
	maxSharedSkip = 20_000
	// maxPageBytes ends a page early if its commits are very large.
	maxPageBytes = 1 << 20
	// maxJSONTime is 9999-01-01. JSON times have four-digit years, and Git accepts any number.
	maxJSONTime = 253370764800
)

func (r *request) sendCommit() error {
	location, err := r.resolveCommit(r.query.Get("ref"))
	if err != nil {
		return err
	}
	commit, err := r.readCommit(location)
	if err != nil {
		return err
	}
	return r.sendJSON(commit)
}

// sendLog lists commits in the order of `git log`. A later page repeats the walk on the
// commit graph, which inflates no object.
func (r *request) sendLog() error {
	position, err := r.parseCursor()
	if err != nil {
		return err
	}
	tip, err := r.resolveCommit(cmp.Or(position.Commit, r.query.Get("ref")))
	if err != nil {
		return err
	}
	walk, err := r.startWalk(tip, position.Skip)
	if err != nil {
		return err
	}
	page := api.CommitList{Commits: []api.Commit{}}
	for pageBytes := int64(0); len(walk.queue) > 0 && len(page.Commits) < r.limit && pageBytes < maxPageBytes; {
		location, err := walk.popCommit()
		if err != nil {
			return err
		}
		commit, err := r.readCommit(location)
		if err != nil {
			return err
		}
		page.Commits = append(page.Commits, commit)
		pageBytes += r.store.GetEntry(location).Size
	}
	if len(walk.queue) > 0 {
		page.NextCursor = cursor{Commit: r.store.GetID(tip).String(), Skip: position.Skip + len(page.Commits)}.encode()
	}
	return r.sendJSON(page)
}

// logWalk visits the ancestors of a commit, newest committer time first.
type logWalk struct {
	store       *odb.Store
	walker      *revwalk.Walker
	firstParent bool
	seen        revwalk.Set
	// queue is sorted so that the next commit is last. Equal times keep their insertion order.
	queue []queuedCommit
}

type queuedCommit struct {
	location odb.Location
	time     int64
}

func (r *request) startWalk(tip odb.Location, skip int) (*logWalk, error) {
	firstParent, err := strconv.ParseBool(cmp.Or(r.query.Get("first_parent"), "false"))
	if err != nil {
		return nil, status.Errorf(status.Invalid, "first_parent is %.40q: expected true or false", r.query.Get("first_parent"))
	}
	if skip > maxSharedSkip {
		err = r.view.RequireExclusive("a deep page of the commit log")
	}
	walk := &logWalk{store: r.store, walker: r.walker, firstParent: firstParent}
	walk.pushCommit(tip)
	for ; err == nil && skip > 0 && len(walk.queue) > 0; skip-- {
		_, err = walk.popCommit()
	}
	return walk, err
}

func (w *logWalk) pushCommit(location odb.Location) {
	if !w.seen.Add(location) {
		return
	}
	commit := queuedCommit{location: location, time: w.store.GetCommit(location).Time}
	index, _ := slices.BinarySearchFunc(w.queue, commit, func(a, b queuedCommit) int { return cmp.Compare(a.time, b.time) })
	w.queue = slices.Insert(w.queue, index, commit)
}

func (w *logWalk) popCommit() (odb.Location, error) {
	location := w.queue[len(w.queue)-1].location
	w.queue = w.queue[:len(w.queue)-1]
	parents, err := w.walker.AppendParents(make([]odb.Location, 0, 2), location)
	if w.firstParent {
		parents = parents[:min(len(parents), 1)]
	}
	for _, parent := range parents {
		w.pushCommit(parent)
	}
	return location, err
}

func (r *request) readCommit(location odb.Location) (api.Commit, error) {
	content, err := r.readMetadata(location)
	if err != nil {
		return api.Commit{}, err
	}
	return r.describeCommit(r.store.GetID(location), content)
}

func (r *request) describeCommit(id object.ID, content []byte) (api.Commit, error) {
	parsed, err := r.format.ParseCommit(content)
	if err != nil {
		return api.Commit{}, err
	}
	commit := api.Commit{
		ID:        id.String(),
		Tree:      parsed.Tree.String(),
		Parents:   []string{},
		Author:    describeSignature(parsed.Author),
		Committer: describeSignature(parsed.Committer),
		Message:   string(parsed.Message),
	}
	for i := range parsed.CountParents() {
		commit.Parents = append(commit.Parents, parsed.GetParent(i).String())
	}
	return commit, nil
}

// describeSignature reports a malformed time zone as UTC.
func describeSignature(signature object.Signature) api.Signature {
	timestamp := time.Unix(min(max(signature.GetTime(), 0), maxJSONTime), 0).UTC()
	if zone, err := time.Parse("-0700", string(signature.GetZone())); err == nil {
		if _, offset := zone.Zone(); max(offset, -offset) < 24*60*60 {
			timestamp = timestamp.In(time.FixedZone("", offset))
		}
	}
	return api.Signature{Name: string(signature.GetName()), Email: string(signature.GetEmail()), Time: timestamp}
}
