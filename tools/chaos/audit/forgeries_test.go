package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// These records are written by hand, since a short run may not draw what they hold.

type events = []record.Event

// during places an event, in seconds.
func during(from, to float64, e record.Event) record.Event {
	e.Start, e.End = time.UnixMilli(int64(1e6+from*1000)), time.UnixMilli(int64(1e6+to*1000))
	return e
}

func built(id string, job workload.Job, failure string) record.Event {
	state, exit := record.Succeeded, 0
	if failure != "" {
		state, exit = record.Failed, record.ExitFailed
	}
	job.Key = id
	return record.Event{Op: record.OpBuild, Job: &job, Exit: exit, Stdout: fmt.Sprintf(
		`{"id": %q, "state": %q, "outputs": {"o1": {"digest": %[1]q}}, "failure": {"name": %[3]q, "message": %q}}`,
		id, state, failure, job.Name()+" 7 failed")}
}

func listed(steps string) record.Event {
	return during(4, 5, record.Event{Op: record.OpSteps, Subject: "one", Stdout: steps})
}

// A forgery changes a sound record, and the judge must then say what it did not say before.
type forgery struct {
	evidence string
	doctor   func(events) events
}

func edit(at int, change func(*record.Event)) func(events) events {
	return func(all events) events {
		change(&all[at])
		return all
	}
}

func adding(more ...record.Event) func(events) events {
	return func(all events) events { return append(all, more...) }
}

func expectCaught(t *testing.T, clocks Clocks, sound func() events, forgeries ...forgery) {
	t.Helper()
	for i, f := range forgeries {
		says := func(v Violation) bool { return strings.Contains(v.Evidence, f.evidence) }
		if found := Judge(sound(), clocks).Violations; slices.ContainsFunc(found, says) {
			t.Errorf("the sound record gives %q: %v", f.evidence, found)
		}
		if found := Judge(f.doctor(sound()), clocks).Violations; !slices.ContainsFunc(found, says) {
			t.Errorf("forgery %d does not give %q: %v", i, f.evidence, found)
		}
	}
}

func TestRulesOnPinsAndStoredContent(t *testing.T) {
	job := workload.Job{Shape: workload.Rooted}
	lost := func(second float64, op record.Op, subject string, exit int) func(events) events {
		return adding(during(second, second, record.Event{Op: op, Subject: subject, Exit: exit, Args: []string{"lost"}}))
	}
	expectCaught(t, Clocks{Retention: time.Minute}, func() events {
		return events{
			during(200, 200, record.Event{Op: record.OpPins, Stdout: `{"name": "image"} {"name": "build"}`}),
			during(400, 400, record.Event{Op: record.OpPins, Stdout: `{"name": "image"}`}),
			during(0, 1, record.Event{Op: record.OpPut, Job: &job, Stdout: `{"reference": "directory:1:sha256:a"}`}),
			during(0, 1, record.Event{Op: record.OpPut, Job: &job, Stdout: `{"reference": "directory:1:sha256:b"}`}),
			during(1, 2, built("one", workload.Job{}, "")),
			during(3, 4, record.Event{Op: record.OpPin, Subject: "directory:1:sha256:a", Args: []string{"image"}}),
			during(3, 4, record.Event{Op: record.OpPin, Subject: "one", Args: []string{"build"}}),
			during(300, 301, record.Event{Op: record.OpUnpin, Subject: "build"}),
			during(302, 302, record.Event{Op: record.OpWait, Subject: "one", Exit: 2, Args: []string{"lost"}}),
			during(61, 61, record.Event{Op: record.OpCat, Subject: "sha256:b", Exit: 1, Args: []string{"lost"}}),
		}
	},
		forgery{"wait lost", lost(299, record.OpWait, "one", record.ExitUsage)},
		forgery{"cat lost", lost(299, record.OpCat, "sha256:a", record.ExitFailed)},
		forgery{"cat lost", lost(299, record.OpCat, job.Mark().Digest, record.ExitFailed)},
		forgery{"cat lost", lost(59, record.OpCat, "sha256:b", record.ExitFailed)},
		forgery{"build lost", lost(299, record.OpBuild, "directory:1:sha256:a", record.ExitUsage)},
		forgery{"missing or lost", edit(0, func(e *record.Event) { e.Stdout = `{"name": "image"}` })},
		forgery{"missing or lost", edit(1, func(e *record.Event) { e.Stdout = `{"name": "image", "lost": true}` })},
		forgery{"was removed", edit(1, func(e *record.Event) { e.Stdout += `{"name": "build"}` })},
	)
}

