package workload

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"sync"

	"gitfleet/api"
	"gitfleet/bench/gitclient"
	"gitfleet/client"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/test/faults/history"
)

// formatRejectionPattern matches the reasons for which a valid push in the other object format is rejected.
var formatRejectionPattern = regexp.MustCompile(`push rejected: .*(object format|unpacker error)`)

// firstPush creates one branch at a root commit.
type firstPush struct {
	branch string
	format object.Format
	commit object.ID
	// operation has the times and the outcome. It is not part of the history, whose model has other refs.
	operation history.Operation
}

// firstPushRace is a repository without a chosen default branch or object format, and all pushes to it.
// Like the landingTargets, it is outside the workload's namespace.
type firstPushRace struct {
	name   string
	pushes []firstPush
}

// raceFirstPushes sends concurrent first pushes in both object formats, then one of main, and checks the adopted settings.
func (s *session) raceFirstPushes(gitRepository) error {
	race := &firstPushRace{name: fmt.Sprint(s.getLandingNamespace(), "/first-", s.serial.Add(1))}
	admin, err := s.newClient(s.config.AdminToken)
	if err != nil {
		return err
	}
	defer admin.CloseIdleConnections()
	if s.isDroppingWrites(race.name) || !s.supportsAdoption(admin) {
		return nil
	}
	created, err := admin.CreateRepository(s.ctx, api.CreateRequest{Name: race.name})
	if err != nil {
		return nil
	}
	target := &repository{name: created.Name, token: created.Token}
	branches := []string{"master", "trunk", "develop"}
	race.pushes = make([]firstPush, len(branches))
	var racers sync.WaitGroup
	for index, branch := range branches {
		racer := s.newSession(s.ctx)
		racers.Go(func() { race.pushes[index] = racer.sendFirstPush(target, branch) })
	}
	racers.Wait()
	race.pushes = append(race.pushes, s.sendFirstPush(target, "main"))
	s.firstPushRaces.addItem(race)
	_ = s.checkFirstPushRace(admin, race) // The audit repeats a check that a fault has prevented.
	return nil
}

// supportsAdoption reports whether the cluster has been seen at the version from which a first push chooses the settings.
func (s *session) supportsAdoption(admin *client.Client) bool {
	if !s.hasAdoption.Load() {
		cluster, err := admin.GetCluster(s.ctx)
		s.hasAdoption.Store(err == nil && cluster.ClusterVersion >= int(model.ClusterVersion5))
	}
	return s.hasAdoption.Load()
}

func (s *session) sendFirstPush(target *repository, branch string) firstPush {
	push := firstPush{branch: branch, format: []object.Format{object.SHA1, object.SHA256}[s.random.IntN(2)]}
	content := make([]byte, smallFileBytes)
	if s.random.IntN(20) == 0 {
		content = make([]byte, []int{rowFileBytes, largeFileBytes}[s.random.IntN(2)])
	}
	for index := range content {
		content[index] = byte(s.random.Uint32())
	}
	data := pack.AppendHeader(nil, 3)
	addObject := func(objectType object.Type, content []byte) object.ID {
		data = pack.AppendObject(data, objectType, content)
		id, _ := push.format.ComputeID(objectType, content) // Only a SHA-1 collision attack is an error.
		return id
	}
	blob := addObject(object.TypeBlob, content)
	tree := addObject(object.TypeTree, append([]byte("100644 file\x00"), blob.Bytes()...))
	const signature = authorName + " <" + authorEmail + "> 1700000000 +0000"
	push.commit = addObject(object.TypeCommit, fmt.Appendf(nil, "tree %s\nauthor %s\ncommitter %[2]s\n\n%s\n", tree, signature, branch))

	push.operation.Start = s.getTime()
	err := target.getRemote(s.pickEndpoint()).Push(gitclient.PushRequest{
		Updates: []gitclient.Update{{Ref: protocol.BranchPrefix + branch, New: push.commit}},
		Format:  push.format, Pack: pack.AppendChecksum(data, push.format),
	})
	push.operation.End, push.operation.Outcome, push.operation.Error = s.getTime(), classifyError(err), fmt.Sprint(err)
	return push
}

// checkFirstPushRace records whether the repository agrees with the pushes of race. It returns the error of a failed read.
func (s *session) checkFirstPushRace(admin *client.Client, race *firstPushRace) error {
	ctx, cancel := context.WithTimeout(s.ctx, retryTimeout)
	defer cancel()
	check := history.Operation{Kind: history.CheckFirstPush, Start: s.getTime(), Message: race.name}
	// The refs come first, because a push with an unknown outcome can still make the choice.
	tips := map[string]string{}
	for ref, err := range admin.ListRefs(ctx, race.name, "") {
		if err != nil {
			return err
		}
		tips[ref.Name] = ref.ID
	}
	described, err := admin.GetRepository(ctx, race.name)
	if err != nil {
		return err
	}
	check.Defect = race.findDefect(tips, described)
	if check.Defect == "" && len(tips) > 0 {
		head, err := admin.GetCommit(ctx, race.name, "HEAD")
		if err != nil {
			return err
		}
		if head.ID != tips[protocol.BranchPrefix+described.DefaultBranch] {
			check.Defect = fmt.Sprintf("HEAD is %s, which is not the tip of the default branch %s", head.ID, described.DefaultBranch)
		}
	}
	s.recordOperation(check, nil)
	return nil
}

// findDefect returns "" if one of the pushes can have been the first write, and has chosen both settings of described.
// tips maps the names of the refs, which were read before described, to their ids.
func (r *firstPushRace) findDefect(tips map[string]string, described *api.Repository) string {
	var chosen *firstPush
	for index, push := range r.pushes {
		tip := tips[protocol.BranchPrefix+push.branch]
		switch {
		case tip == "" && push.operation.Outcome == history.OK:
			return fmt.Sprintf("the acknowledged branch %s is missing", push.branch)
		case tip == "":
		case tip != push.commit.String() || !push.operation.MayBeApplied():
			return fmt.Sprintf("branch %s is at %s after the push %s of %s", push.branch, tip, &push.operation, push.commit)
		case push.format.String() != described.ObjectFormat:
			return fmt.Sprintf("branch %s has the format %s, and the repository %s", push.branch, push.format, described.ObjectFormat)
		case push.branch == described.DefaultBranch:
			chosen = &r.pushes[index]
		}
	}
	if chosen == nil && len(tips) > 0 {
		return fmt.Sprintf("the default branch %s is not among the refs %v", described.DefaultBranch, tips)
	}
	for _, push := range r.pushes {
		hasLost := chosen != nil && chosen.format != push.format && chosen.operation.Start < push.operation.End
		if !hasLost && formatRejectionPattern.MatchString(push.operation.Error) {
			return fmt.Sprintf("no other format was adopted before the push %s of %s in %s", &push.operation, push.branch, push.format)
		}
		if push.operation.Outcome == history.OK && push.operation.End < chosen.operation.Start {
			return fmt.Sprintf("the default branch is %s, although %s was acknowledged before its push", chosen.branch, push.branch)
		}
	}
	return ""
}

// auditFirstPushes checks every race again, because a fault must not change the adopted settings.
func (s *session) auditFirstPushes() error {
	admin, err := s.newClient(s.config.AdminToken)
	if err != nil {
		return err
	}
	defer admin.CloseIdleConnections()
	for _, race := range s.firstPushRaces.copyItems() {
		err = errors.Join(err, s.checkFirstPushRace(admin, race))
	}
	return err
}
