// Package shard groups what gives a data shard's log its meaning: the state machine, which does no
// I/O (catalog), its checkpoints (catalogdb), the work of every replica (replica), the work of the
// leader (owner) and the calls that a gateway sends to that leader (shardapi). Package owner
// depends on package replica, never the reverse.
package shard
