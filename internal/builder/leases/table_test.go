package leases

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/quarrylabs/quarry/internal/wire"
)

var image = []byte("image")

func leaseName(serial uint64) *wire.LeaseName { return &wire.LeaseName{Term: 1, Serial: serial} }

func grant(serial uint64) *wire.LeaderMessage {
	return &wire.LeaderMessage{Leases: []*wire.Lease{{Name: leaseName(serial), Image: image, Command: []byte("command")}}}
}

func abort(serial uint64) *wire.LeaderMessage {
	return &wire.LeaderMessage{Aborts: []*wire.LeaseName{leaseName(serial)}}
}

func acknowledge(serial uint64, stale bool) *wire.LeaderMessage {
	return &wire.LeaderMessage{Acknowledgements: []*wire.Acknowledgement{{Name: leaseName(serial), Stale: stale}}}
}

func success() *wire.Report {
	return &wire.Report{Outcome: &wire.Report_Success{Success: &wire.Success{}}}
}

func failure() *wire.Report {
	return &wire.Report{Outcome: &wire.Report_Failure{Failure: &wire.Failure{}}}
}

func TestNoMoreLeasesVacateThanThereAreSlots(t *testing.T) {
	table := NewTable("default", 1, 1)
	table.SetImage(image)
	want := func(serials ...uint64) {
		t.Helper()
		var got []uint64
		for _, name := range table.Next().GetStoring() {
			got = append(got, name.GetSerial())
		}
		if !slices.Equal(got, serials) {
			t.Errorf("storing %v, want %v", got, serials)
		}
	}
	for serial := range uint64(2) {
		table.Receive(grant(serial))
		table.Vacate(Name{1, serial})
	}
	want(0)
	want()
	table.Connect()
	want(0)
	table.Finish(Name{1, 0}, success())
	table.Vacate(Name{1, 1})
	want(1)
}

func TestWhatALeaseEndsWith(t *testing.T) {
	name := Name{1, 1}
	for title, c := range map[string]struct {
		events func(*Table)
		want   string
	}{
		"aborted":              {func(t *Table) { t.Receive(grant(1)); t.Receive(abort(1)); t.Finish(name, failure()) }, "CAUSE_ABORTED"},
		"aborted too late":     {func(t *Table) { t.Receive(grant(1)); t.Receive(abort(1)); t.Finish(name, success()) }, "success"},
		"aborted once failed":  {func(t *Table) { t.Receive(grant(1)); t.Finish(name, failure()); t.Receive(abort(1)) }, "failure"},
		"another image":        {func(t *Table) { t.SetImage([]byte("new")); t.Receive(grant(1)) }, "CAUSE_IMAGE_CHANGED"},
		"an unsettled image":   {func(t *Table) { t.SetImage(nil); t.Receive(grant(1)) }, "CAUSE_IMAGE_CHANGED"},
		"granted while sick":   {func(t *Table) { t.SetProblem("full"); t.Receive(grant(1)) }, "CAUSE_BUILDER"},
		"failed once sick":     {func(t *Table) { t.Receive(grant(1)); t.SetProblem("full"); t.Finish(name, failure()) }, "CAUSE_BUILDER"},
		"finished before sick": {func(t *Table) { t.Receive(grant(1)); t.Finish(name, success()); t.SetProblem("full") }, "success"},
	} {
		table := NewTable("default", 1, 1)
		table.SetImage(image)
		c.events(table)
		reports := table.Next().GetReports()
		if len(reports) != 1 {
			t.Fatalf("%s: %v", title, reports)
		}
		got := reports[0].GetFault().GetCause().String()
		if reports[0].GetSuccess() != nil {
			got = "success"
		} else if reports[0].GetFailure() != nil {
			got = "failure"
		}
		if got != c.want || reports[0].GetLease().GetCommand() != nil {
			t.Errorf("%s: %v", title, reports[0])
		}
	}
}

// A world is a runtime and a leader around one table.
type world struct {
	*rapid.T
	table   *Table
	serial  uint64
	owed    map[uint64]bool         // granted, and not acknowledged for good
	heard   map[uint64]*wire.Report // and not yet acknowledged on this stream
	first   map[uint64]*wire.Report // kept across streams
	working map[uint64]bool         // owes a Finish
	holding map[uint64]bool         // awaits Settle or Discard
}

func (w *world) apply(effects Effects) {
	for _, lease := range effects.Start {
		serial := lease.GetName().GetSerial()
		if w.holding[serial] {
			w.Fatalf("%d started twice", serial)
		}
		w.working[serial], w.holding[serial] = true, true
	}
	for _, name := range slices.Concat(effects.Stop, effects.Reupload, effects.Settle, effects.Discard) {
		if !w.holding[name.Serial] {
			w.Fatalf("an effect for %d, which the runtime does not hold", name.Serial)
		}
	}
	for _, name := range effects.Reupload {
		w.working[name.Serial] = true
	}
	for _, name := range slices.Concat(effects.Settle, effects.Discard) {
		delete(w.holding, name.Serial)
	}
}

func (w *world) send() *wire.BuilderMessage {
	message := w.table.Next()
	for _, report := range message.GetReports() {
		serial := report.GetLease().GetName().GetSerial()
		if !w.owed[serial] || w.heard[serial] != nil || (w.first[serial] != nil && w.first[serial] != report) {
			w.Fatalf("a second report for %d", serial)
		}
		w.heard[serial], w.first[serial] = report, report
	}
	return message
}

