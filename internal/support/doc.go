// Package support groups the general mechanisms that any other package may import: errors, fair
// queues, budgets, pacing, sockets, waits and test hooks. They import no other
// package of internal.
package support
