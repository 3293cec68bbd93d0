// Package revwalk traverses commits and trees to select the objects of a fetch.
//
// An object is identified by its canonical location, the oldest copy, which is
// what odb.Store.Find returns. Commits are read from the commit graphs in the pack
// indexes, so only trees and tags are inflated.
package revwalk

import (
	"cmp"
	"context"
	"fmt"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
)

// Cost measures work in units of roughly one nanosecond of CPU time.
type Cost int64

const (
	commitCost      Cost = 200
	treeCost        Cost = 4000
	treeByteCost    Cost = 1
	treeEntryCost   Cost = 200
	monitorInterval Cost = 2_000_000
	// costPerByte converts cost to a quota.Account's work. It also bounds the sets, queues and responses that a traversal builds by its cost.
	costPerByte Cost = 3
)

// Monitor is called with the total cost after about every 2 ms of work, and before any
// larger step. An error ends the traversal.
type Monitor func(spent Cost) error

// NewContextMonitor returns a Monitor that ends a traversal only when ctx ends.
func NewContextMonitor(ctx context.Context) Monitor {
	return func(Cost) error { return ctx.Err() }
}

// Walker runs the traversals of one request. It is not safe for concurrent use.
type Walker struct {
	store           *odb.Store
	monitor         Monitor
	spent, reported Cost
}

// NewWalker returns a Walker of store.
func NewWalker(store *odb.Store, monitor Monitor) *Walker {
	return &Walker{store: store, monitor: monitor}
}

// Spend records the cost of work that is about to be done.
func (w *Walker) Spend(cost Cost) error {
	w.spent += cost
	if w.spent-w.reported < monitorInterval {
		return nil
	}
	account, size := w.store.GetAccount(), int64((w.spent-w.reported)/costPerByte)
	if err := cmp.Or(account.Charge(size), account.Spend(size)); err != nil {
		return err
	}
	w.reported = w.spent
	return w.monitor(w.spent)
}

// resolveLink returns the canonical location of a link in the index of the given pack.
func (w *Walker) resolveLink(packIndex int, link uint32) (odb.Location, error) {
	if packIndex == 0 {
		return odb.Location{Position: link}, nil
	}
	return w.locateHash(w.store.ListPacks()[packIndex].Index.GetHash(link))
}

func (w *Walker) locateHash(hash []byte) (odb.Location, error) {
	location, found := w.store.FindHash(hash)
	if !found {
		return location, fmt.Errorf("%w: %x", ErrMissingLink, hash)
	}
	return location, nil
}

// AppendParents appends the parents of commit.
func (w *Walker) AppendParents(parents []odb.Location, commit odb.Location) ([]odb.Location, error) {
	node := w.store.GetCommit(commit)
	for index := range node.CountParents() {
		parent, err := w.resolveLink(commit.Pack, node.GetParent(index))
		if err != nil {
			return nil, err
		}
		parents = append(parents, parent)
	}
	return parents, w.Spend(commitCost * Cost(node.CountParents()))
}

func (w *Walker) getTree(commit odb.Location) (odb.Location, error) {
	return w.resolveLink(commit.Pack, w.store.GetCommit(commit).Tree)
}

// Peel follows annotated tags from location, adds them to tags, and returns the first
// object that is not a tag.
func (w *Walker) Peel(location odb.Location, tags *Set) (odb.Location, error) {
	for w.store.GetType(location) == object.TypeTag {
		tags.Add(location)
		content, err := w.readObject(location)
		if err != nil {
			return location, err
		}
		tag, err := w.store.GetFormat().ParseTag(content)
		if err != nil {
			return location, err
		}
		if location, err = w.store.Locate(tag.Target); err != nil {
			return location, err
		}
	}
	return location, nil
}

func (w *Walker) readObject(location odb.Location) ([]byte, error) {
	if err := w.Spend(treeCost + treeByteCost*Cost(w.store.GetEntry(location).Size)); err != nil {
		return nil, err
	}
	return w.store.Read(location)
}
