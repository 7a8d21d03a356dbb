package e2e_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// The script keeps its neighbours from being one build on the cluster.
const aroundAScript = `rule copy
  command = cp $in $out
rule script
  command = sort $in > $out
build early: copy in
build sorted: script early
build late: copy sorted
`

func TestOneNinjaCommandHasOneID(t *testing.T) {
	t.Parallel()
	w := harness.Up(t, "--schedulers", "1", "--caches", "1", "--builders", "1").Workspace(t)
	ask := func(args ...string) string {
		result := w.Quarry(args...)
		result.Expect(t, 0)
		return result.Stdout
	}
	w.Write("build.ninja", aroundAScript)
	var ids [2]string
	for i := range ids {
		w.Write("in", fmt.Sprintln("version", i))
		var build harness.Build
		harness.Check(t, json.Unmarshal([]byte(ask("ninja", "--json", "--label", "job=7")), &build))
		ids[i] = build.ID
	}
	for edge, input := range map[string]string{"early": "/in changed", "late": "/sorted changed"} {
		contains(t, "why", ask("why", ids[1], edge), input)
		contains(t, "why --against", ask("why", ids[1], edge, "--against", ids[0]), input)
		contains(t, "steps", ask("steps", ids[1]), edge)
		contains(t, "the critical path", ask("timeline", ids[1]), edge)
		ask("logs", ids[1], edge)
	}
	for _, limit := range []string{"2", "0"} {
		var listed []string
		for line := range strings.Lines(ask("builds", "--json", "-n", limit)) {
			var build struct {
				ID, State string
				Ran       int
				Labels    map[string]string
			}
			harness.Check(t, json.Unmarshal([]byte(line), &build))
			listed = append(listed, fmt.Sprint(build))
		}
		const rest = " succeeded 2 map[job:7]}"
		equal(t, "builds", strings.Join(listed, ""), "{"+ids[1]+rest+"{"+ids[0]+rest)
	}
}

func TestNinjaExplainsMissesAndAdvisesAMapOnce(t *testing.T) {
	t.Parallel()
	testkit.Need(t, "/usr/bin/gcc")
	cluster := harness.Up(t, "--schedulers", "1", "--caches", "1", "--builders", "1")
	build := func(w *harness.Workspace) string {
		result := w.Quarry("ninja", "-C", "project", "--explain")
		result.Expect(t, 0)
		return result.Stderr
	}
	checkOut := func(mapped bool) *harness.Workspace {
		w, flags := cluster.Workspace(t), "-g"
		if mapped {
			flags += " -ffile-prefix-map=" + w.Path("project") + "=."
		}
		w.Write("project/a.c", "int a;\n")
		w.Write("project/b.c", "int b;\n")
		w.Write("project/build.ninja",
			"rule cc\n  command = gcc "+flags+" -c $in -o $out\nbuild a.o: cc a.c\nbuild b.o: cc b.c\n")
		return w
	}
	w := checkOut(false)
	said := build(w)
	contains(t, "a first build", said, "a.o ran on the cluster, since its output holds the checkout's path")
	equal(t, "pieces of advice", strings.Count(said, "-ffile-prefix-map="+w.Path("project")+"=. "), 1)
	w.Write("project/a.c", "int c;\n")
	contains(t, "an edit", build(w), "a.o ran on the cluster, since "+w.Path("project/a.c")+" has changed")

	said = build(checkOut(true))
	contains(t, "with the map", said, "a.o ran on the cluster, since nobody has run")
	equal(t, "pieces of advice with the map", strings.Count(said, "-ffile-prefix-map"), 0)
	contains(t, "another checkout with the map", build(checkOut(true)), "a.o is cached")
}

func TestCancelEndsANinjaCommandWhoseNewestRoundHasEnded(t *testing.T) {
	t.Parallel()
	w := harness.Up(t, "--schedulers", "1", "--caches", "1", "--builders", "1", "--slots", "2").Workspace(t)
	gate := harness.NewGate(t)
	w.Write("build.ninja", aroundAScript+"rule slow\n  command = "+gate.Then("cp $in $out")+"\nbuild slow: slow in\n")
	w.Write("quarry-hermetic.json", `[{"rule": "slow"}]`)
	w.Write("in", "text\n")
	command := w.Start("ninja")
	gate.AwaitArrival()
	harness.Await(t, "the newest round to end", func() bool {
		return strings.Contains(command.Stdout()+command.Stderr(), "sorted late")
	})
	var build struct{ ID string }
	harness.Check(t, json.Unmarshal([]byte(w.Quarry("builds", "--json", "-n", "1").Expect(t, 0).Stdout), &build))
	w.Quarry("cancel", build.ID).Expect(t, 0, "is cancelled")
	command.Wait().Expect(t, 1, "cancelled")
}

func TestANinjaCommandEndsOnlyAsItselfSays(t *testing.T) {
	t.Parallel()
	w := harness.Up(t, "--schedulers", "1", "--caches", "1", "--builders", "1").Workspace(t)
	w.Write("build.ninja", aroundAScript+`rule last
  command = touch began; for i in $$(seq 3000); do test -e verdict && break; sleep 0.1; done; grep -q good verdict
  pool = console
build last: last late
`)
	listed := func(args ...string) (build struct{ ID, State string }) {
		line := w.Quarry(append([]string{"builds", "--json", "-n", "1"}, args...)...).Expect(t, 0).Stdout
		harness.Check(t, json.Unmarshal([]byte(line), &build))
		return build
	}
	for code, verdict := range []string{"good", "bad"} {
		state := []string{"succeeded", "failed"}[code]
		w.Write("in", verdict)
		command := w.Start("ninja")
		harness.Await(t, "the last edge", func() bool { return os.Remove(w.Path("began")) == nil })
		running := listed()
		equal(t, "the state after the rounds", running.State, "accepted")
		w.Quarry("wait", running.ID).Expect(t, 2, "still runs or was killed")
		w.Quarry("cancel", running.ID).Expect(t, 2, "still runs or was killed")
		w.Write("verdict.new", verdict)
		harness.Check(t, os.Rename(w.Path("verdict.new"), w.Path("verdict")))
		command.Wait().Expect(t, code)
		harness.Check(t, os.Remove(w.Path("verdict")))
		equal(t, "the state at the end", listed().State, state)
		equal(t, "the id at the end", listed("--state", state).ID, running.ID)
		contains(t, "wait", w.Quarry("wait", "--json", running.ID).Expect(t, code).Stdout, state)
	}
}
