package workload

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strings"
	"sync"

	"gitfleet/bench/gitclient"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/model"
	"gitfleet/test/faults/history"
)

// Indexes of history.RefNames. The refs before transientRef are the branches of the load.
const (
	mainRef      = 0
	transientRef = livenessRef - 1
	// livenessRef receives only the large pushes of CheckLiveness. On a branch of the load, a slow
	// push can lose every compare-and-swap.
	livenessRef = len(history.RefNames) - 1
)

// A pack with rowFileBytes is stored as chunk rows, and one with largeFileBytes as a file.
const (
	rowFileBytes   = model.MaxInlinePackBytes
	largeFileBytes = model.MaxRowPackBytes
)

var (
	// stalePattern matches the reasons for which a push loses a compare-and-swap.
	stalePattern = regexp.MustCompile(`^(fetch first|atomic push failure)$`)
	// notFoundPattern matches the messages of the statuses that classifyError records as NotFound.
	notFoundPattern = regexp.MustCompile(`not applied: (repository \S+ does not exist|the token belongs to another repository than \S+)$`)
	// missingPattern matches the errors that blame the objects of a request.
	missingPattern = regexp.MustCompile(`missing necessary objects|not our ref|unpacker error`)
)

type pushOptions struct {
	refs               []int
	isAtomic, isForced bool
	// fileBytes defaults to smallFileBytes.
	fileBytes int
	// expected, if not nil, replaces the advertised old values.
	expected gitclient.Refs
	// onSend, if not nil, is called just before the POST.
	onSend func()
}

func (s *session) pickBranch() []int { return []int{s.random.IntN(transientRef)} }

func (s *session) pickHugeSize() int { return 10<<20 + s.random.IntN(20<<20) }

func (s *session) pushSmall() {
	options := pushOptions{refs: s.pickBranch()}
	if s.random.IntN(20) == 0 { // These fill the log, which causes checkpoints and snapshots.
		options.fileBytes = 1<<10 + s.random.IntN(128<<10)
	}
	s.sendPush(s.pickRepository(), s.pickEndpoint(), options)
}

func (s *session) pushLarge() {
	intermediateBytes := rowFileBytes + s.random.IntN(largeFileBytes-rowFileBytes)
	fileBytes := []int{rowFileBytes, intermediateBytes, largeFileBytes}[s.random.IntN(3)] + s.random.IntN(128<<10)
	s.sendPush(s.pickRepository(), s.pickEndpoint(), pushOptions{refs: s.pickBranch(), fileBytes: fileBytes})
}

func (s *session) pushAtomic() {
	s.sendPush(s.pickRepository(), s.pickEndpoint(), pushOptions{refs: []int{mainRef, 1 + s.random.IntN(transientRef)}, isAtomic: true})
}

func (s *session) pushSeveralRefs() {
	s.sendPush(s.pickRepository(), s.pickEndpoint(), pushOptions{refs: s.random.Perm(transientRef)})
}

func (s *session) pushForced() {
	s.sendPush(s.pickRepository(), s.pickEndpoint(), pushOptions{refs: s.pickBranch(), isForced: true})
}

// racePushes sends several pushes with the same old value through random nodes.
func (s *session) racePushes() {
	target := s.pickRepository()
	refs, read := s.readRefs(history.Read, target, s.pickEndpoint())
	if read.Outcome != history.OK {
		return
	}
	options := pushOptions{refs: s.pickBranch(), expected: refs}
	var group sync.WaitGroup
	for range 2 + s.random.IntN(6) {
		racer := s.newSession(s.ctx)
		group.Go(func() { racer.sendPush(target, racer.pickEndpoint(), options) })
	}
	group.Wait()
}

// sendPush records the advertisement as a read and the POST as a push, and returns the last of them.
func (s *session) sendPush(target *repository, endpoint *gitclient.Endpoint, options pushOptions) *history.Operation {
	operation := s.beginOperation(history.Read, target, endpoint)
	err := target.getRemote(endpoint).PushWith(func(refs gitclient.Refs) (gitclient.PushRequest, error) {
		operation.Refs = convertRefs(refs)
		if s.recordOperation(operation, nil); options.expected != nil {
			refs = options.expected
		}
		body, updates := s.buildPush(target, refs, options)
		operation = s.beginOperation(history.Push, target, endpoint)
		if operation.Updates, operation.IsAtomic = updates, options.isAtomic; options.onSend != nil {
			options.onSend()
		}
		return body, nil
	})
	if rejection, ok := errors.AsType[*gitclient.RejectedError](err); ok {
		classifyRejection(&operation, rejection.Reasons)
	} else if errors.Is(err, gitclient.ErrRemote) && strings.Contains(err.Error(), "was not applied") {
		// A push that has lasted until the first keepalive gets the message of its 403 or 404 on side-band 3.
		if operation.Outcome = history.Failed; notFoundPattern.MatchString(err.Error()) {
			operation.Outcome = history.NotFound
		}
	}
	return s.recordOperation(operation, err)
}

func (s *session) buildPush(target *repository, refs gitclient.Refs, options pushOptions) (body gitclient.PushRequest, updates []history.Update) {
	var entries []byte
	var entryCount uint32
	for _, ref := range options.refs {
		command := gitclient.Update{Ref: history.RefNames[ref], Old: refs.Find(history.RefNames[ref])}
		update := history.Update{Ref: ref, Old: command.Old.String()}
		if ref != transientRef || command.Old.IsZero() {
			parent := s.commits.findCommit(cmp.Or(command.Old, refs.Find(history.RefNames[mainRef])))
			if parent != nil {
				if options.isForced {
					parent = parent.getAncestor(1 + s.random.IntN(4))
				}
				update.Parent = parent.id.String()
			}
			var created *commit
			entries, created = s.commits.appendCommit(entries, s.random, parent, cmp.Or(options.fileBytes, smallFileBytes))
			command.New, update.New, entryCount = created.id, created.id.String(), entryCount+3
			target.sent.addItem(created)
		}
		body.Updates, updates = append(body.Updates, command), append(updates, update)
	}
	body.IsAtomic, body.Pack = options.isAtomic, encodePack(entryCount, entries)
	return body, updates
}

func encodePack(entryCount uint32, entries []byte) []byte {
	return pack.AppendChecksum(append(pack.AppendHeader(nil, entryCount), entries...), object.SHA1)
}

// classifyRejection interprets "ng" lines. Every push is valid, so none may blame its objects.
func classifyRejection(push *history.Operation, reasons map[string]string) {
	push.Outcome = history.Stale
	for index := range push.Updates {
		update := &push.Updates[index]
		var reason string
		if reason, update.IsRejected = reasons[history.RefNames[update.Ref]]; update.IsRejected && !stalePattern.MatchString(reason) {
			push.Outcome = history.Failed
		}
		if missingPattern.MatchString(reason) {
			push.Defect = history.MissingObjectsDefect
		}
	}
	if slices.ContainsFunc(push.Updates, func(update history.Update) bool { return !update.IsRejected }) {
		push.Outcome = history.OK
	}
}
