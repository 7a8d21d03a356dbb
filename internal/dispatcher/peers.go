package dispatcher

import (
	"time"

	"github.com/quarrylabs/quarry/internal/cell/message"
)

// A step that no builder of its own cell can run borrows room on another cell's. borrow.go is the side of the home
// cell, and lend.go that of the lender. Schedulers run only one cell so far, which has no peers. Invariants:
//   - Only the home cell leases, counts and records a step. So all that holds within one cell holds with loans too.
//   - A lease's token names its home cell. So whichever epoch of whichever cell has the builder can pass its news on.
//   - On each new stream, the lender has its builders restate that home's leases, and then greets it. A new epoch hands
//     out nothing until all other cells have greeted it, or their time is up.
const (
	// ownBuildersPatience is how long loans wait for a roll call, which never ends if no builder comes back.
	ownBuildersPatience = 5 * time.Second
	// greetingPatience is how long a cell without a greeting may be taken to have running steps of this one.
	greetingPatience = 2 * ownBuildersPatience
)

// A peer is another cell.
type peer struct {
	number    int
	connected bool
	outbox    *message.Loans
	asLender
	asHome
}

func newPeers(config Config) (peers []*peer) {
	// Each cell asks the others in another order, so that all do not turn to the same.
	for i := 1; i < config.Cells; i++ {
		p := &peer{number: (config.Cell + i) % config.Cells}
		p.awaitedUntil, p.requests, p.unconfirmed = greetingPatience, map[leaseName]*task{}, map[leaseName]*attempt{}
		p.loans, p.claimants, p.restating = map[leaseName]*loan{}, map[string]*claimant{}, map[*builder]bool{}
		peers = append(peers, p)
	}
	return peers
}

// peer returns nil for this cell's own number, and for one that no cell has.
func (tm *term) peer(number int) *peer {
	for _, p := range tm.peers {
		if p.number == number {
			return p
		}
	}
	return nil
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
	p.connected, p.outbox = false, nil
}

// HearPeer takes the next message of the present stream to another cell.
func (d *Dispatcher) HearPeer(cell int, loans *message.Loans) {
	p := d.peer(cell)
	d.hearHome(p, loans)
	d.hearLender(p, loans)
}

// hasOwnBuildersBack reports whether the roll call has ended, or has had its time.
func (tm *term) hasOwnBuildersBack() bool {
	return tm.Fleet.Expected() == 0 || tm.now >= ownBuildersPatience
}

// flushPeers comes before the fleet's Flush, which empties the outboxes of guests too.
func (d *Dispatcher) flushPeers() {
	d.declineParked()
	d.askForParked()
	for _, p := range d.peers {
		d.flushLender(p)
		d.flushHome(p)
		if p.outbox != nil && p.connected {
			d.effects.Loans = append(d.effects.Loans, PeerMessage{p.number, p.outbox})
		}
		p.outbox = nil
	}
}
