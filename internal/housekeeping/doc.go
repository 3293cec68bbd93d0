// Package housekeeping decides how a repository's stored data is reduced.
//
//   - Compaction merges small packs, and flattening merges the layers of a long lineage (compaction.go).
//   - Pruning removes old versions and events from a database (retention.go).
//   - Garbage collection removes unreachable objects (collection.go, reachable.go, dependencies.go).
//
// It reads objects but changes nothing. A worker carries its plans out, and the shard's owner
// schedules that work and commits the results.
package housekeeping
