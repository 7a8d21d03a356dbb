package dispatcher

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
)

// A step may run on the builder of another cell than its own. borrow.go is the side of the home cell, and spare.go says
// when that borrows though it has builders. lend.go is the side of the lender. otherlines.go keeps priorities and fair
// shares across cells. Invariants:
//   - Only the home cell leases, counts and records a step. So all that holds within one cell holds with loans too.
//   - A lease's token names its step's route. So whichever epoch of whichever cell has the builder can pass its news
//     on, also after the farm has been divided anew.
//   - On each new stream, the lender has its builders restate that home's leases, and then greets it. A new epoch hands
//     out nothing until all other cells have greeted it, or their time is up.

// greetingPatience is how long a cell without a greeting may be taken to have builders, and running steps of this one.
// It covers that cell's replacement, after 2 s of silence, and then its roll call, of up to 5 s.
const greetingPatience = 10 * time.Second

// A peer is another cell.
type peer struct {
	number    int
	connected bool           // there is a stream to it
	outbox    *message.Loans // for the next Flush, or nil

	// These last as long as the stream.
	called                 bool              // it has had its RollCall
	holdings, sentHoldings *message.Holdings // its own, and this cell's
	late                   lateRuns

	asLender
	asHome
}

func newPeers(config Config) (peers []*peer) {
	// Each cell asks the others in another order, so that all do not turn to the same.
	for i := 1; i < config.Routes.Cells(); i++ {
		p := &peer{number: (config.Cell + i) % config.Routes.Cells()}
		p.awaitedUntil, p.requests, p.unconfirmed = greetingPatience, map[leaseName]*task{}, map[leaseName]*attempt{}
		p.loans, p.claimants, p.restating = map[leaseName]*loan{}, map[string]*claimant{}, map[*builder]bool{}
		peers = append(peers, p)
	}
	return peers
}

// peer returns nil for this cell's own number.
func (ep *epoch) peer(number int) *peer {
	if number == ep.config.Cell {
		return nil
	}
	cells := len(ep.peers) + 1
	return ep.peers[(number-ep.config.Cell-1+cells)%cells]
}

func (p *peer) message() *message.Loans {
	if p.outbox == nil {
		p.outbox = &message.Loans{}
	}
	return p.outbox
}

// A PeerMessage goes to another cell.
type PeerMessage struct {
	Cell  int
	Loans *message.Loans
}

// ConnectPeer takes a new stream to another cell, in place of any other. That cell may be in another epoch.
func (d *Dispatcher) ConnectPeer(cell int) {
	d.DisconnectPeer(cell)
	p := d.peer(cell)
	p.connected = true
	d.askToRestate(p)
}

// DisconnectPeer says that the stream to another cell has ended. Steps that have their leases run on.
func (d *Dispatcher) DisconnectPeer(cell int) {
	p := d.peer(cell)
	d.loseLender(p)
	d.loseHome(p)
	p.connected, p.called, p.outbox = false, false, nil
	p.holdings, p.sentHoldings, p.late = nil, nil, lateRuns{}
}

// Undeliverable takes a message that the present stream to a cell could not carry, and that no other could. The steps
// that it asks room for, or leases, fail, since they would be in the next stream's messages too.
func (d *Dispatcher) Undeliverable(cell int, loans *message.Loans, cause error) {
	p := d.peer(cell)
	var tasks []*task
	for _, request := range loans.Requests {
		tasks = append(tasks, p.requests[toLeaseName(request.Name)])
	}
	for _, to := range loans.ToBuilders {
		for _, lease := range to.Message.GetLeases() {
			if a := p.attempt(message.OnBuilder{Name: lease.GetName(), Builder: to.Builder}); a != nil {
				tasks = append(tasks, a.task)
			}
		}
	}
	for _, t := range tasks {
		if t != nil && t.state != ended {
			failure := step.Fail(step.LimitExceeded, "the step cannot be sent to cell %d: %v", cell+1, cause)
			d.conclude(t, step.Answer{Failure: failure})
		}
	}
}

