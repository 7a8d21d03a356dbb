package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/tools/chaos/audit"
	"github.com/quarrylabs/quarry/tools/chaos/network"
	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// mustPass runs a cluster under faults for some seconds, and returns the directory of the run.
func mustPass(t *testing.T, flags ...string) string {
	t.Helper()
	struck := func(v *audit.Verdict) bool { return v.Faults >= 2 } // one comes before the check
	return mustProve(t, struck, append([]string{"run"}, flags...)...)
}

func mustProve(t *testing.T, enough func(*audit.Verdict) bool, args ...string) string {
	t.Helper()
	if testing.Short() {
		t.Skip("runs a cluster for half a minute")
	}
	t.Parallel()
	program, dir := filepath.Join(t.TempDir(), "quarry"), t.TempDir()
	if out, err := exec.Command("go", "build", "-o", program, "github.com/quarrylabs/quarry/cmd/quarry").CombinedOutput(); err != nil {
		t.Fatalf("building quarry: %v\n%s", err, out)
	}
	verdict, err := execute(t.Context(), append(args, "--quarry", program, "--dir", dir))
	if err != nil {
		t.Fatal(err)
	}
	verdict.Print(t.Output())
	if len(verdict.Violations) > 0 || !enough(verdict) {
		logs, _ := filepath.Glob(filepath.Join(dir, "cluster", "logs", "*"))
		for _, path := range logs {
			text, _ := os.ReadFile(path)
			t.Logf("%s ends:\n%s", filepath.Base(path), text[max(0, len(text)-4000):])
		}
		t.FailNow()
	}
	return dir
}

// TestPromisesHoldThroughPartitions is a short run of storms in a private network.
func TestPromisesHoldThroughPartitions(t *testing.T) {
	probe, err := network.New()
	if err != nil {
		testkit.Lacks(t, "what a private network needs ("+err.Error()+")")
	}
	probe.Close()
	mustPass(t, "--seed=1", "--duration=25s", "--clients=3", "--pause=400ms", "--builders=2", "--shared-steps=0",
		"--faults=split,one-way,partial,slow,wipe,rollback,replace")
}

func TestPromisesHoldThroughTheLossOfZones(t *testing.T) {
	mustPass(t, "--loopback", "--seed=1", "--duration=15s", "--clients=3", "--pause=400ms", "--shared-steps=0",
		"--zones=3", "--caches=6", "--faults=zone-wipe,zone-relapse")
}

func TestPromisesHoldWhileTheFarmIsDivided(t *testing.T) {
	mustPass(t, "--loopback", "--seed=1", "--duration=15s", "--clients=3", "--pause=400ms", "--shared-steps=0",
		"--mirror", "--faults=divide,kill,pause")
}

func TestPromisesHoldThroughAnUpgrade(t *testing.T) {
	next := filepath.Join(t.TempDir(), "next")
	if !testing.Short() {
		if out, err := exec.Command("go", "run", "-C", "../..", "./test/upgrade/next", next).CombinedOutput(); err != nil {
			t.Fatalf("building the next release: %v\n%s", err, out)
		}
	}
	mustPass(t, "--loopback", "--seed=1", "--duration=20s", "--clients=2", "--pause=700ms", "--shared-steps=0",
		"--upgrade-to", next, "--faults=drain,switch")
}

func TestEveryRunHasAReason(t *testing.T) {
	if _, err := os.Stat("/proc/thread-self/children"); err != nil {
		t.Skip("this kernel does not list a process's children")
	}
	mustProve(t, func(v *audit.Verdict) bool { return v.Stops > 0 }, "fleet", "--starve=0", "--builders=2", "--slots=3")
}

