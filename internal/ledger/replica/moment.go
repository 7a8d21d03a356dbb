package replica

import (
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/ledger/rejoin"
)

// A Moment is a point in the life of one ledger.
type Moment struct {
	Ledger  raftlog.Identity
	Applied raftlog.Position
	// These two are the stopwatch's.
	Counted time.Duration
	Break   uint64
}

// An Age is what a leader knows of the time since a Moment.
type Age struct {
	// Whole says that the ledger is that of the moment, and that no overrule may have given up entries since.
	Whole bool
	// AtLeast has passed. Exact says that no more has.
	AtLeast time.Duration
	Exact   bool
}

// Moment returns the present one. It is for a leader.
func (r *Replica) Moment() Moment {
	now := r.stopwatch.Read()
	return Moment{r.store.Log.Founded(), r.store.Applied(), time.Duration(now.GetCounted()), now.GetBreak()}
}

// Since returns the age of a moment. It is for a leader.
func (r *Replica) Since(then Moment) Age {
	now := r.Moment()
	if now.Ledger.Differs(then.Ledger) || rejoin.Era(now.Applied.Term) != rejoin.Era(then.Applied.Term) ||
		now.Applied.Before(then.Applied) || r.store.Log.Lacks(then.Applied) {
		return Age{}
	}
	return Age{Whole: true, AtLeast: now.Counted - then.Counted, Exact: now.Break == then.Break}
}
