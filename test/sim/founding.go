package sim

import (
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	config "github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// offerPermit mirrors an admin's command that waits, with the permit to found.
func (c *cluster) offerPermit(permit config.Permit) {
	var founders []ledgertest.Founder
	for _, s := range c.everyScheduler[:c.shape.schedulers] {
		founders = append(founders, func(request *wire.FoundRequest) *wire.FoundReport {
			if !s.up() {
				return nil
			}
			defer s.life.wake()
			return s.life.replica.Found(request)
		})
	}
	if left := ledgertest.Offer(permit, founders); left != config.NoPermit {
		c.Schedule(25*time.Millisecond, func() { c.offerPermit(left) })
	}
}
