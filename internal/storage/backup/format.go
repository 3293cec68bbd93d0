// Package backup copies the layers of a cluster's repositories to an object store, and restores them.
// It runs in the command-line client and reaches the cluster through package backupapi.
//
// A store holds bundles, which are concatenations of blocks (blocks.go), and one manifest for each backup
// (manifest.go). A manifest locates two sorted tables (table.go): the records of the repositories, and
// the layers that those read. A layer is a list of blocks, most of which it shares with other versions
// of its repository and with earlier backups. Whatever grows with the number of repositories is kept in
// a temporary database (scratch.go). See docs/formats.md and journal/design/backup.md.
package backup

import (
	"encoding/binary"
	"encoding/hex"

	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/worker/layer"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:tuple block byteRange bundleUsage tableEntry pageLocation storedPart

// The directories of a store.
const (
	bundleDirectory     = "bundles"
	manifestDirectory   = "manifests"
	checkpointDirectory = "checkpoints"
	lockDirectory       = "locks"
)

// bundleID is random.
type bundleID [12]byte

func (id bundleID) getObjectName() string { return bundleDirectory + "/" + hex.EncodeToString(id[:]) }

// block locates Size bytes with Hash. They are compressed if StoredSize is less.
type block struct {
	Bundle                   bundleID
	Offset, StoredSize, Size int64
	Hash                     backupapi.Hash
}

// byteRange holds the bytes from Start up to, but without, End.
type byteRange struct {
	Bundle     bundleID
	Start, End int64
}

// bundleUsage states how much of a bundle a backup needs.
type bundleUsage struct {
	Bundle          bundleID
	UsedBytes, Size int64
}

type tableEntry struct {
	Key   string
	Value []byte
}

type tablePage []tableEntry

type pageLocation struct {
	LastKey string
	Block   block
}

// table locates the pages of a sorted map.
type table []pageLocation

// layerEntry is a value of the table of layers. Name is that of the layer's repository.
// Record holds a storedLayer, and Ranges covers every block that the layer needs.
type layerEntry struct {
	Name   string      `msg:"n"`
	Record block       `msg:"r"`
	Ranges []byteRange `msg:"b"`
}

// storedLayer lists the parts of a layer: those in Groups, each of which holds a partGroup, and then LastGroup.
type storedLayer struct {
	Totals    layer.Totals `msg:"t"`
	Groups    []block      `msg:"g"`
	LastGroup partGroup    `msg:"p"`
}

type partGroup []*storedPart

// storedPart is a backupapi.Part. One with refs has no other field than Part. Data and Index are the extents of a pack.
type storedPart struct {
	Ordinal, Size int64
	Part          block
	Data, Index   []block
}

func (p *storedPart) listBlocks() []block {
	return append(append([]block{p.Part}, p.Data...), p.Index...)
}

// Failure is a repository that could not be backed up, verified or restored.
type Failure struct {
	Name  string `msg:"n" json:"name"`
	Error string `msg:"e" json:"error"`
}

// Describe returns Error after Name, unless that is empty.
func (f Failure) Describe() string {
	if f.Name == "" {
		return f.Error
	}
	return f.Name + ": " + f.Error
}

// manifest describes a finished backup. A checkpoint is a manifest without Repositories.
type manifest struct {
	// StartedAt and FinishedAt are Unix milliseconds.
	StartedAt       int64     `msg:"s"`
	FinishedAt      int64     `msg:"f"`
	RepositoryCount int64     `msg:"c"`
	AddedBytes      int64     `msg:"a"`
	Omitted         []Failure `msg:"o"`
	// Repositories maps names to values of model.Repository, and Layers the results of makeLayerKey to values of layerEntry.
	Repositories table         `msg:"r"`
	Layers       table         `msg:"l"`
	Bundles      []bundleUsage `msg:"b"`
	// IsFull marks the checkpoint of a backup with CreateOptions.IsFull.
	IsFull bool `msg:"F,omitempty"`
	// RevokedTokens lists the namespace tokens and token families that were revoked at the start.
	RevokedTokens []model.TokenID `msg:"v,omitempty"`
	// SalvagedNode is the name of the node from whose directory Salvage has written the backup, or empty.
	SalvagedNode string `msg:"N,omitempty"`
	// SourceVersion is the cluster version of the data. Format versions 1 and 2 omit it.
	SourceVersion model.ClusterVersion `msg:"V,omitempty"`
	// Damage lists what a salvage has guessed or could not read. An empty Name stands for any repository.
	Damage []Failure `msg:"D,omitempty"`
}

// makeLayerKey sorts the versions of a repository by their sequence numbers.
func makeLayerKey(layerID model.LayerID) string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(layerID.Repo[:], layerID.Seq), layerID.EffectID))
}

func parseLayerKey(key string) model.LayerID {
	data := []byte(key)
	return model.LayerID{Repo: model.RepoID(data), Seq: binary.BigEndian.Uint64(data[16:]), EffectID: binary.BigEndian.Uint64(data[24:])}
}

// listLayers returns every layer that repository reads.
func listLayers(repository *model.Repository) []model.LayerID {
	layerIDs := repository.State.Lineage.ListLayerIDs()
	if repository.State.Seq > 0 {
		return append(layerIDs, repository.State.GetLayerID())
	}
	return layerIDs
}

func encodeValue(value msgp.Marshaler) []byte {
	data, _ := value.MarshalMsg(nil) // Only interface and extension fields can fail.
	return data
}

// decodeValue converts the result of a read. It returns nil for nil data.
func decodeValue[T any, P interface {
	*T
	msgp.Unmarshaler
}](data []byte, err error) (*T, error) {
	if data == nil || err != nil {
		return nil, err
	}
	value := P(new(T))
	if _, err := value.UnmarshalMsg(data); err != nil {
		return nil, err
	}
	return value, nil
}
