package step

import "github.com/quarrylabs/quarry/internal/content"

// A StandIn is what a rerun that agreed with an entry has left, for when the entry's own is gone. Each may be zero.
type StandIn struct{ Log, Reports content.Ref }

// A Sight is the runs that one build may take a StandIn from.
type Sight struct {
	Until      uint64      // the ledger index of its end
	Quarantine *Quarantine // that it goes by
}
