package dispatcher_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

const auditsExpire = 4

func (f *farm) audit(maker string, names ...string) {
	var audits []step.Audit
	for _, want := range wants(names...) {
		want.Rerun = true
		audits = append(audits, step.Audit{Task: want.Task, Builder: maker})
	}
	f.Audit(audits, auditsExpire)
	f.pass(2 * time.Second)
}

func TestAuditsTakeFewSlotsOfAnotherBuilderAndRunOnce(t *testing.T) {
	f := newFarm(t)
	maker, other := f.addBuilder("maker", 12), f.addBuilder("other", 4)
	f.audit("maker", "a", "b", "c")
	f.wantStarted("a", "b")
	f.succeed(other)
	f.send(other, failure(f.take(other)))
	f.audit("maker", "a", "b")
	f.wantStarted("a", "b", "c")
	if len(maker.running) > 0 {
		t.Error("a builder audits its own entry")
	}
}

func TestAuditGivesWayToABuildAndStartsOver(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("maker", 1)
	f.audit("maker", "a")
	check := wants("a")
	check[0].Rerun = true
	f.submit("build", "ada", check...)
	if len(b.aborted) != 1 {
		t.Fatalf("%d leases are aborted, want the audit's", len(b.aborted))
	}
	f.send(b, failure(f.take(b)))
	f.wantAnswers("build")
	f.pass(2 * time.Second)
	f.wantStarted("a", "a")
	f.succeed(b)
	f.wantAnswers("build", "entry")
	f.pass(2 * time.Second)
	f.wantStarted("a", "a", "a")
}

func TestNewLeaderStopsAudits(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("maker", 1)
	f.audit("maker", "a")
	f.elect()
	if f.connect(b); len(b.aborted) != 1 {
		t.Fatalf("%d leases are aborted, want the audit's", len(b.aborted))
	}
}

func TestExpiredAuditsEndAndCanBeOfferedAgain(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("maker", 1)
	f.audit("maker", "a", "b")
	f.ExpireAudits(auditsExpire - 1)
	if f.pass(time.Second); len(b.aborted) != 0 {
		t.Fatal("an audit is stopped before its time")
	}
	f.ExpireAudits(auditsExpire)
	if f.pass(time.Second); len(b.aborted) != 1 {
		t.Fatalf("%d leases are aborted, want the audit's", len(b.aborted))
	}
	f.send(b, failure(f.take(b)))
	f.pass(2 * time.Second)
	f.wantStarted("a")
	f.audit("maker", "b", "a")
	f.succeed(b)
	f.pass(time.Second)
	f.wantStarted("a", "b", "a")
}

func TestWaitingAuditsHaveATotal(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("maker", 1)
	inputs := slices.Repeat([]content.Mount{{Path: "link", Node: content.Link(strings.Repeat("x", 4000))}}, 12_000) // two fit
	for _, want := range wants("a", "b", "c") {
		want.Rerun, want.Inputs = true, inputs
		f.Audit([]step.Audit{{Task: want.Task, Builder: "maker"}}, auditsExpire)
	}
	for f.pass(2 * time.Second); len(b.running) > 0; f.pass(2 * time.Second) {
		f.succeed(b)
	}
	f.wantStarted("a", "b")
}
