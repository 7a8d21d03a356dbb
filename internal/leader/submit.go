package leader

import (
	"time"

	"github.com/quarrylabs/quarry/internal/leader/admission"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/wire"
)

// imageWait is how long a submission waits for builders whose system keeps changing.
const imageWait = 20 * time.Second

// Submitted is what became of a submission: a refusal, an error, or the ledger's verdict.
type Submitted struct {
	Refusal *admission.Refusal
	Err     error
	Verdict state.Verdict
	Build   string // the id of the build that the key names
}

// A submission is a build on its way into the ledger. Once proposed, it holds a place at the gate.
type submission struct {
	accepted *wire.BuildAccepted
	terms    admission.Terms
	arrived  time.Duration // on the leader's clock of ticks
	reply    func(Submitted)
}

func (s *submission) user() string { return string(s.accepted.GetRequest().GetUser()) }

// Submit proposes a build, unless it is new and there is no room for it. It replies once a client may be told.
func (l *Leader) Submit(accepted *wire.BuildAccepted, terms admission.Terms, reply func(Submitted)) {
	l.unsettled = append(l.unsettled, &submission{accepted, terms, l.now, reply})
}

// admitSettled holds submissions back while they would be tied to an image that is about to go.
func (l *Leader) admitSettled() {
	if len(l.unsettled) == 0 {
		return
	}
	settled := l.ImagesSettled()
	for ; len(l.unsettled) > 0 && (settled || l.now-l.unsettled[0].arrived >= imageWait); l.unsettled = l.unsettled[1:] {
		l.admit(l.unsettled[0])
	}
}

func (l *Leader) admit(s *submission) {
	known, err := l.knows(s.accepted)
	if err != nil {
		s.reply(Submitted{Err: err})
		return
	}
	if s.accepted.GetRequest().GetCanary() {
		s.accepted.Images = l.cells.all[0].summary.CanaryImages // each cell judges for the whole farm
	}
	if !known {
		applicant := admission.Applicant{
			ID: s.accepted.GetId(), User: s.user(), Priority: s.accepted.GetRequest().GetPriority(), Terms: s.terms,
		}
		steady := time.Time{}.Add(l.now) // places in line must outlast a jump of the clock
		if refusal := l.gate.Check(applicant, l.pressure(s), steady); refusal != nil {
			s.reply(Submitted{Refusal: refusal})
			return
		}
	}
	l.gate.Enter(s.user())
	l.serial++
	l.submissions[l.serial] = s
	l.host.Propose(&wire.Fact{Proposal: l.serial, Kind: &wire.Fact_BuildAccepted{BuildAccepted: s.accepted}})
}

// knows reports whether a build is in the ledger, or on its way there.
func (l *Leader) knows(accepted *wire.BuildAccepted) (bool, error) {
	for _, s := range l.submissions {
		if s.accepted.GetId() == accepted.GetId() {
			return true, nil
		}
	}
	_, record, err := l.config.Ledger.BuildFor(accepted)
	return record != nil, err
}

func (l *Leader) settle(outcome state.Outcome) {
	s := l.submissions[outcome.Fact.GetProposal()]
	if s == nil {
		return
	}
	delete(l.submissions, outcome.Fact.GetProposal())
	l.gate.Leave(s.user())
	if verdict := (Submitted{Verdict: outcome.Verdict, Build: outcome.Build.GetId()}); outcome.Verdict == state.Stale {
		s.reply(verdict)
	} else {
		l.host.Confirm(Witnessed, func() { s.reply(verdict) })
	}
}