// HearPeer takes the next message of the present stream to another cell.
func (d *Dispatcher) HearPeer(cell int, loans *message.Loans) {
	p := d.peer(cell)
	if loans.RollCall {
		d.Fleet.BeginRollCall()
	}
	if loans.Census != nil {
		d.takeCensus(p, loans.Census)
	}
	if loans.Holdings != nil {
		p.holdings = loans.Holdings
	}
	if loans.Lateness != nil {
		d.hearLateness(p, loans.Lateness)
	}
	d.hearHome(p, loans)
	d.hearLender(p, loans)
}

func (d *Dispatcher) takeCensus(p *peer, census *message.Census) {
	d.Fleet.SetCensus(p.number, census)
	for _, pool := range d.Fleet.Pools {
		d.unpark(pool)
	}
}

// awaitsGreetings reports whether steps of earlier epochs may be running, unknown, on other cells' builders.
func (ep *epoch) awaitsGreetings() bool {
	return slices.ContainsFunc(ep.peers, func(p *peer) bool { return !p.heard })
}

// knowsTheFarm reports whether the roll call has ended, here and in every other cell.
func (ep *epoch) knowsTheFarm() bool { return ep.Fleet.Expected() == 0 && !ep.awaitsGreetings() }

// Ready reports whether the builders are back, or have had their time.
func (ep *epoch) Ready() bool { return ep.knowsTheFarm() || ep.now >= greetingPatience }

// A censusTaker tells the other cells of this one's builders.
type censusTaker struct {
	latest   *message.Census
	revision uint64 // the fleet's, of its images, at that time
	due      bool   // the builders may have changed since
}

func (d *Dispatcher) currentCensus() *message.Census {
	c := &d.census
	if c.latest == nil || c.due || c.revision != d.Fleet.ImagesRevision() {
		next := d.Fleet.Census()
		if c.latest == nil || !slices.Equal(next.Groups, c.latest.Groups) || !slices.Equal(next.Changes, c.latest.Changes) {
			c.latest = next
		}
		c.due, c.revision = false, d.Fleet.ImagesRevision()
	}
	return c.latest
}

// tickPeers comes before the parked steps are judged.
func (d *Dispatcher) tickPeers(everySecond bool) {
	if len(d.peers) == 0 {
		return
	}
	if d.census.due, d.offersDue = true, true; everySecond && d.now%heatWindow < time.Second {
		d.endHeatWindow()
	}
	for _, p := range d.peers {
		if !d.Fleet.RollCallBegun() && p.connected && p.awaitedUntil > 0 { // no builder has had the chance to come
			p.awaitedUntil = d.now + greetingPatience
		} else if p.awaitedUntil > 0 && d.now >= p.awaitedUntil {
			d.stopAwaiting(p)
			d.takeCensus(p, nil)
		}
		for i := 0; everySecond && i < len(p.guests); i++ {
			d.dropStuck(p.guests[i])
		}
	}
	d.declineParked()
	d.reviewRequests()
	if d.knowsTheFarm() {
		d.standInOtherLines()
	}
}

// flushPeers comes before the fleet's Flush, which empties the outboxes of guests too.
func (d *Dispatcher) flushPeers() {
	if len(d.peers) == 0 {
		return
	}
	d.declineParked()
	d.sendRequests()
	offers := d.currentOffers()
	for _, p := range d.peers {
		if p.connected && !p.called && d.Fleet.RollCallBegun() {
			p.called, p.message().RollCall = true, true
		}
		d.flushLender(p)
		d.flushHome(p, offers)
		if p.outbox != nil && p.connected {
			for _, part := range p.outbox.Parts() {
				d.effects.Loans = append(d.effects.Loans, PeerMessage{p.number, part})
			}
		}
		p.outbox = nil
	}
}
