package commit

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// retryInterval paces the calls to a witness that does not answer, and to all when nobody waits.
	retryInterval = 500 * time.Millisecond
	// upInterval is how long a witness may leave those calls unanswered and count as up.
	upInterval = 4 * retryInterval
	// desertion is how long most witnesses must be silent before builds end without them. It is long enough for cache
	// nodes to restart, and far within the minute that builds wait for the cache.
	desertion = 10 * time.Second
)

// Witnesses is what a leader knows of them in one term.
//
// A witness counts once it has recorded the term, and a ticket that was issued after that is proven.
// Whoever read it earlier had restarted before the ticket, and whoever reads it later sees the term.
// The same ticket refills a witness, so a leader that is cut off refills none.
type Witnesses struct {
	term    uint64
	call    func(witness string, told *wire.Attestation)
	states  []witness
	present time.Duration // when most of them last counted and were up
}

type witness struct {
	name   string
	reply  *wire.Attestation // the latest, or nil
	heard  time.Duration     // when that reply came
	called time.Duration     // when it was last called
	idle   bool              // it has accepted the last call
	ticket Ticket
}

// A Report is what a leader has to tell.
type Report struct {
	Applied raftlog.Position
	// Spread says that most voters have the list of members, so that its revision is to be recorded.
	Spread bool
}

// NewWitnesses begins a term. call must not block.
func NewWitnesses(term uint64, names []string, now time.Duration, call func(string, *wire.Attestation)) *Witnesses {
	ws := &Witnesses{term: term, call: call, present: now}
	ws.Arrange(names)
	return ws
}

// Arrange keeps what is known of the witnesses that stay.
func (ws *Witnesses) Arrange(names []string) {
	states := make([]witness, len(names))
	for i, name := range names {
		if states[i] = (witness{name: name, called: -retryInterval}); ws.find(name) != nil {
			states[i] = *ws.find(name)
		}
	}
	ws.states = states
}

func (ws *Witnesses) find(name string) *witness {
	if i := slices.IndexFunc(ws.states, func(w witness) bool { return w.name == name }); i >= 0 {
		return &ws.states[i]
	}
	return nil
}

// Note takes a reply. last is the end of the log that has been sent.
func (ws *Witnesses) Note(name string, reply *wire.Attestation, last uint64, now time.Duration) {
	w := ws.find(name)
	if w == nil {
		return
	}
	w.reply, w.heard, w.idle = reply, now, reply.GetTerm() <= ws.term
	if reply.GetPosition().GetTerm() == ws.term {
		w.ticket.Issue(reply.GetIncarnation(), last)
	}
}

// Needed returns the last entry that a ticket waits for.
func (ws *Witnesses) Needed() (index uint64) {
	for _, w := range ws.states {
		index = max(index, w.ticket.Index)
	}
	return index
}

func (w *witness) proven(applied uint64) bool {
	return w.reply != nil && w.ticket.Proven(applied) == w.reply.GetIncarnation()
}

// holds returns the last entry of the term that a witness has recorded.
func (ws *Witnesses) holds(w *witness) uint64 {
	if w.reply.GetTerm() != ws.term || w.reply.GetPosition().GetTerm() != ws.term {
		return 0
	}
	return w.reply.GetPosition().GetIndex()
}

// vouchesFor is holds, if the witness counts.
func (ws *Witnesses) vouchesFor(w *witness, applied uint64) uint64 {
	if w.reply.GetDoubted() || !w.proven(applied) {
		return 0
	}
	return ws.holds(w)
}

// Tell calls the witnesses that are due a regular call or a refill, or that are idle and lack the wanted entry.
func (ws *Witnesses) Tell(report Report, wanted uint64, now time.Duration) {
	var fence uint64
	for _, w := range ws.states {
		fence = max(fence, w.reply.GetTerm())
	}
	for i := range ws.states {
		w := &ws.states[i]
		refill := w.proven(report.Applied.Index) && !w.reply.GetRefilled()
		if now-w.called < retryInterval && (!w.idle || !refill && ws.holds(w) >= wanted) {
			continue
		}
		w.called, w.idle = now, false
		if fence > ws.term {
			// A fence that only some have would block this leader without deposing it, so finish it.
			ws.call(w.name, &wire.Attestation{Term: fence})
			continue
		}
		ws.call(w.name, &wire.Attestation{
			Term: ws.term, Position: report.Applied.Wire(), Spread: report.Spread, Refills: w.ticket.Proven(report.Applied.Index),
		})
	}
}

// Progress returns how far the witnesses have come. everywhere is the last entry that is on every scheduler.
func (ws *Witnesses) Progress(applied, everywhere uint64, now time.Duration) Progress {
	safe := ws.quorum(func(w *witness) uint64 { return ws.vouchesFor(w, applied) })
	if ws.most(nil, func(w *witness) bool { return ws.vouchesFor(w, applied) > 0 && now-w.heard <= upInterval }) {
		ws.present = now
	}
	return Progress{Safe: max(safe, everywhere), Witnessed: safe > 0, Deserted: now-ws.present >= desertion}
}

// Fence returns the highest term that most witnesses have. One above the leader's ends its term.
func (ws *Witnesses) Fence() uint64 {
	return ws.quorum(func(w *witness) uint64 { return w.reply.GetTerm() })
}

// MostHold reports whether most witnesses count, and have recorded a revision of the list of members.
func (ws *Witnesses) MostHold(revision, applied uint64) bool {
	return ws.most(nil, func(w *witness) bool { return w.reply.GetRevision() == revision && ws.vouchesFor(w, applied) > 0 })
}

// MostUp reports whether most of those named are witnesses that answer.
func (ws *Witnesses) MostUp(names []string, now time.Duration) bool {
	return ws.most(names, func(w *witness) bool { return w.reply != nil && now-w.heard <= upInterval })
}

// most reports whether a majority of those named, or with nil of all, pass a test.
func (ws *Witnesses) most(names []string, test func(*witness) bool) bool {
	passed, of := 0, 0
	for i := range ws.states {
		if w := &ws.states[i]; names == nil || slices.Contains(names, w.name) {
			if of++; test(w) {
				passed++
			}
		}
	}
	return 2*passed > max(of, len(names))
}

// quorum returns the highest value that a majority reach.
func (ws *Witnesses) quorum(value func(*witness) uint64) uint64 {
	values := make([]uint64, len(ws.states))
	for i := range ws.states {
		values[i] = value(&ws.states[i])
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
