package core

import "gitfleet/internal/model"

//go:generate go tool msgp -io=false -tests=false

// Position is an applied log index with its term and the membership in effect there.
type Position struct {
	Index    uint64         `msg:"i"`
	Term     uint64         `msg:"t"`
	Voters   []model.NodeID `msg:"v"`
	Learners []model.NodeID `msg:"l"`
}
