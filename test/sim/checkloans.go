package sim

import (
	"github.com/quarrylabs/quarry/internal/builder/leases"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A lease on a borrowed builder is written by one cell and sent by another. So the checker hears of it from both, and
// judges each by what that cell could know.

const (
	tallyLoans        = "leases on another cell's builder"
	tallyStoppedLoans = "stops of those"
)

// A loanFate is what has passed between the two cells.
type loanFate struct {
	priority wire.Priority // as the lender has heard
	given    bool          // up by either, or they have been parted
	stopped  bool          // by the lender
	home     *cellLife
}

func (k *checker) loan(name *wire.LeaseName) *loanFate {
	key := leases.NameOf(name)
	if k.loans[key] == nil {
		k.loans[key] = &loanFate{}
	}
	return k.loans[key]
}

func (k *checker) sentLoans(from *cellLife, loans *message.Loans) {
	for _, to := range loans.ToBuilders {
		for _, lease := range to.Message.GetLeases() {
			k.tally[tallyLoans]++
			k.loan(lease.GetName()).home = from
			k.checkUnrecorded(from, lease)
		}
		for _, name := range to.Message.GetAborts() {
			k.loan(name).given = true
		}
	}
	k.lent = append(k.lent, loans.Grants...)
	for _, stop := range loans.Stopped {
		k.tally[tallyStoppedLoans]++
		k.loan(stop.Name).stopped = true
	}
	for _, lost := range loans.Lost {
		k.loan(lost.Name).given = true
	}
}

func (k *checker) heardLoans(loans *message.Loans) {
	for _, requests := range [][]message.LoanRequest{loans.Requests, loans.Claims} {
		for _, request := range requests {
			if l := k.loan(request.Name); !l.stopped {
				l.priority = request.Priority
			}
		}
	}
}

// parted notes that a home cell may give up on the runs that it has borrowed.
func (k *checker) parted(home *cellLife) {
	for _, l := range k.loans {
		l.given = l.given || l.home == home
	}
}
