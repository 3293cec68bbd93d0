package gitservice

import (
	"context"
	"time"

	"gitfleet/internal/shard/racequeue"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
)

// maxSilentWait is the longest wait of a client other than git. Nothing can be sent during a wait, and Node.js closes a connection after 5 idle seconds.
const maxSilentWait = 3 * time.Second

// readInTurn returns the result of read, which lists refs. If the token has lost a race, it first waits for its turn in
// package racequeue. It then holds no slot, and is authorized again afterwards.
func readInTurn[T any](ctx context.Context, c *Call, isPush, isGit bool, read func(shardapi.Target) (T, error)) (T, error) {
	target := c.Target
	target.AcceptsWait = true
	result, err := read(target)
	if status.GetCode(err) != status.Queued {
		return result, err
	}
	call, start := shardapi.TurnCall{Name: target.Name, TokenID: target.TokenID, IsPush: isPush, Timeout: maxSilentWait}, time.Now()
	if isGit {
		call.Timeout = racequeue.MaxWait
	}
	if err := c.Reservation.BeginTransfer(ctx, 0); err != nil {
		return result, err
	}
	c.Backend.WaitForTurn(ctx, call)
	timeline.RecordStage(ctx, "race", start)
	if err := c.authenticateToken(ctx); err != nil {
		return result, err
	}
	// The operation has been admitted once, and the other writers wait for it.
	if err := c.Reservation.Enter(ctx, c.Admission.Continuation); err != nil {
		return result, err
	}
	return read(c.Target.AsAuxiliary())
}