func TestABriefBuildShortensOnlyItsOwnTime(t *testing.T) {
	lost := func(second float64, op record.Op, subject string, exit int) record.Event {
		return during(second, second, record.Event{Op: op, Subject: subject, Exit: exit, Args: []string{"lost"}})
	}
	brief := workload.Job{Retain: 10 * time.Second}
	expectCaught(t, Clocks{Retention: time.Minute}, func() events {
		return events{
			during(0, 1, built("brief", brief, "")), during(0, 1, built("one", workload.Job{}, "")),
			lost(11, record.OpWait, "brief", record.ExitUsage), lost(11, record.OpCat, "brief", record.ExitFailed),
		}
	},
		forgery{"wait lost", adding(lost(9, record.OpWait, "brief", record.ExitUsage))},
		forgery{"cat lost", adding(lost(9, record.OpCat, "brief", record.ExitFailed))},
		forgery{"cat lost", adding(listed(`{"outputs": {"shared": {"digest": "brief"}}}`))},
		forgery{"cat lost", adding(during(2, 3, record.Event{Op: record.OpPin, Subject: "brief", Args: []string{"a"}}))},
	)
}

func TestOnlyAFetchWithNoGoodURLMayFail(t *testing.T) {
	expectCaught(t, Clocks{}, func() events {
		return events{during(0, 1, built("one", workload.Job{Shape: workload.Fetching, DeadEnd: true}, "fetch_failed"))}
	},
		forgery{"failed with", edit(0, func(e *record.Event) { e.Job.DeadEnd = false })},
		forgery{"failed with", edit(0, func(e *record.Event) { e.Stdout = built("one", *e.Job, "timeout").Stdout })},
	)
}

func TestOnlyTwentyNoticesExcuseTheLimitOfHandBacks(t *testing.T) {
	const blamed = "failed with {Name:limit_exceeded"
	expectCaught(t, Clocks{}, func() events {
		build := built("one", workload.Job{}, "limit_exceeded")
		build.Stdout = strings.Replace(build.Stdout, "7 failed", "20 builders in turn left", 1)
		notices := record.Event{Op: record.OpFault, Args: slices.Repeat([]string{record.Notice}, 20)}
		return events{during(5, 9, build), during(6, 8, notices)}
	},
		forgery{blamed, edit(0, func(e *record.Event) { e.Stdout = built("one", *e.Job, "limit_exceeded").Stdout })},
		forgery{blamed, edit(1, func(e *record.Event) { e.Args = e.Args[1:] })},
		forgery{blamed, edit(1, func(e *record.Event) { *e = during(1, 4, *e) })},
	)
}

func TestRulesOnSuperseding(t *testing.T) {
	expectCaught(t, Clocks{}, func() events {
		job := workload.Job{User: "ada", Group: "main"}
		return events{during(5, 8, built("one", job, "cancelled")), during(7, 9, built("two", job, ""))}
	},
		forgery{"by nobody", edit(1, func(e *record.Event) { e.Job.User = "bob" })},
		forgery{"by nobody", edit(1, func(e *record.Event) { e.Job.Group = "other" })},
		forgery{"by nobody", edit(1, func(e *record.Event) { *e = during(3, 4, *e) })},
		forgery{"by nobody", edit(1, func(e *record.Event) { *e = during(9, 10, *e) })},
		forgery{"by nobody", func(all events) events { return append(all, during(3, 4, all[1])) }}, // only a repeat
	)
}

