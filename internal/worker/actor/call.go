package actor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"

	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
)

var (
	errActorTooLarge   = status.Errorf(status.ActorTooLarge, "the repository's own layer is too large for a shared worker")
	errLineageTooLarge = status.Errorf(status.LineageTooLarge, "the inherited layers are too large for a shared worker")
	errFileAccess      = status.Errorf(status.Unavailable, "a worker cannot access a file")
)

func isSizeError(err error) bool {
	return err != nil && (errors.Is(err, errActorTooLarge) || errors.Is(err, errLineageTooLarge))
}

// call is the context of one Host.RunCall.
type call struct {
	*budget.Account
	// pinned lists the resident entries that the call uses. residentSet.mutex guards it.
	pinned []*residentEntry
}

type callKey struct{}

func (c *call) Value(key any) any {
	if key == (callKey{}) {
		return c
	}
	return c.Account.Value(key)
}

// getRequester returns the field of the call that ctx derives from, or a new key outside of a call.
func getRequester(ctx context.Context) *scheduler.Key {
	if c, found := ctx.Value(callKey{}).(*call); found {
		return &c.Key
	}
	return new(scheduler.Key)
}

// RunCall runs one entry point of the host, and charges what that uses to an account of its own.
// It reports a panic as Internal, because a worker commits nothing. The state that actors share
// is immutable, so the other repositories of the worker are unaffected.
func (h *Host) RunCall(ctx context.Context, run func(context.Context) error) (err error) {
	h.waitForOutput()
	defer h.VerifyReads()
	c := &call{Account: h.quota.OpenAccount(ctx)}
	defer func() {
		h.resident.unpinEntries(c)
		if refusal := c.Close(); !isSizeError(err) {
			err = cmp.Or(refusal, err)
		}
	}()
	defer panics.Recover(&err, status.Internal)
	return markDiskErrorUnavailable(run(c))
}

// markDiskErrorUnavailable makes a failure or shortage of the disk or of descriptors retryable, unless err has a code.
func markDiskErrorUnavailable(err error) error {
	switch errno, _ := errors.AsType[syscall.Errno](err); errno {
	case syscall.EIO, syscall.EBADMSG, syscall.EUCLEAN, syscall.EROFS, syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE:
		if status.GetCode(err) == status.Internal {
			return fmt.Errorf("%w: %w", errFileAccess, err)
		}
	}
	return err
}

// requestCharged returns a response of the node that exceeds quota.UnchargedResponseBytes only after
// charging copyCount times its size. request returns the size of a response that it omitted because
// of maxBytes, where 0 means no limit. The caller refunds chargedBytes, or the part that it does not keep.
func requestCharged(ctx context.Context, copyCount int64, request func(maxBytes int64) (omittedBytes int64, err error)) (chargedBytes int64, err error) {
	account, maxBytes := budget.FromContext(ctx), int64(0)
	if account.IsLimited() {
		maxBytes = budget.UnchargedResponseBytes
	}
	for {
		if maxBytes, err = request(maxBytes); maxBytes == 0 || err != nil {
			return chargedBytes, err
		}
		if err := account.Charge(copyCount*maxBytes - chargedBytes); err != nil {
			return chargedBytes, err
		}
		chargedBytes = copyCount * maxBytes
	}
}

func sumLengths(inputs [][]byte) (size int64) {
	for _, input := range inputs {
		size += int64(len(input))
	}
	return size
}
