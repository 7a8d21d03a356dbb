package client

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// offerPatience is how long a scheduler has to answer an offer, and offerPause the time between two.
	offerPatience = time.Second
	offerPause    = 25 * time.Millisecond
	// foundingPatience is how long a permit that has been spent is pressed on the schedulers.
	foundingPatience = 10 * time.Second
)

var errFoundingCutShort = errors.New("the permit is spent, and a node went away during the founding: once all are up, run 'quarry cluster overrule --force'")

// An Offer is an admin's permit, on its way to the schedulers. It belongs to one goroutine.
type Offer struct {
	Link   *failover.Link
	Permit cluster.Permit
	// Spend is called before any scheduler gets the permit, or once there is a ledger. fs.ErrNotExist says that another command has it.
	Spend func() error

	ended bool
}

// Offer prepares the offer of a permit to found the cluster.
func (c *Client) Offer(spend func() error) *Offer {
	return &Offer{Link: c.link, Permit: cluster.PermitFound, Spend: spend}
}

// Ended reports whether Try has nothing more to do.
func (o *Offer) Ended() bool { return o.ended }

// Keep tries until the offer or ctx has ended.
func (o *Offer) Keep(ctx context.Context) (err error) {
	for !o.ended && ctx.Err() == nil {
		if err = o.Try(ctx); !o.ended {
			_ = sleep(ctx, offerPause)
		}
	}
	return err
}

// Try founds the ledger if every scheduler is ready, and then outlasts ctx until there is a leader.
// That ends the offer, as does an error, or a ledger that is there already.
func (o *Offer) Try(ctx context.Context) error {
	if o.ended {
		return nil
	}
	conns := slices.Collect(maps.Values(o.Link.Conns()))
	reports := o.ask(ctx, conns, make([]*wire.FoundReport, len(conns)))
	if !begun(reports) && !every(reports, (*wire.FoundReport).GetReady) {
		return nil
	}
	o.ended = true
	if err := o.Spend(); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || begun(reports) {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), foundingPatience)
	defer cancel()
	for !begun(reports) && !every(reports, (*wire.FoundReport).GetAgreed) {
		if sleep(ctx, offerPause) != nil {
			return errFoundingCutShort
		}
		reports = o.ask(ctx, conns, reports)
	}
	_ = o.Link.Do(ctx, foundingPatience, func(context.Context, *grpc.ClientConn) error { return nil }) // the schedulers go on unaided
	return nil
}

// ask gives the permit to each scheduler of which it has a last report, and only asks the others. A silent one's report is nil.
func (o *Offer) ask(ctx context.Context, conns []*grpc.ClientConn, last []*wire.FoundReport) []*wire.FoundReport {
	ctx, cancel := context.WithTimeout(ctx, offerPatience)
	defer cancel()
	reports := make([]*wire.FoundReport, len(conns))
	var calls sync.WaitGroup
	for i, conn := range conns {
		calls.Go(func() {
			reports[i], _ = wire.NewRejoinClient(conn).Found(ctx, &wire.FoundRequest{Permit: string(o.Permit), Incarnation: last[i].GetIncarnation()})
		})
	}
	calls.Wait()
	return reports
}

func begun(reports []*wire.FoundReport) bool {
	return slices.ContainsFunc(reports, (*wire.FoundReport).GetBegun)
}

func every(reports []*wire.FoundReport, test func(*wire.FoundReport) bool) bool {
	return !slices.ContainsFunc(reports, func(report *wire.FoundReport) bool { return !test(report) })
}