func TestRulesOnReports(t *testing.T) {
	job := workload.Job{Shape: workload.Coin}
	report := func(text string) map[string]workload.File {
		return map[string]workload.File{"coin/verdict": workload.Describe(workload.KindFile, job.Name()+text)}
	}
	listing := func(attempts int, text string) string {
		return fmt.Sprintf(`{"how": "failed", "attempts": %d, "reports": {"verdict": {"digest": %q}}}`,
			attempts, report(text)["coin/verdict"].Digest)
	}
	expectCaught(t, Clocks{}, func() events {
		failed := during(0, 1, built("one", job, "step_failed"))
		failed.Final, failed.Reports = true, report(" 7 failed\n")
		return events{failed, listed(listing(3, " 7 failed\n"))}
	},
		forgery{`wrote the report "`, edit(0, func(e *record.Event) { e.Reports = nil })},
		forgery{`wrote the report "`, edit(0, func(e *record.Event) { e.Reports = report(" 8 failed\n") })},
		forgery{"wrote the report sha256", edit(1, func(e *record.Event) { e.Stdout = listing(3, " 8 failed\n") })},
		forgery{"allows 3 attempts", edit(1, func(e *record.Event) { e.Stdout = listing(2, " 7 failed\n") })},
		forgery{"allows 3 attempts", edit(1, func(e *record.Event) { e.Stdout = listing(4, " 7 failed\n") })},
	)
}

func TestOnlyAnUpgradeOrCollectionAllowsAnotherResult(t *testing.T) {
	job, upgrade := workload.Job{Shape: workload.Witness}, record.Event{Op: record.OpFault, Args: []string{record.Upgrade}}
	expectCaught(t, Clocks{}, func() events {
		return events{upgrade, during(0, 1, built("one", job, "")), during(2, 3, built("two", job, ""))}
	},
		forgery{"other outputs", edit(0, func(e *record.Event) { e.Args = []string{"kill"} })},
		forgery{"other outputs", adding(during(4, 5, built("three", job, "")))},
	)
	check := job
	check.Check = true
	listing := func(recorded time.Time) string { return `{"recorded": "` + recorded.Format(time.RFC3339) + `"}` }
	expectCaught(t, Clocks{}, func() events {
		passed := during(2, 3, built("one", check, ""))
		return events{upgrade, passed, listed(listing(passed.End))}
	},
		forgery{"must fail", edit(0, func(e *record.Event) { e.Args = []string{"kill"} })},
		forgery{"must fail", edit(2, func(e *record.Event) { e.Stdout = listing(time.Unix(1, 0)) })},
	)
	job.Varying = true
	expectCaught(t, Clocks{Retention: time.Minute}, func() events {
		return events{during(0, 1, built("one", job, "")), during(60, 61, built("two", job, ""))}
	},
		forgery{"other outputs", edit(1, func(e *record.Event) { *e = during(58, 59, *e) })},
		forgery{"failed with", adding(during(200, 201, built("three", job, "nondeterministic")))},
	)
}

func TestRulesOnGateways(t *testing.T) {
	job := workload.Job{}
	files := func(tag string) map[string]workload.File {
		return job.ActionFiles(map[string]workload.File{"o1": {Text: job.Name() + " " + tag + " 1\n"}})
	}
	expectCaught(t, Clocks{}, func() (all events) {
		for i, op := range []record.Op{record.OpForge, record.OpExecute, record.OpLookUp} {
			e := record.Event{Op: op, Job: new(job), Final: i == 2, Files: files("a"), Stdout: `{"code": "OK"}`}
			all = append(all, during(float64(i), float64(i), e))
		}
		all[0].Files, all[0].Stdout = nil, `{"code": "PermissionDenied"}`
		return all
	},
		forgery{"want one of", edit(0, func(e *record.Event) { e.Stdout = `{"code": "OK"}` })},
		forgery{"want one of", edit(1, func(e *record.Event) { e.Stdout = `{"code": "Internal"}` })},
		forgery{" names ", edit(2, func(e *record.Event) { delete(e.Files, "o4") })},
		forgery{" names ", edit(2, func(e *record.Event) { e.Files["o2"] = files("b")["o2"] })},
		forgery{"other outputs", edit(2, func(e *record.Event) { e.Files = files("b") })},
		forgery{"no hit", edit(2, func(e *record.Event) { e.Files, e.Stdout = nil, `{"code": "NotFound"}` })},
		forgery{"cached failure", edit(2, func(e *record.Event) {
			e.Job.Flaw, e.Stdout = "step_failed", `{"code": "OK", "exit_code": 3, "cached": true}`
		})},
	)
}

