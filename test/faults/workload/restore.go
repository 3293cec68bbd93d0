package workload

import (
	"fmt"
	"net/http"
	"time"

	"gitfleet/api"
	"gitfleet/test/faults/history"
)

// SetRestoreWindow sets the time after a deletion during which a restore must not get 404. The default is 0.
func (w *Workload) SetRestoreWindow(window time.Duration) { w.restoreWindow.Store(int64(window)) }

// deleteAndRestore restores the middle one of three generations, after a push to its fork. Both
// then become temporary, so the other actions fetch, probe and delete them.
func (s *session) deleteAndRestore() {
	parent := s.pickRepository()
	if parent.isHuge {
		return
	}
	target := s.forkRepository(parent, history.Operation{Name: s.generateName("restored")})
	if target == nil {
		return
	}
	defer s.addTemporary(target)
	s.sendPush(target, s.pickEndpoint(), pushOptions{refs: []int{mainRef}})
	child := s.forkRepository(target, history.Operation{Name: s.generateName("fork")})
	s.addTemporary(child)
	path, deletionStart := "/v1/repos/"+target.name, s.getTime()
	template := history.Operation{Kind: history.Delete, Name: target.name, Repo: target.id}
	if s.sendMutation(request{template, http.MethodDelete, path, target.token, nil}, nil).Outcome != history.OK {
		return
	}
	s.lookUpName(target.name)
	if child != nil {
		s.sendPush(child, s.pickEndpoint(), pushOptions{refs: []int{mainRef}})
	}
	template.Kind = history.Restore
	restore := *s.sendMutation(request{template, http.MethodPost, path + "/restore", s.config.AdminToken, nil}, new(api.Repository))
	if elapsed := restore.End - deletionStart; restore.Outcome == history.NotFound && elapsed < time.Duration(s.restoreWindow.Load()) {
		restore.Defect = fmt.Sprintf("the restore window has ended within %s", elapsed)
		s.operations.addItem(&restore)
	}
	s.readUntilAnswered(history.Read, target)
}
