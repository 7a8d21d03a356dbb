package rejoin

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

var (
	own, longer = raftlog.Position{Term: 5, Index: 10}, raftlog.Position{Term: 5, Index: 20}

	// What peers say. nil is a peer that is silent.
	sound    = &wire.PeerStanding{Term: 5, Last: own.Wire()}
	ahead    = &wire.PeerStanding{Term: 6, Last: longer.Wire()}
	led      = &wire.PeerStanding{Term: 5, Last: own.Wire(), Led: true}
	empty    = &wire.PeerStanding{Doubted: true}
	founding = &wire.PeerStanding{Doubted: true, Founds: true, Incarnation: 1 << 60}

	// What witnesses say.
	refilled  = &wire.Attestation{Term: 5, Position: own.Wire(), Refilled: true}
	restarted = &wire.Attestation{Term: 5, Position: own.Wire()}
	knowing   = &wire.Attestation{Term: 5, Position: longer.Wire(), Refilled: true, Ledger: 7}
	relisted  = &wire.Attestation{Term: 5, Position: own.Wire(), Refilled: true, Revision: 1}
	blank     = &wire.Attestation{Doubted: true}
)

// A scene is what one of three schedulers hears, unchanged for as long as it runs.
type scene struct {
	doubt     provenance.Doubt
	founds    bool
	peers     [2]*wire.PeerStanding
	witnesses [3]*wire.Attestation
}

type (
	peers     = [2]*wire.PeerStanding
	witnesses = [3]*wire.Attestation
)

const never = 5 * time.Minute

// run returns once the gate supports the node's own log, or at never.
func (s scene) run() (*Gate, View) {
	v := View{Doubt: s.doubt, Votes: true, Founds: s.founds}
	if s.doubt != provenance.Empty {
		v.Term, v.Last = own.Term, own
	}
	for i, standing := range s.peers {
		v.Peers = append(v.Peers, Peer{Name: string(rune('A' + i)), Votes: true, Heard: standing != nil, Answer: standing})
	}
	var g *Gate
	var replies []func()
	g = New(provenance.HighWater{}, rand.New(rand.NewPCG(1, 1)), 0, func(name string, told *wire.Attestation) {
		if w := s.witnesses[name[0]-'x']; w != nil {
			replies = append(replies, func() {
				g.Note(name, &wire.Attestation{
					Term: max(w.Term, told.Term), Position: w.Position, Revision: w.Revision, Doubted: w.Doubted, Refilled: w.Refilled, Ledger: w.Ledger,
				})
			})
		}
	})
	g.Arrange(0, []string{"x", "y", "z"}, s.doubt, 0)
	for ; v.Now < never; v.Now += 50 * time.Millisecond {
		for _, reply := range replies {
			reply()
		}
		replies = nil
		g.Tick(v)
		if g.Decide(v); g.Supports(v.Last, v.Doubt) {
			break
		}
	}
	return g, v
}

func TestWhenANodeMayVote(t *testing.T) {
	const atOnce, byFence, unchecked = 0, 50 * time.Second, patience
	for name, test := range map[string]struct {
		scene
		after   time.Duration
		waiting string
	}{
		"all answer":                           {scene{peers: peers{sound, sound}, witnesses: witnesses{restarted, restarted, restarted}}, atOnce, ""},
		"refilled witnesses stand in":          {scene{peers: peers{sound}, witnesses: witnesses{refilled, refilled}}, byFence, ""},
		"one of two witnesses may be old":      {scene{peers: peers{sound}, witnesses: witnesses{refilled, restarted}}, unchecked, ""},
		"a blank witness vouches for nothing":  {scene{peers: peers{sound}, witnesses: witnesses{refilled, blank}}, unchecked, ""},
		"no majority is in touch":              {scene{witnesses: witnesses{refilled, refilled, refilled}}, never, "waits for A, B"},
		"the only peer is in doubt":            {scene{peers: peers{empty}, witnesses: witnesses{refilled, refilled, refilled}}, never, "waits for B"},
		"a leader will admit it":               {scene{peers: peers{led}, witnesses: witnesses{refilled, refilled, refilled}}, never, "restarted"},
		"a witness knows of more":              {scene{peers: peers{sound}, witnesses: witnesses{knowing}}, never, "witnessed entry 20"},
		"a witness knows of a newer list":      {scene{peers: peers{sound, sound}, witnesses: witnesses{refilled, refilled, relisted}}, never, "newer list"},
		"a copy, with a peer away":             {scene{doubt: provenance.Copied, peers: peers{sound}, witnesses: witnesses{refilled, refilled, refilled}}, never, "is a copy"},
		"a copy, and the others can elect":     {scene{doubt: provenance.Copied, peers: peers{sound, sound}, witnesses: witnesses{refilled, refilled, refilled}}, never, "for a leader"},
		"a copy, and the others cannot":        {scene{doubt: provenance.Copied, peers: peers{sound, empty}, witnesses: witnesses{refilled, refilled}}, atOnce, ""},
		"founding":                             {scene{doubt: provenance.Empty, founds: true, peers: peers{founding, founding}, witnesses: witnesses{blank, blank, blank}}, atOnce, ""},
		"founding without its own permit":      {scene{doubt: provenance.Empty, peers: peers{founding, founding}, witnesses: witnesses{blank, blank, blank}}, never, "overrule"},
		"founding without a peer's permit":     {scene{doubt: provenance.Empty, founds: true, peers: peers{founding, empty}, witnesses: witnesses{blank, blank, blank}}, never, "overrule"},
		"founding with a witness away":         {scene{doubt: provenance.Empty, founds: true, peers: peers{founding, founding}, witnesses: witnesses{blank, blank}}, never, "waits for z"},
		"founding beside a witness that knows": {scene{doubt: provenance.Empty, founds: true, peers: peers{founding, founding}, witnesses: witnesses{blank, blank, restarted}}, never, "witnessed entry 10"},
	} {
		g, v := test.run()
		if v.Now < test.after || v.Now > test.after+grace/2 {
			t.Errorf("%s: it took %v, not %v", name, v.Now, test.after)
		}
		if waiting := g.Waiting(v); !strings.Contains(waiting, test.waiting) || (waiting == "") != (test.waiting == "") {
			t.Errorf("%s: it says %q, not %q", name, waiting, test.waiting)
		}
		if newEpoch := g.Term()>>epochBits > 0; v.Now < never && newEpoch != (test.after != atOnce || test.founds) {
			t.Errorf("%s: it joined in term %#x", name, g.Term())
		}
	}
}

