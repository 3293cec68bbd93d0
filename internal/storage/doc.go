// Package storage groups the packages that keep immutable bytes in files and copy them between
// nodes: the file format (chunkfile), the replicated files (filestore), the cache that makes any of
// them readable on any node (chunkcache) and file operations that survive a power loss (durable).
// None of them parses the bytes.
package storage