func ran(job workload.Job, step int, builder string, from, to float64) record.Event {
	return during(from, to, record.Event{Op: record.OpRun, Site: builder, Args: []string{job.Name(), fmt.Sprint(step)}})
}

func TestOnlyALawfulBackupExcusesASecondRun(t *testing.T) {
	job := workload.Job{Shape: workload.Timed, Revision: 2, Seconds: 2}
	expectCaught(t, Clocks{}, func() events {
		return events{
			during(0, 60, record.Event{Op: record.OpCount, Runs: 3, Slots: 4}),
			during(1, 31, record.Event{Op: record.OpFault, Subject: "builder", Args: []string{record.Starving, "a"}}),
			ran(job, 0, "b", 17, 19), ran(job, 0, "a", 16, 19), ran(job, 1, "b", 2, 4),
			during(2, 20, built("one", job, "")),
		}
	},
		forgery{"have a reason", edit(0, func(e *record.Event) { e.Runs++ })},
		forgery{"have a reason", edit(0, func(e *record.Event) { e.Runs = 1 })},
		forgery{"ran 2 times", edit(1, func(e *record.Event) { e.Subject = "all" })},
		forgery{"ran 2 times", edit(1, func(e *record.Event) { e.Args[1] = "c" })},
		forgery{"ran 2 times", edit(2, func(e *record.Event) { *e = during(6, 8, *e) })},
		forgery{"ran 2 times", edit(2, func(e *record.Event) { e.Site = "a" })},
		forgery{"ran 3 times", adding(ran(job, 0, "c", 18, 19))},
		forgery{"were seen", func(all events) events { return slices.Delete(all, 2, 5) }},
	)
}

func TestRulesOnPrioritiesAndMemory(t *testing.T) {
	batch := workload.Job{Run: "batch", Shape: workload.Timed, Revision: 2, Seconds: 20, Priority: "batch"}
	normal := workload.Job{Run: "normal", Shape: workload.Timed, Revision: 3, Seconds: 1, Mebibytes: 600}
	expectCaught(t, Clocks{}, func() events {
		return events{
			during(0, 60, record.Event{Op: record.OpCount, Runs: 7, Slots: 2}),
			during(0, 0, built("batch", batch, "")), during(1, 1, built("normal", normal, "")),
			ran(normal, 0, "a", 1, 2), ran(normal, 1, "a", 3, 4), ran(normal, 2, "a", 4, 5),
			ran(batch, 0, "a", 0, 20), ran(batch, 1, "a", 0, 1), ran(batch, 1, "a", 2, 3), ran(batch, 1, "a", 5, 25),
		}
	},
		forgery{"ran 4 times", adding(ran(batch, 1, "a", 26, 46))},
		forgery{"ran 2 times", adding(ran(normal, 0, "b", 2, 3))},
		forgery{"ask for 1200 MiB", edit(5, func(e *record.Event) { *e = during(3.5, 4.5, *e) })},
		forgery{"were not stopped", func(all events) events {
			return append(all[:3], ran(batch, 0, "a", 0, 20), ran(batch, 1, "a", 0, 20), ran(normal, 0, "a", 20, 21))
		}},
		forgery{"of other priorities started", func(all events) events {
			return append(all[:3], ran(normal, 0, "a", 4, 5), ran(normal, 1, "a", 5, 6), ran(normal, 2, "a", 6, 7),
				ran(batch, 0, "a", 7, 27))
		}},
	)
}
