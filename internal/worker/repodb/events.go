package repodb

import (
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

// eventCopyCount covers the record, the decoded event and the response.
const eventCopyCount = 6

// ReadEvents calls visit with the event of each effect in (afterSeq, untilSeq], in order,
// until visit returns false. An effect without ref updates has an empty event.
// account, which may be nil, is charged for the events.
func ReadEvents(account *budget.Account, dataDirectory string, repo model.RepoID, afterSeq, untilSeq uint64, visit func(model.RefEvent) bool) error {
	return readEventsFrom((*reader).findOldestCursor, account, dataDirectory, repo, afterSeq, untilSeq, visit)
}

// ReadEventsWithSurplus is ReadEvents that also reads surplus events, of which there can be millions.
func ReadEventsWithSurplus(account *budget.Account, dataDirectory string, repo model.RepoID, afterSeq, untilSeq uint64, visit func(model.RefEvent) bool) error {
	return readEventsFrom((*reader).findFirstCursor, account, dataDirectory, repo, afterSeq, untilSeq, visit)
}

func readEventsFrom(findCursor func(*reader, uint64) (uint64, error),
	account *budget.Account, dataDirectory string, repo model.RepoID, afterSeq, untilSeq uint64, visit func(model.RefEvent) bool,
) error {
	return withReader(dataDirectory, repo, untilSeq, func(r *reader) error {
		oldestCursor, err := findCursor(r, r.getLastSeq())
		if err != nil {
			return err
		}
		if afterSeq < oldestCursor {
			return status.Errorf(status.Invalid, "cursor %d has expired: the oldest retained cursor is %d; list the refs and follow events without a cursor",
				afterSeq, oldestCursor)
		}
		return r.readEvents(account, afterSeq, untilSeq, visit)
	})
}

func (r *reader) readEvents(account *budget.Account, afterSeq, untilSeq uint64, visit func(model.RefEvent) bool) error {
	visitNext := func(event model.RefEvent) {
		if afterSeq++; !visit(event) {
			untilSeq = afterSeq
		}
	}
	err := r.pages.ScanTableFrom(eventsRootPage, int64(afterSeq)+1, func(row *sqlitefile.Row) error {
		if err := account.Charge(eventCopyCount * row.GetSize()); err != nil {
			return err
		}
		var event model.RefEvent
		if err := r.decodeRecord(row.ReadBlob(seqRecordColumn), &event); err != nil {
			return err
		}
		if afterSeq >= untilSeq || event.Seq != afterSeq+1 || row.ID != int64(event.Seq) {
			return sqlitefile.ErrStop
		}
		visitNext(event)
		return nil
	})
	if err != nil || afterSeq >= untilSeq {
		return err
	}
	if afterSeq < r.getTableSeq() {
		return status.Errorf(status.Corrupt, "the event of seq %d is missing", afterSeq+1)
	}
	effects, err := r.decodeJournalEffects(untilSeq)
	for err == nil && afterSeq < untilSeq {
		visitNext(effects[afterSeq-r.getTableSeq()].GetEvent(afterSeq + 1))
	}
	return err
}
