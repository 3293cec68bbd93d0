package placement

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:replace model.ShardID with:uint32

var (
	// The leader of the request's shard serves these.
	listUnreadableMethod  = transport.NewMethod[replicaRequest, nameList](39).WithTimeout(lossListTimeout)
	listBrokenForksMethod = transport.NewMethod[brokenForksRequest, nameList](224).WithTimeout(lossListTimeout)
	// Any node serves this.
	listSetAsideMethod = transport.NewMethod[setAsideRequest, setAsideList](225).WithTimeout(transport.ShortTimeout)
)

const lossListTimeout = 10 * time.Minute

type nameList struct {
	Names []string `msg:"n"`
	// Damaged has the repositories that lack a pack or a database, also the deleted ones that forks still read.
	Damaged []model.RepoID `msg:"d,omitempty"`
}

type brokenForksRequest struct {
	Shard      model.ShardID   `msg:"s"`
	LostShards []model.ShardID `msg:"l"`
	Damaged    []model.RepoID  `msg:"d"`
}

type setAsideRequest struct {
	NamePrefix string `msg:"p"`
}

type setAsideList struct {
	// Names and IDs have the same order.
	Names []string       `msg:"n"`
	IDs   []model.RepoID `msg:"i"`
}

// DescribeLosses returns the shards and repositories that forced recoveries have left unusable, and what they have set aside.
func (s *Service) DescribeLosses(ctx context.Context) (*api.RecoveryResult, error) {
	result := &api.RecoveryResult{RecoveryID: s.GetRecoveryID(), LostShards: []uint32{}}
	surveyed := s.surveyNodes(ctx, nil)
	_, lostShards := surveyed.listLeaderlessShards()
	var shards []model.ShardID
	for _, shard := range surveyed.view.Shards {
		if slices.Contains(lostShards, shard.ID) {
			result.LostShards = append(result.LostShards, uint32(shard.ID))
		} else if shard.ID != model.SystemShard {
			shards = append(shards, shard.ID)
		}
	}
	unreadable, err := mergeNameLists(ctx, shards, func(ctx context.Context, shard model.ShardID) (*nameList, error) {
		return callLeader(ctx, s, shard, listUnreadableMethod, s.newReplicaRequest(shard))
	})
	if err != nil {
		return nil, err
	}
	forks, err := mergeNameLists(ctx, shards, func(ctx context.Context, shard model.ShardID) (*nameList, error) {
		return callLeader(ctx, s, shard, listBrokenForksMethod, &brokenForksRequest{Shard: shard, LostShards: lostShards, Damaged: unreadable.Damaged})
	})
	names := append(append([]string{}, unreadable.Names...), forks.Names...)
	slices.Sort(names)
	result.UnreadableRepositories, result.SetAside = slices.Compact(names), s.ListSetAside(ctx, "")
	return result, err
}

func mergeNameLists(ctx context.Context, shards []model.ShardID, list func(context.Context, model.ShardID) (*nameList, error)) (merged nameList, _ error) {
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(clientConcurrency)
	for _, shard := range shards {
		calls.Go(func() error {
			return retryTransientErrors(ctx, func(ctx context.Context) error {
				response, err := list(ctx, shard)
				if mutex.Lock(); err == nil {
					merged.Names, merged.Damaged = append(merged.Names, response.Names...), append(merged.Damaged, response.Damaged...)
				}
				mutex.Unlock()
				return err
			})
		})
	}
	err := calls.Wait()
	return merged, err
}

// ListSetAside returns the copies that forced recoveries have set aside of the repositories whose name has namePrefix
// or is unknown. It asks only the nodes that have survived a recovery, and has an element without an id for each that fails.
func (s *Service) ListSetAside(ctx context.Context, namePrefix string) (copies []api.SetAsideCopy) {
	records, hasSurvived := s.Directory.getRecoveries().records, map[model.NodeID]bool{}
	for index := range records {
		for _, node := range records[index].Members {
			hasSurvived[node] = true
		}
	}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(clientConcurrency)
	for _, node := range s.getMap().Nodes {
		if !hasSurvived[node.ID] || node.Removed || records.hasLost(node.Identity) {
			continue
		}
		calls.Go(func() error {
			response, err := listSetAsideMethod.Call(ctx, s.Network.Peer(node.ID), &setAsideRequest{NamePrefix: namePrefix})
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				copies = append(copies, api.SetAsideCopy{Node: node.Name})
				return nil //nolint:nilerr // The element reports the failure.
			}
			for index, id := range response.IDs {
				copies = append(copies, api.SetAsideCopy{Node: node.Name, Name: response.Names[index], ID: id.String()})
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	slices.SortFunc(copies, func(a, b api.SetAsideCopy) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID))
	})
	return slices.Compact(copies)
}

func (s *Service) handleListUnreadable(ctx context.Context, request *replicaRequest) (*nameList, error) {
	names, damaged, err := s.Copies.ListUnreadableRepositories(ctx, request.Shard)
	return &nameList{Names: names, Damaged: damaged}, err
}

func (s *Service) handleListBrokenForks(ctx context.Context, request *brokenForksRequest) (*nameList, error) {
	names, err := s.Copies.ListBrokenForks(ctx, request.Shard, request.LostShards, request.Damaged)
	return &nameList{Names: names}, err
}

func (s *Service) handleListSetAside(_ context.Context, request *setAsideRequest) (*setAsideList, error) {
	records, err := s.Copies.ListSetAsideRecords()
	response := new(setAsideList)
	for _, record := range records {
		if record.Name == "" || strings.HasPrefix(record.Name, request.NamePrefix) {
			response.Names, response.IDs = append(response.Names, record.Name), append(response.IDs, record.State.ID)
		}
	}
	return response, err
}
