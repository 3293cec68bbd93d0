package catalog

import (
	"encoding/binary"

	"gitfleet/internal/model"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// The first byte of a key names its table. Numbers in keys are big-endian.
const (
	recoveryKey             = "E" // -> Recovery
	feedPositionsKey        = "F" // -> feedPositions
	retiredIndexKey         = "V" // -> numberRow (unused); present once retiredTable is maintained
	lastExpiryKey           = "X" // -> lastExpiryRow; only release 0.4 reads it
	outboxIndexKey          = "O" // -> numberRow (the last index of an event that exceeded its log index)
	usageProgressKey        = "W" // -> model.RepoID (the last that usageTable includes)
	usageTable              = "U" // namespace -> model.Usage
	deletionJobTable        = "N" // key of the request -> DeletionProgress
	attemptLogKey           = "a" // -> attemptLog
	auditSealKey            = "S" // -> numberRow (see GetAuditSeal)
	auditReservationKey     = "R" // -> numberRow (see GetAuditReservation)
	publishedReservationKey = "T" // -> numberRow (see GetPublishedAuditReservation)
	auditTable              = "A" // namespace, "/", sequence number -> model.AuditRecord
	expiredAuditTable       = "B" // namespace -> numberRow (sequence number of its last expired audit record)
	auditUsageTable         = "Q" // repository id or account id -> numberRow (bytes of the audit records that are charged to it)
	keptTokenTable          = "K" // token id -> numberRow (unused); present once the revocation of its kept tokens is audited
	extentTable             = "b" // repository id, extent id -> extentRow
	collectionTable         = "c" // kind of task, its arguments -> cursorRow
	retiredTable            = "d" // repository id, RetiredSeq, ^AddedSeq, extent id -> numberRow (unused)
	outboxTable             = "e" // Origin.Index -> OutboxEvent
	feedTable               = "f" // namespace, "/", position -> feedRow
	feedSummaryTable        = "g" // namespace -> feedSummary
	feedDeliveryTable       = "D" // feed shard, its epoch -> numberRow (last acknowledged position)
	feedEpochEndTable       = "G" // epoch -> numberRow (last position of the feeds in it)
	feedOriginTable         = "h" // shard, and the epoch unless it is the highest -> Origin of its last event in this shard's feeds
	idempotencyRecordTable  = "i" // idempotency key -> idempotencyRecordRow
	clonedTipTable          = "j" // repository id -> ClonedTips
	importTable             = "I" // key and nonce of an import -> importRow
	tokenIssuanceTable      = "k" // issuing token id, derived token id -> numberRow (unused)
	forkCountTable          = "C" // token id -> numberRow (forks that count against its max_forks)
	forkChargeTable         = "H" // fork id -> numberRow (1 if it is counted, 0 if it was cancelled)
	labelTable              = "l" // KEY=VALUE, NUL, name -> numberRow (unused)
	pushRecordTable         = "L" // repository id or zero, token id, key -> PushRecord
	housekeepingTable       = "m" // time of a garbage mark or 0, repository id -> numberRow (log index of the last request)
	nameTable               = "n" // name -> model.RepoID
	restorableTable         = "o" // name, NUL, ^DeletedIndex -> model.RepoID
	pinTable                = "p" // repository id, holder id, and the seq unless it is the holder's first -> Pin
	pusherTable             = "P" // token id, name -> Pusher
	pinnedSeqTable          = "q" // repository id, seq -> numberRow (pin count)
	repositoryTable         = "r" // repository id -> model.Repository
	stageTable              = "s" // log index -> numberRow (nonce)
	revocationTable         = "t" // token id -> numberRow (0 or keptDerivedTokens)
	unfinalizedTable        = "u" // id of a pending or released repository -> numberRow (unused)
	importPinTable          = "J" // key and nonce of an import, backed-up seq -> model.VersionMapping
	restorableSizeTable     = "w" // ^SizeBytes, repository id -> model.RepoID
	expiryTable             = "x" // time, key of the expiring row -> numberRow (unused)
	tombstoneTable          = "z" // repository id -> Tombstone
	idempotencyUsageTable   = "y" // token id -> numberRow (bytes of the idempotency records that are charged to it)
	pushRecordUsageTable    = "Y" // repository token id -> numberRow (bytes of its rows in pushRecordTable)
)

type numberRow uint64

type cursorRow []byte

// extentRow is a published extent, visible for AddedSeq <= seq < RetiredSeq. RetiredSeq is 0 until then.
type extentRow struct {
	Extent     model.Extent `msg:"b"`
	AddedSeq   uint64       `msg:"a"`
	RetiredSeq uint64       `msg:"r,omitempty"`
	// IsLost lets a replica count as complete without the extent.
	IsLost bool `msg:"l,omitempty"`
}

type idempotencyRecordRow struct {
	Fingerprint  [16]byte      `msg:"f"`
	Data         []byte        `msg:"d"`
	ChargedToken model.TokenID `msg:"t,omitzero"`
	ExpectedID   model.RepoID  `msg:"x,omitzero"`
	// ReservedUntil is the expiry of a KeyReservation whose Nonce is Data. It is 0 once another copy has reserved the key too.
	ReservedUntil int64 `msg:"r,omitempty"`
}

// Tombstone tells the open feeds of a finally deleted repository whether they lack an event.
type Tombstone struct {
	Name         string            `msg:"n"`
	LastEventSeq uint64            `msg:"s"`
	Epochs       model.EpochStarts `msg:"e,omitempty"`
}

// Pusher shows whether a token has pushed to an earlier repository of a name. It also has its pushdedup.TagState.
type Pusher struct {
	// The tag and the sequence numbers are those of Repo in Epoch.
	Epoch model.RecoveryEpoch `msg:"e"`
	Repo  model.RepoID        `msg:"r"`
	// Tag has been that of new advertisements since TagSeq. It is model.NoTag if no step has determined it.
	Tag    model.AdvertisementTag `msg:"g"`
	TagSeq uint64                 `msg:"q,omitempty"`
	// HasPush is set if a push was applied. LastPushSeq is the highest Seq of one.
	HasPush     bool   `msg:"p,omitempty"`
	LastPushSeq uint64 `msg:"s,omitempty"`
	// OtherPushExpiresAt is 0 unless the token has recently pushed to another repository of the name.
	OtherPushExpiresAt int64 `msg:"o,omitempty"`
	ExpiresAt          int64 `msg:"x"`
}

// PushRecord is a stored pushdedup.Record.
type PushRecord struct {
	Epoch     model.RecoveryEpoch `msg:"e"`
	FirstSeq  uint64              `msg:"s"`
	ExpiresAt int64               `msg:"x"`
	// IsRejected is set if every step with its key in Epoch was rejected.
	IsRejected bool `msg:"r,omitempty"`
}

// lastExpiryRow is the Outcome of an Expire.
type lastExpiryRow struct {
	Index   uint64              `msg:"i"`
	Expired []*model.Repository `msg:"r"`
}

// attemptLog holds the outcome of the most recent attempts, oldest first.
type attemptLog struct {
	// Floor is the log index of the newest record that was dropped.
	Floor   uint64          `msg:"f"`
	Records []attemptRecord `msg:"r"`
	// Results is the concatenation of the records' results.
	Results []byte `msg:"d"`
	// The current period of attemptRetention began at PeriodTime, with the entry at PeriodIndex.
	PeriodTime  int64  `msg:"t"`
	PeriodIndex uint64 `msg:"p"`
	// RetainedIndex began the previous period, so the records before it are older than attemptRetention.
	RetainedIndex uint64 `msg:"k"`
}

//msgp:tuple attemptRecord
type attemptRecord struct {
	Nonce      uint64
	Index      uint64
	ResultSize uint32
	Aborted    bool
}

func makeRepoKey(table string, id model.RepoID) string { return table + string(id[:]) }

func makePinKey(key PinKey) string { return makeRepoKey(pinTable, key.Parent) + string(key.Fork[:]) }

func makeExtentKey(repo model.RepoID, extent model.ExtentID) string {
	return makeRepoKey(extentTable, repo) + string(extent[:])
}

func makeRetiredKey(repo model.RepoID, row *extentRow) string {
	return appendNumber(appendNumber(makeRepoKey(retiredTable, repo), row.RetiredSeq), ^row.AddedSeq) + string(row.Extent.ID[:])
}

// parseRetiredExtent returns the extent id at the end of a key of retiredTable.
func parseRetiredExtent(key string) model.ExtentID {
	return model.ExtentID([]byte(key[len(key)-len(model.ExtentID{}):]))
}

func makeExpiryKey(expiresAt int64, key string) string {
	return appendNumber(expiryTable, uint64(expiresAt)) + key
}

func appendNumber(prefix string, number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(prefix), number))
}

func parseNumber(suffix string) uint64 { return binary.BigEndian.Uint64([]byte(suffix)) }

func parseRepoID(suffix string) model.RepoID { return model.RepoID([]byte(suffix)) }
