// Package cluster groups what makes several nodes one system: calls between them (transport),
// replicated logs (multiraft, wal), the assignment of shards to nodes (placement, versiongate),
// the search for a shard's leader (router), fault detection (health) and a deterministic test of
// these together (simulation). The meaning of a data shard's log entries belongs in package shard.
package cluster