func (w *world) reconnect() {
	clear(w.heard)
	w.table.Connect()
	message := w.send()
	if named := len(message.GetRunning()); named != len(w.owed) || len(message.GetReports()) > 0 {
		w.Fatalf("restated %d of %d leases, with %d reports", named, len(w.owed), len(message.GetReports()))
	}
}

func (w *world) acknowledge(serial uint64, stale bool) {
	stale = stale && w.heard[serial].GetSuccess() != nil
	accepted := !stale && w.heard[serial].GetSuccess() != nil
	delete(w.heard, serial)
	delete(w.first, serial)
	if !stale {
		delete(w.owed, serial)
	}
	effects := w.table.Receive(acknowledge(serial, stale))
	if accepted != (len(effects.Settle) == 1) {
		w.Fatalf("accepted: %v, but settled %v", accepted, effects.Settle)
	}
	w.apply(effects)
}

func (w *world) finish(serial uint64, report *wire.Report) {
	delete(w.working, serial)
	w.table.Finish(Name{1, serial}, report)
}

func pick[V any](t *rapid.T, set map[uint64]V) uint64 {
	if len(set) == 0 {
		t.Skip()
	}
	return rapid.SampledFrom(slices.Sorted(maps.Keys(set))).Draw(t, "serial")
}

func TestEveryLeaseEndsWithOneReportInAnyOrderOfEvents(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &world{
			T: t, table: NewTable("default", 4, 1), heard: map[uint64]*wire.Report{}, first: map[uint64]*wire.Report{},
			owed: map[uint64]bool{}, working: map[uint64]bool{}, holding: map[uint64]bool{},
		}
		w.table.SetImage(image)
		t.Repeat(map[string]func(*rapid.T){
			"grant": func(*rapid.T) {
				w.serial++
				w.owed[w.serial] = true
				w.apply(w.table.Receive(grant(w.serial)))
			},
			"grant again": func(t *rapid.T) { w.apply(w.table.Receive(grant(pick(t, w.owed)))) },
			"abort":       func(t *rapid.T) { w.apply(w.table.Receive(abort(rapid.Uint64Max(w.serial).Draw(t, "serial")))) },
			"succeed":     func(t *rapid.T) { w.finish(pick(t, w.working), success()) },
			"fail":        func(t *rapid.T) { w.finish(pick(t, w.working), failure()) },
			"acknowledge": func(t *rapid.T) { w.acknowledge(pick(t, w.heard), rapid.Bool().Draw(t, "stale")) },
			"health": func(t *rapid.T) {
				w.apply(w.table.SetProblem(rapid.SampledFrom([]string{"", "", "", "full"}).Draw(t, "problem")))
			},
			"send":      func(*rapid.T) { w.send() },
			"reconnect": func(*rapid.T) { w.reconnect() },
		})
		for serial := range w.working {
			w.finish(serial, success())
		}
		w.send()
		for serial := range w.heard {
			w.acknowledge(serial, false)
		}
		if len(w.owed)+len(w.holding)+len(w.table.entries) > 0 {
			t.Fatalf("owed %v, held %v", w.owed, w.holding)
		}
	})
}

func TestLargeReportsGoOneByOneAndTooLargeOnesNever(t *testing.T) {
	table := NewTable("default", 3, 1)
	table.SetImage(image)
	output := &wire.NamedNode{Target: make([]byte, 4000)}
	for serial, bytes := range []int{batchBytes, wire.MaxResultBytes, batchBytes} {
		report := success()
		report.GetSuccess().Outputs = slices.Repeat([]*wire.NamedNode{output}, bytes/4000+1)
		table.Receive(grant(uint64(serial)))
		table.Finish(Name{1, uint64(serial)}, report)
	}
	first, second := table.Next().GetReports(), table.Next().GetReports()
	if len(first) != 1 || len(second) != 2 || second[0].GetFailure().GetName() != "limit_exceeded" || second[1].GetSuccess() == nil {
		t.Errorf("sent %d reports and then %d, or not two successes around a failure", len(first), len(second))
	}
}

func TestAChangeOfTheSystemStopsOnlyWhatStillRuns(t *testing.T) {
	table := NewTable("default", 2, 1)
	table.SetImage(image)
	table.Receive(grant(1))
	table.Receive(grant(2))
	table.Vacate(Name{1, 2})
	stopped := slices.Concat(table.Outdate(Name{1, 1}).Discard, table.Outdate(Name{1, 2}).Discard)
	if reports := table.Next().GetReports(); !slices.Equal(stopped, []Name{{1, 1}}) || len(reports) != 1 || reports[0].GetFault().GetCause() != wire.Fault_CAUSE_IMAGE_CHANGED {
		t.Errorf("stopped %v, and reported %v", stopped, reports)
	}
}

func TestTheLeaderHearsOfEachFurtherRunUnderALease(t *testing.T) {
	table := NewTable("default", 1, 1)
	table.SetImage(image)
	table.Receive(grant(1))
	for run, want := range []int{0, 1, 1} {
		table.CountExecution(Name{1, 1})
		if got := len(table.Next().GetRunning()) + len(table.Next().GetRunning()); got != want {
			t.Errorf("it was told of run %d %d times", run+1, got)
		}
	}
}

func TestANewStreamIsToldWhichProcessesRun(t *testing.T) {
	table := NewTable("default", 2, 1)
	table.SetImage(image)
	table.Receive(grant(1))
	table.Receive(grant(2))
	table.CountExecution(Name{1, 2})
	table.Next()
	table.Connect()
	if begun := table.Next().GetBegun(); len(begun) != 1 || begun[0].GetSerial() != 2 {
		t.Errorf("begun: %v", begun)
	}
}
