package admission_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/leader/admission"
	"github.com/quarrylabs/quarry/internal/wire"
)

const tick = 100 * time.Millisecond

// In a model, each build is configured for some ticks, and then needs the schedulers for one.
type model struct {
	*admission.Gate
	configure, at int
	ready         []int // the ticks at which the unfinished builds need the schedulers
}

type outcome struct{ carried, refused, longest int }

func (m *model) play(ticks int, offers func(at int) int) (o outcome) {
	for end := m.at + ticks; m.at < end; m.at++ {
		line := admission.Line{Overdue: map[admission.Class]int{}}
		for _, ready := range m.ready {
			if time.Duration(m.at-ready)*tick >= m.Patience() {
				line.Overdue[admission.Class{User: fmt.Sprint(ready)}]++
			}
		}
		for i := range offers(m.at) {
			now := start.Add(time.Duration(m.at) * tick)
			if m.Check(patient(fmt.Sprint(m.at, "/", i)), admission.Pressure{Line: line}, now) != nil {
				o.refused++
				continue
			}
			m.Enter("")
			m.ready = append(m.ready, m.at+m.configure)
		}
		wait := 0
		if len(m.ready) > 0 && m.ready[0] <= m.at {
			wait, m.ready = m.at-m.ready[0], m.ready[1:]
			o.carried, o.longest = o.carried+1, max(o.longest, wait)
			m.Leave("")
			m.Finished(start)
		}
		if m.NoteApproach(time.Duration(m.configure) * tick); wait < 2 {
			wait = 0
		}
		m.Pass(tick, time.Duration(wait)*tick)
	}
	return o
}

func TestAnOverloadIsCarriedAtFullSpeedWithAShortLine(t *testing.T) {
	for _, configure := range []int{8, 80} {
		for _, times := range []int{2, 4} {
			m, offers := &model{Gate: admission.NewGate(0), configure: configure}, func(int) int { return times }
			m.play(600, offers)
			if o := m.play(2400, offers); o.carried < 2400*9/10 || o.longest > 50 {
				t.Errorf("at %d times the capacity, configured for %d ticks: %+v", times, configure, o)
			}
			half := func(at int) int { return at % 2 }
			m.play(50, half)
			if o := m.play(1000, half); o.refused > 0 || m.IsPacing() {
				t.Errorf("at half of the capacity it refused %d builds, and pacing is %v", o.refused, m.IsPacing())
			}
		}
	}
}

func TestNothingIsRefusedBelowTheCapacityThoughBuildsComeInBursts(t *testing.T) {
	m := &model{Gate: admission.NewGate(0), configure: 80}
	if o := m.play(3000, func(at int) int { return 14 * max(1-at%15, 0) }); o.refused > 0 {
		t.Errorf("at 14 builds in each 15 ticks: %+v", o)
	}
	m = &model{Gate: admission.NewGate(0), configure: 2}
	if o := m.play(3000, func(at int) int { return 2 * max(1-at%1000/100, 0) }); o.refused > 0 {
		t.Errorf("in storms of 200 builds in 10 s: %+v", o)
	}
}

func TestOnlyBuildsThatAreInTheWayMakeALineOverdue(t *testing.T) {
	ada, flood := admission.Class{User: "ada"}, admission.Class{User: "flood"}
	batch := admission.Class{User: "ada", Priority: wire.Batch}
	for _, test := range []struct {
		waiting, applicant admission.Class
		builds             int
		refused            bool
	}{
		{ada, flood, 3, false}, {ada, flood, 4, true}, {ada, admission.Class{User: "bob"}, 4, true},
		{flood, flood, 100, true}, {flood, ada, 100, false}, {flood, batch, 100, true},
		{batch, batch, 4, true}, {batch, ada, 4, false}, {ada, admission.Class{User: "ada", Priority: wire.Urgent}, 4, false},
	} {
		applicant := once(test.applicant.User)
		line := admission.Line{Overdue: map[admission.Class]int{test.waiting: test.builds}}
		applicant.Priority = test.applicant.Priority
		refusal := flooded(0, 100).Check(applicant, admission.Pressure{Line: line}, start)
		if (refusal != nil) != test.refused {
			t.Errorf("%+v: got %v", test, refusal)
		}
	}
}

func TestThePaceOfBatchBuildsOrOfAFloodLeavesPlacesForOthers(t *testing.T) {
	for priority, least := range map[wire.Priority]int{wire.Batch: 100, wire.Normal: 8} {
		gate := flooded(0, 100)
		flood := func(line admission.Line) *admission.Refusal {
			applicant := once("flood")
			applicant.Priority = priority
			return gate.Check(applicant, admission.Pressure{Line: line}, start)
		}
		flood(admission.Line{Overdue: map[admission.Class]int{{User: "flood", Priority: priority}: 100}})
		for i := 0; flood(admission.Line{}) == nil; i++ {
			if i > 100 {
				t.Fatalf("%s builds have no pace", priority.Word())
			}
		}
		for i := range least {
			if refusal := gate.Check(once(fmt.Sprint(i)), admission.Pressure{}, start); refusal != nil {
				t.Fatalf("beside a flood of %s builds, user %d: %v", priority.Word(), i, refusal)
			}
		}
	}
}

func TestAFewBuildsAreNotBlamedForADelay(t *testing.T) {
	for builds, refused := range map[int]bool{31: false, 32: true} {
		refusal := flooded(0, builds).Check(once("ada"), admission.Pressure{Line: admission.Line{Delay: time.Second}}, start)
		if (refusal != nil) != refused {
			t.Errorf("with %d builds: %v", builds, refusal)
		}
	}
}

func TestWhileACellStaysFullOnlyABuildThatEndsLetsOneIn(t *testing.T) {
	gate := flooded(0, 40)
	enters := func(delay time.Duration) bool {
		gate.Pass(time.Second, delay)
		refusal := gate.Check(once("ada"), admission.Pressure{Line: admission.Line{Delay: delay}}, start)
		if refusal == nil {
			gate.Enter("other")
		}
		return refusal == nil
	}
	const full = 300 * time.Millisecond
	if !enters(full) || enters(time.Second) {
		t.Fatal("only a long delay should begin to refuse builds")
	}
	for second := range 60 {
		if enters(full) {
			t.Fatalf("a build entered after %d s, though none has ended", second)
		}
	}
	if gate.Leave("flood"); !enters(full) || enters(full) {
		t.Error("one build that ended did not let just one in")
	}
	for range 3 {
		if !enters(0) {
			t.Error("a build was refused though the cell has time")
		}
	}
}