// TestPromisesHoldThroughFaults is a short run that needs no privileges. Its record is then doctored in one way after
// another, and the judge must notice each.
func TestPromisesHoldThroughFaults(t *testing.T) {
	dir := mustPass(t, "--loopback", "--seed=1", "--duration=20s", "--clients=4", "--shared-steps=30",
		"--faults=amnesia,blackout,flip,kill,pause,relapse,rollback,rot,truncate,wipe")
	t.Run("clock jumps", func(t *testing.T) { testClockJumps(t, filepath.Join(dir, "record.jsonl")) })
	t.Run("outages", func(t *testing.T) { testOutages(t, filepath.Join(dir, "record.jsonl")) })
	for _, forgery := range forgeries {
		t.Run(forgery.name, func(t *testing.T) {
			t.Parallel()
			events, err := record.Read(filepath.Join(dir, "record.jsonl"))
			if err != nil {
				t.Fatal(err)
			}
			for i := range events {
				forgery.doctor(&events[i])
			}
			found := audit.Judge(events, audit.Clocks{}).Violations
			if !slices.ContainsFunc(found, func(v audit.Violation) bool {
				return v.Promise == forgery.breaks && strings.Contains(v.Evidence, forgery.evidence)
			}) {
				t.Errorf("want a violation of %q that says %q; got %.2000v", forgery.breaks, forgery.evidence, found)
			}
		})
	}
}

// testOutages has a build fail by the farm's fault after two minutes, and judges it beside one outage after another.
func testOutages(t *testing.T, path string) {
	events, err := record.Read(path)
	if err != nil {
		t.Fatal(err)
	}
	failed := events[slices.IndexFunc(events, func(e record.Event) bool { return e.Op == record.OpBuild && e.Files != nil })]
	failed.End = failed.Start.Add(2 * time.Minute)
	failBuilds("no_builder")(&failed)
	for _, c := range []struct {
		role     string
		from, to time.Duration // after the submission
		excused  int
	}{
		{"builder", 0, time.Minute, 1}, {"cache", 0, time.Minute, 0}, {"builder", time.Second, time.Minute, 0},
		{"builder", -time.Hour, 59 * time.Second, 0}, {"builder", 61 * time.Second, time.Hour, 0},
	} {
		outage := record.Event{Op: record.OpOutage, Subject: c.role, Start: failed.Start.Add(c.from), End: failed.Start.Add(c.to)}
		if got := audit.Judge([]record.Event{failed, outage}, audit.Clocks{}).Excused; got != c.excused {
			t.Errorf("%+v: %d builds are excused", c, got)
		}
	}
}

var wrong = workload.Describe(workload.KindFile, "wrong")

