package main

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/audit"
	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// testClockJumps doctors a sound record. With jumps added and declared, promise 3 must get the verdict that it gets without any.
func testClockJumps(t *testing.T, path string) {
	judge := func(clocks audit.Clocks, doctors ...func([]record.Event)) (found []string) {
		events, err := record.Read(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, doctor := range doctors {
			doctor(events)
		}
		for _, v := range audit.Judge(events, clocks).Violations {
			if v.Promise == record.InputsFirst {
				found = append(found, v.Evidence)
			}
		}
		slices.Sort(found)
		return found
	}
	expect := func(what string, found []string, evidence string) {
		if !slices.ContainsFunc(found, func(text string) bool { return strings.Contains(text, evidence) }) {
			t.Errorf("%s: want a violation that says %q; got %.2000q", what, evidence, found)
		}
	}
	steady, hours := audit.Clocks{}, audit.Clocks{Jumps: time.Hour}
	if found := judge(hours, jumpBy(time.Hour)); len(found) > 0 {
		t.Errorf("declared jumps: got %.2000q", found)
	}
	expect("undeclared jumps", judge(steady, jumpBy(time.Hour)), "started at")
	expect("jumps of another size", judge(hours, jumpBy(time.Minute)), "no jump by")
	expect("jumps shorter than a build", judge(audit.Clocks{Jumps: time.Millisecond}), "cannot be told")

	for source, doctor := range map[string]func([]record.Event){"by the trace": startEarly(false), "by its own log": startEarly(true)} {
		want := judge(steady, doctor)
		expect("an early start", want, source)
		if got := judge(hours, doctor, jumpBy(time.Hour)); !slices.Equal(got, want) {
			t.Errorf("an early start %s, under jumps: got %.2000q, want %.2000q", source, got, want)
		}
	}
}

// jumpBy moves each time that a node gave by its own multiple of unit, from 45 back to 9,600 ahead.
func jumpBy(unit time.Duration) func([]record.Event) {
	jump := func(reading time.Time) time.Time {
		if reading.IsZero() {
			return reading
		}
		multiples := []int{-45, -1, 0, 1, 7, 9600}
		return reading.Add(unit * time.Duration(multiples[crc32.ChecksumIEEE([]byte(reading.String()))%uint32(len(multiples))]))
	}
	return func(events []record.Event) {
		for i := range events {
			if events[i].Op == record.OpSteps {
				rewrite(func(s *record.Step) { s.Started, s.Recorded = jump(s.Started), jump(s.Recorded) })(&events[i])
			}
			for name := range workload.Sees {
				moveStart(&events[i], name, jump)
			}
		}
	}
}

// startEarly has each last compiler start one microsecond before an input of it was recorded.
func startEarly(inLog bool) func([]record.Event) {
	return func(events []record.Event) {
		early := map[string]time.Time{} // by build
		for _, e := range events {
			lines, _ := record.Lines[record.Step](e)
			if at := slices.IndexFunc(lines, func(s record.Step) bool { return s.Name == "middle" }); at >= 0 && !lines[at].Recorded.IsZero() {
				early[e.Subject] = lines[at].Recorded.Add(-time.Microsecond)
			}
		}
		for i := range events {
			e := &events[i]
			if start, known := early[record.Answer[record.Build](*e).ID]; known && inLog {
				moveStart(e, "top", func(time.Time) time.Time { return start })
			} else if e.Op == record.OpSteps && !inLog {
				rewrite(func(s *record.Step) {
					if s.Name == "top" {
						s.Started = early[e.Subject]
					}
				})(e)
			}
		}
	}
}

func moveStart(e *record.Event, name string, move func(time.Time) time.Time) {
	log := e.Files[name]
	if started, err := workload.StartOf(log); err == nil {
		started = move(started)
		log.Text = fmt.Sprintf("%d.%09d\n", started.Unix(), started.Nanosecond())
		e.Files[name] = log
	}
}
