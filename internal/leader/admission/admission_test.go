package admission_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/leader/admission"
)

var start = time.Unix(1000, 0)

func flooded(limit, builds int) *admission.Gate {
	gate := admission.NewGate(limit)
	for range builds {
		gate.Enter("flood")
	}
	return gate
}

func TestLimitKeepsAFreedPlaceForTheLighterUser(t *testing.T) {
	gate, calm := flooded(3, 2), admission.Pressure{}
	if refusal := gate.Check(once("flood"), calm, start); refusal != nil {
		t.Fatalf("refused below the limit: %v", refusal)
	}
	gate.Enter("flood")
	if refusal := gate.Check(once("light"), calm, start); refusal == nil || refusal.RetryAfter < time.Second {
		t.Fatalf("at the limit: %v", refusal)
	}
	gate.Check(once("flood"), calm, start)
	gate.Leave("flood")
	if gate.Check(once("flood"), calm, start) == nil {
		t.Fatal("the flood took the place")
	}
	if refusal := gate.Check(once("light"), calm, start.Add(time.Second)); refusal != nil {
		t.Fatalf("the place was not kept: %v", refusal)
	}
}

func TestKeptPlaceLapses(t *testing.T) {
	gate := flooded(3, 3)
	gate.Check(once("gone"), admission.Pressure{}, start)
	gate.Check(once("flood"), admission.Pressure{}, start.Add(time.Minute))
	gate.Leave("flood")
	if refusal := gate.Check(once("flood"), admission.Pressure{}, start.Add(time.Minute)); refusal != nil {
		t.Fatal(refusal)
	}
}

func TestFloodIsRefusedFirst(t *testing.T) {
	gate := flooded(0, 100)
	for _, test := range []struct {
		user     string
		pressure admission.Pressure
		refused  bool
	}{
		{"flood", admission.Pressure{Memory: 0.5}, false},
		{"flood", admission.Pressure{Memory: 0.8}, true},
		{"light", admission.Pressure{Memory: 0.8}, false},
		{"light", admission.Pressure{Memory: 1}, true},
		{"light", admission.Pressure{LedgerWait: 2 * time.Second}, true},
		{"light", admission.Pressure{Turn: 5 * time.Second}, false},
		{"light", admission.Pressure{Turn: 5 * time.Second, WaitingBuilds: 1}, true},
		{"light", admission.Pressure{Turn: 24 * time.Second}, true},
		{"light", admission.Pressure{Behind: 4 * time.Second}, false},
		{"light", admission.Pressure{Behind: 5 * time.Second}, true},
		{"light", admission.Pressure{NoRoom: "full"}, true},
		{"flood", admission.Pressure{WaitingBuilds: 100, Standing: time.Second, Drain: time.Hour}, false},
		{"flood", admission.Pressure{WaitingBuilds: 100, Standing: time.Minute, Drain: time.Hour}, true},
		{"light", admission.Pressure{WaitingBuilds: 1, Standing: time.Minute, Drain: time.Hour}, false},
	} {
		if refusal := gate.Check(once(test.user), test.pressure, start); (refusal != nil) != test.refused {
			t.Errorf("%s under %+v: got %v", test.user, test.pressure, refusal)
		}
	}
}

func TestManyWaitingBuildsAreNoOverload(t *testing.T) {
	gate := admission.NewGate(0)
	for i := range 10_000 {
		gate.Enter(fmt.Sprint("user", i%50))
	}
	if refusal := gate.Check(once("user0"), admission.Pressure{Memory: 0.8, WaitingBuilds: 200, Standing: time.Hour, Drain: time.Hour}, start); refusal != nil {
		t.Fatal(refusal)
	}
}

// once is a build whose client does not come back by itself.
func once(user string) admission.Applicant { return admission.Applicant{ID: rand.Text(), User: user} }

func patient(user string) admission.Applicant {
	return admission.Applicant{ID: user, User: user, Terms: admission.Terms{Returns: true}}
}

func TestRefusedBuildsEnterInTheOrderInWhichTheyCame(t *testing.T) {
	gate, calm, later := flooded(1, 1), admission.Pressure{}, start.Add(time.Second)
	gate.Check(once("gone"), calm, start)
	gate.Check(patient("first"), calm, start)
	gate.Check(patient("second"), calm, later)
	gate.Leave("flood")
	if gate.Check(once("newcomer"), calm, later) == nil || gate.Check(patient("second"), calm, later) == nil {
		t.Fatal("a later build took the place")
	}
	for _, applicant := range []admission.Applicant{patient("first"), patient("second"), once("newcomer")} {
		if refusal := gate.Check(applicant, calm, later); refusal != nil {
			t.Fatalf("%s: %v", applicant.User, refusal)
		}
	}
}

func TestALackOfSlotsRefusesNoHitsAndCountsTheTimeWaited(t *testing.T) {
	gate, full := admission.NewGate(0), admission.Pressure{Turn: 9 * time.Second, PerTurn: time.Second}
	refusal := gate.Check(patient("first"), full, start)
	if refusal == nil || !refusal.ForSlots {
		t.Fatalf("got %v", refusal)
	}
	cached, later := once("cached"), start.Add(refusal.RetryAfter)
	cached.AllHits = true
	if gate.Check(cached, full, start) != nil || gate.Check(once("newcomer"), full, later) == nil {
		t.Fatal("only the cached build should enter")
	}
	if refusal := gate.Check(patient("first"), full, later); refusal != nil {
		t.Fatal(refusal)
	}
}

func TestBuildsThatWaitForSlotsHoldNoPlaceUnderTheLimit(t *testing.T) {
	gate, full := flooded(5, 2), admission.Pressure{Turn: time.Minute, PerTurn: time.Second}
	for i := range 10 {
		gate.Check(patient(fmt.Sprint("user", i)), full, start)
	}
	cached, later := once("cached"), start.Add(time.Second)
	if refusal := gate.Check(cached, full, later); refusal == nil || !refusal.ForSlots {
		t.Fatalf("with 2 of 5 builds unfinished, got %v", refusal)
	}
	cached.AllHits = true
	if refusal := gate.Check(cached, full, later); refusal != nil {
		t.Fatal(refusal)
	}
}
