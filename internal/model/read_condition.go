package model

import "slices"

// ReadCondition accompanies a response that a leader has given without confirming its term. The response is
// current if the condition is met by a TermReport that was requested after the read began. The zero value
// accompanies a response that the leader has confirmed itself.
//
//msgp:tuple ReadCondition
type ReadCondition struct {
	// Term is the term of the leader.
	Term uint64
	// Followers has the voters of which each is a majority with the leader. An unused element is 0.
	Followers [2]NodeID
}

// IsMetBy reports whether report is of the leader's term and completes its majority.
func (c ReadCondition) IsMetBy(report TermReport) bool {
	return report.Term == c.Term && c.HasFollower(report.Node)
}

// HasFollower reports whether the report of node counts.
func (c ReadCondition) HasFollower(node NodeID) bool {
	return node != 0 && slices.Contains(c.Followers[:], node)
}
