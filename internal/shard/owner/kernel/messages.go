package kernel

import (
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/worker/actorapi"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// CheckLayerMethod fails with status.SnapshotLost if a layer no longer exists.
var CheckLayerMethod = transport.NewMethod[CheckLayerCall, actorapi.Empty](243).WithTimeout(transport.WorkTimeout)

type CheckLayerCall struct{ Layer model.LayerID }

func (c *CheckLayerCall) FindShard(int) model.ShardID { return c.Layer.Repo.Shard() }

var GetRecoveryMethod = transport.NewMethod[ShardCall, catalog.PinRebuild](180)

type ShardCall struct{ Shard model.ShardID }

func (c *ShardCall) FindShard(int) model.ShardID { return c.Shard }

type termListCall struct{ Shards []model.ShardID }

// termList has the model.TermReport of Node for each shard of a termListCall.
// Version is the multiraft.Host.GetTermVersion before them.
type termList struct {
	Version uint64
	Node    model.NodeID
	Terms   []uint64
}
