package e2e_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestAnOlderJobsNextCommandSupersedesNoNewerCommitsBuild(t *testing.T) {
	testkit.KnownBug(t, "older-test-supersedes-the-newer", "has cancelled the newer commit's build")
	w, gate := onShared(t), harness.NewGate(t)
	w.WriteRecipe("older/build.json", recipe{
		Steps:   steps{"test": shell("echo test >out", nil), "install": shell("echo install >out", nil)},
		Outputs: names{"test": "test^out", "install": "install^out"},
	})
	testkit.GitScriptIn(t, w.Path("older"), "git init -q; git add .; git commit -qm older; git clone -q . ../newer")
	w.WriteRecipe("newer/build.json", only(shell(gate.Then(": >out"), nil)))
	testkit.GitScriptIn(t, w.Path("newer"), "git commit -qam newer")

	w.Build("older/build.json^test", "--supersede", w.Salt)
	newer := w.Detach("newer/build.json", "--supersede", w.Salt)
	gate.AwaitArrival()
	w.Quarry("build", "older/build.json^install", "--supersede", w.Salt)
	gate.ReleaseAll()
	if harness.Decode[harness.Build](t, w.Quarry("wait", newer, "--json")).Failure.Name == "cancelled" {
		t.Error("the older job has cancelled the newer commit's build")
	}
}

func TestAKeyKeepsItsBuildWhenGitsAnswersChangeHarmlessly(t *testing.T) {
	for name, c := range map[string]struct{ file, change, symptom string }{
		"in a nested recipe":           {"p/outer.json", "git fetch -q .", "belongs to build"},
		"by a tag that describe skips": {"p/build.json", "git tag old HEAD~", "the retry has started another build"},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.KnownBug(t, "key-refused-for-gits-answers", c.symptom)
			w := onShared(t)
			w.Write("p/build.json", `{"steps": {"s": {"inputs": {".": "quarry:git:./", "project": "./"}}},
				"outputs": {"s": "s^out"}}`)
			w.Write("p/outer.json", `{"outputs": {"s": "./build.json^s"}}`)
			testkit.GitScriptIn(t, w.Path("p"),
				"git init -q; git add .; git commit -qm a; git commit -qm b --allow-empty; git tag -am v1 v1")
			first := w.Build(c.file, "--key", w.Salt)
			testkit.GitScriptIn(t, w.Path("p"), c.change)
			if w.Build(c.file, "--key", w.Salt).ID != first.ID {
				t.Error("the retry has started another build")
			}
		})
	}
}

func TestAStoppedStepsLogOutlastsItsBuilder(t *testing.T) {
	takeTurn(t)
	testkit.KnownBug(t, "logs-named-only-in-timings", "has no log of it")
	cluster := harness.Up(t, small()...)
	w, gate := cluster.Workspace(t), harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", only(shell("echo a clue; "+gate.Command(), nil))))
	harness.Await(t, "the running step's log", func() bool { return w.Quarry("logs", id, "only").Stdout != "" })
	builder := cluster.Role("builder")[0]
	builder.Signal(t, syscall.SIGSTOP) // so that it dies before it has handed the log over
	w.Cancel(id)
	builder.Kill(t)
	equal(t, "the log", w.Quarry("logs", id, "only").Expect(t, 0).Stdout, "a clue\n")
}

func TestAFailureThatABuildHasExcusedIsNotShown(t *testing.T) {
	takeTurn(t)
	testkit.KnownBug(t, "excused-failure-returned", "shows the excused failure")
	cluster := harness.Up(t, append(small(), "--retention=5s")...)
	w, gate, later := cluster.Workspace(t), harness.NewGate(t), harness.NewGate(t)
	maker := shell("if "+gate.Choice()+"; then echo made >out; else echo broken; false; fi", nil)
	first := w.Detach(w.WriteRecipe("build.json", only(maker)))
	gate.Open()
	w.Wait(first)
	w.OutlastRetention()
	restartSchedulers(t, cluster, map[string]any{"retention": "1h"})

	id := w.Detach(w.WriteRecipe("build.json", recipe{
		Steps:   steps{"only": maker, "next": shell(later.Then("cp in out"), inputs{"in": "only^out"})},
		Outputs: names{"out": "next^out"},
	}))
	rerun := gate.AwaitArrival()
	w.Quarry("put", w.Write("same", "made\n")).Expect(t, 0)
	harness.Check(t, harness.ReleaseOtherwise(rerun))
	later.AwaitArrival()
	for command, sign := range map[string]string{"logs": "broken", "why": "fail"} {
		if printed := w.Quarry(command, id, "only").Stdout; strings.Contains(printed, sign) {
			t.Errorf("%s shows the excused failure: %s", command, printed)
		}
	}
}

func TestInitNeedsNoClusterForAGoOutsideUsr(t *testing.T) {
	testkit.Need(t, "go")
	testkit.KnownBug(t, "go-init-needs-a-cluster", "QUARRY_CONFIG is not set")
	w := harness.NewWorkspace(t)
	if strings.HasPrefix(w.Shell("realpath \"$(go env GOROOT)\""), "/usr/") {
		t.Skip("this machine's Go lies in /usr")
	}
	w.Write("p/go.mod", "module example.com/p\n\ngo 1.24\n")
	w.Write("p/main.go", "package main\n\nfunc main() {}\n")
	w.Quarry("init", "-C", "p").Expect(t, 0)
}
