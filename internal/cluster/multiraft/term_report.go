package multiraft

import "gitfleet/internal/model"

// GetTermReport returns the term report of this node's replica of shard, or zero if there is none.
func (h *Host) GetTermReport(shard model.ShardID) model.TermReport {
	if group := h.GetGroup(shard); group != nil {
		return group.replica.GetTermReport()
	}
	return model.TermReport{}
}