func TestVoteGoesOnlyToALogThatHasWhatAPeerHad(t *testing.T) {
	g, _ := scene{peers: peers{ahead, sound}, witnesses: witnesses{restarted, restarted, restarted}, doubt: provenance.Copied}.run()
	if g.Admit(longer); g.Reached(own) || !g.Reached(longer) || g.Supports(longer, provenance.Copied) || !g.Supports(longer, provenance.None) {
		t.Error("an admitted node supports a short log, or votes while in doubt")
	}
	if !g.MayHaveVoted(longer.Term) || g.MayHaveVoted(longer.Term+1) {
		t.Errorf("it may have voted up to term %d", g.Term())
	}
}

func TestEntryOfAnotherLedgerHoldsNobodyBack(t *testing.T) {
	g, _ := scene{doubt: provenance.Empty, witnesses: witnesses{knowing}}.run()
	g.Admit(own)
	if g.Belong(raftlog.Identity(knowing.GetLedger())); g.Reached(own) {
		t.Error("it forgot an entry of its own ledger")
	}
	if g.Belong(8); !g.Reached(own) {
		t.Error("it waits for an entry of another ledger")
	}
}

func TestOverruleNeedsAMajorityAndThePresentList(t *testing.T) {
	for want, s := range map[string]scene{
		"no majority": {doubt: provenance.Empty},
		"outdated":    {doubt: provenance.Empty, peers: peers{empty}, witnesses: witnesses{relisted}},
	} {
		if g, v := s.run(); g.Overrule(v) == nil || !strings.Contains(g.Overrule(v).Error(), want) {
			t.Errorf("got %v, not %q", g.Overrule(v), want)
		}
	}
	g, v := scene{doubt: provenance.Empty, peers: peers{sound}, witnesses: witnesses{knowing}}.run()
	err := g.Overrule(v)
	if g.Note("x", knowing); err != nil || !g.Supports(own, v.Doubt) || g.Supports(v.Last, v.Doubt) {
		t.Errorf("it does not go on with the longest log in reach: %v", err)
	}
}

func TestWhichDisksAPermitCovers(t *testing.T) {
	g, _ := scene{doubt: provenance.Empty}.run()
	for d, covering := range map[Disk]string{
		{Doubt: provenance.Empty}:         "found move",
		{provenance.Empty, own, own}:      "move", // it was catching up
		{provenance.Copied, own, own}:     "move",
		{provenance.RolledBack, own, own}: "move",
		{provenance.Foreign, own, own}:    "found move",
		{provenance.Restored, own, own}:   "found move",
		{provenance.None, own, own}:       "",
		{Doubt: provenance.Damaged}:       "move",
	} {
		for _, permit := range []cluster.Permit{cluster.NoPermit, cluster.PermitFound, cluster.PermitMove} {
			if want := permit != cluster.NoPermit && strings.Contains(covering, string(permit)); g.Founds(permit, d) != want {
				t.Errorf("%+v with the permit %q: want %t", d, permit, want)
			}
		}
	}
	if g.Arrange(1, nil, provenance.Empty, 0); g.Founds(cluster.PermitFound, Disk{Doubt: provenance.Empty}) {
		t.Error("a later list founds")
	}
}

func TestDroppedTicksDoNotCountWhileTheMajorityIsLost(t *testing.T) {
	const tick = 50 * time.Millisecond
	g := New(provenance.HighWater{}, rand.New(rand.NewPCG(1, 1)), 0, func(string, *wire.Attestation) {})
	g.Arrange(0, []string{"x", "y", "z"}, provenance.None, 0)
	v := View{Votes: true, Term: own.Term, Last: own, Peers: []Peer{{Name: "A", Votes: true, Answer: sound}, {Name: "B", Votes: true}}}
	run := func(inTouch bool, span, lag time.Duration) {
		v.Peers[0].Heard = inTouch
		for end := v.Now + span; v.Now < end; v.Now += tick {
			g.Tick(v)
			g.Decide(v)
			g.Lag(lag)
		}
	}
	run(true, time.Second, 0)
	run(false, time.Minute, tick)
	if run(true, patience-2*time.Second, 0); g.Joined() {
		t.Error("it went on before a majority had been in touch for long enough")
	}
	if run(true, 2*time.Second, 0); !g.Joined() {
		t.Error("it did not go on")
	}
}
