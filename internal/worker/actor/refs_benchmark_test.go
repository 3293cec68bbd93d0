package actor

import (
	"fmt"
	"strings"
	"testing"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

func newTagCreations(count int, suffix string, id object.ID) (mutation actorapi.Mutation) {
	for index := range count {
		mutation.Updates = append(mutation.Updates, model.RefUpdate{Name: fmt.Sprint("refs/tags/", index, suffix), New: id})
	}
	return mutation
}

func BenchmarkHost_OpenView_twentyThousandLoggedRefs(b *testing.B) {
	repository := newTestNode(b).createRepository()
	repository.push(newTagCreations(20_000, "", repository.pushCommit(mainBranch)))
	for b.Loop() {
		repository.node.host.EvictAll()
		repository.openView()
	}
}

func BenchmarkHost_Prepare_thousandRefs(b *testing.B) {
	for _, depth := range []int{0, 490} {
		b.Run(fmt.Sprint("depth=", depth), func(b *testing.B) {
			repository := newTestNode(b).createRepository()
			tip := repository.pushCommit(mainBranch)
			repository.push(newTagCreations(1000, "-old"+strings.Repeat("/d", depth), tip))
			creations := newTagCreations(1000, strings.Repeat("/d", depth), tip)
			for b.Loop() {
				repository.prepare(creations)
			}
		})
	}
}
