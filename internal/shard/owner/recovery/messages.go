package recovery

import (
	"slices"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/worker/actorapi"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// The methods that a shard's leader calls after a forced recovery.
var (
	ListRevocationsMethod = transport.NewMethod[RevocationsCall, RevocationsResponse](181)
	ClaimPinsMethod       = transport.NewMethod[ClaimPinsCall, claimPinsResponse](182)
)

// checkLayerDataMethod is kernel.CheckLayerMethod, but also fails with SnapshotLost if the layer lacks a file.
var checkLayerDataMethod = transport.NewMethod[kernel.CheckLayerCall, actorapi.Empty](226).WithTimeout(transport.WorkTimeout)

type RevocationsCall struct {
	Shard model.ShardID
	After model.TokenID
}

func (c *RevocationsCall) FindShard(int) model.ShardID { return c.Shard }

type RevocationsResponse struct {
	Recovery catalog.PinRebuild
	Tokens   []model.TokenID
}

// ClaimPinsCall asks Shard to claim, for its forks after After, the pins that Recovered may have lost.
type ClaimPinsCall struct {
	Shard, Recovered model.ShardID
	After            model.RepoID
	// OtherRecovered, from cluster version 5, is a bitmap of further shards that count as Recovered.
	OtherRecovered []byte `msg:",omitempty"`
}

// newClaimPinsCall requires at least one shard in recovered.
func newClaimPinsCall(recovered []model.ShardID) *ClaimPinsCall {
	call := &ClaimPinsCall{Recovered: recovered[0]}
	if others := recovered[1:]; len(others) > 0 {
		call.OtherRecovered = make([]byte, slices.Max(others)/8+1)
		for _, shard := range others {
			call.OtherRecovered[shard/8] |= 1 << (shard % 8)
		}
	}
	return call
}

func (c *ClaimPinsCall) includesRecovered(shard model.ShardID) bool {
	return shard == c.Recovered || int(shard/8) < len(c.OtherRecovered) && c.OtherRecovered[shard/8]&(1<<(shard%8)) != 0
}

func (c *ClaimPinsCall) FindShard(int) model.ShardID { return c.Shard }

type claimPinsResponse struct {
	// Last is the After of the next call, unless IsComplete.
	Last       model.RepoID
	IsComplete bool
}

// findLayerMethod is answered by any replica. It succeeds only if that has the layer, and needs cluster version 5.
var findLayerMethod = transport.NewMethod[FindLayerCall, actorapi.Empty](244).WithTimeout(transport.WorkTimeout)

type FindLayerCall struct {
	Layer model.LayerID
	// MinEpoch excludes a replica whose history a forced recovery has dropped.
	MinEpoch model.RecoveryEpoch
}