var forgeries = []struct {
	name     string
	breaks   record.Promise
	evidence string
	doctor   func(*record.Event)
}{
	{"lost blob", record.OutputsKept, "want exit 0", final(record.OpCat, func(e *record.Event) { e.Exit = record.ExitFailed })},
	{"wrong blob", record.OutputsKept, "printed", final(record.OpCat, func(e *record.Event) { e.Blob = &wrong })},
	{"unread blob", record.OutputsKept, "not fetched", final(record.OpCat, func(e *record.Event) { e.Final = false })},
	{"wrong object", record.OutputsKept, "wrote dist/obj/3", replaceFile("dist/obj/3")},
	{"mixed attempts", record.OutputsKept, "wrote o5/tag", replaceFile("o5/tag")},
	{"another attempt's log", record.OutputsKept, "gives five the log", final(record.OpSteps, rewrite(func(s *record.Step) { s.Log = wrong.Digest }))},
	// It forges the failure too, since a short run may draw no flawed job.
	{"failed step's log lost", record.OutputsKept, wrong.Digest + " was not fetched", func(e *record.Event) {
		failBuilds("step_failed")(e)
		final(record.OpSteps, rewrite(func(s *record.Step) { s.Name, s.Log, s.How = workload.FlawedStep, wrong.Digest, "failed" }))(e)
	}},
	{"changed listing", record.Kept, "lists other steps", final(record.OpSteps, rewrite(func(s *record.Step) { s.How = "cached" }))},
	{"compiler saw other bytes", record.OutputsKept, "wrote middle", replaceFile("middle")},
	{"lost empty directory", record.OutputsKept, "wrote dist/empty", func(e *record.Event) { delete(e.Files, "dist/empty") }},
	{"overwritten entry", record.WriteOnce, wrong.Digest, final(record.OpTrace, rewrite(func(s *record.Step) {
		s.Outputs = record.Outputs{"out": {Digest: wrong.Digest}}
	}))},
	{"entry recorded again", record.WriteOnce, "the run behind", final(record.OpSteps, rewrite(func(s *record.Step) {
		s.Recorded = s.Recorded.Add(time.Nanosecond)
	}))},
	{"lost entry", record.WriteOnce, "is missing from", loseAnEntry()},
	{"unflagged conflict", record.WriteOnce, "lists none of its steps", func(e *record.Event) {
		if e.Op == record.OpConflicts {
			e.Stdout = ""
		}
		failBuilds("nondeterministic")(e)
	}},
	{"start before inputs", record.InputsFirst, "by its own log", func(e *record.Event) {
		if log, ok := e.Files["top"]; ok {
			log.Text = "1000000000.0\n"
			e.Files["top"] = log
		}
	}},
	{"late entry", record.InputsFirst, "by the trace", final(record.OpSteps, rewrite(func(s *record.Step) {
		if s.Name == "five" {
			s.Recorded = s.Recorded.Add(time.Hour)
		}
	}))},
	{"hung build", record.BuildsEnd, "hung", final(record.OpWait, func(e *record.Event) { e.Exit = record.Hung })},
	{"farm's fault", record.BuildsEnd, "cache_unavailable", failBuilds("cache_unavailable")},
	{"forked ledger", record.OldDisk, "has forked", func(e *record.Event) {
		if e.Op == record.OpStatus {
			e.Stdout = `{"nodes": [{"problem": "two histories"}]}`
		}
	}},
	{"impatient client", record.Commands, "gave up within", final(record.OpCat, func(e *record.Event) {
		e.Exit, e.Start = record.ExitUnreachable, e.End
	})},
	{"client left out", record.Commands, "worked from the same site", func(e *record.Event) {
		switch e.Op {
		case record.OpOutage:
			e.Start = e.End
		case record.OpStatus:
			e.Exit, e.End = record.ExitUnreachable, e.Start.Add(40*time.Second)
		default:
		}
	}},
	{"forgotten build", record.Kept, "want exit 0", final(record.OpWait, func(e *record.Event) {
		e.Exit, e.Stdout = record.ExitUsage, ""
	})},
	{"changed result", record.Kept, "and later", final(record.OpWait, failBuilds("timeout"))},
	{"one key, two builds", record.Kept, "now gives another", func(e *record.Event) {
		if e.Job != nil {
			e.Job.User, e.Job.Key = "ada", "key"
		}
	}},
}

// final doctors only the commands of one kind that came after the faults.
func final(op record.Op, doctor func(*record.Event)) func(*record.Event) {
	return func(e *record.Event) {
		if e.Final && e.Op == op {
			doctor(e)
		}
	}
}

// loseAnEntry takes one entry out of the trace after the faults. No record shows the loss of an entry that nobody has
// seen, so it takes one that an earlier listing had.
func loseAnEntry() func(*record.Event) {
	var seen string
	return func(e *record.Event) {
		if e.Op != record.OpTrace || e.Subject != record.AllEntries {
			return
		} else if e.Final {
			e.Stdout = strings.Replace(e.Stdout, seen+"\n", "", 1)
		} else if line, _, isWhole := strings.Cut(e.Stdout, "\n"); isWhole {
			seen = line
		}
	}
}

// rewrite doctors each line that a command printed.
func rewrite[T any](doctor func(*T)) func(*record.Event) {
	return func(e *record.Event) {
		lines, _ := record.Lines[T](*e)
		var out strings.Builder
		for i := range lines {
			doctor(&lines[i])
			_ = json.NewEncoder(&out).Encode(lines[i])
		}
		e.Stdout = out.String()
	}
}

func replaceFile(path string) func(*record.Event) {
	return func(e *record.Event) {
		if _, ok := e.Files[path]; ok {
			e.Files[path] = wrong
		}
	}
}

func failBuilds(name string) func(*record.Event) {
	return func(e *record.Event) {
		if record.Answer[record.Build](*e).State == record.Succeeded {
			e.Exit = record.ExitFailed
			rewrite(func(b *record.Build) { b.State, b.Failure.Name = record.Failed, name })(e)
		}
	}
}

// The first round's build is forgotten long before the check could ask about it.
func TestABuildThatAFaultOffersIsWaitedFor(t *testing.T) {
	mustPass(t, "--loopback", "--seed=1", "--duration=45s", "--clients=1", "--pause=2s", "--shared-steps=0",
		"--builders=2", "--retention=20s", "--faults=crashloop")
}
