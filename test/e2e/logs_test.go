package e2e_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestLogsFollowAStepFromBeforeItsStartToItsFailure(t *testing.T) {
	w := onShared(t)
	early, late := harness.NewGate(t), harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", recipe{
		Steps: steps{
			"first": shell(early.Then("touch out"), nil),
			"test":  shell(`printf '\033[1m\007caf\303'; `+late.Then(`printf '\251\n'; seq 20000 >&2; false`), inputs{"in": "first^out"}),
		},
		Outputs: names{"out": "test^out"},
	}))
	follower := w.Start("logs", id, "test", "-f")
	early.Open()
	harness.Await(t, "the first words", func() bool { return follower.Stdout() == `\acaf` })
	late.Open()
	rest := "café\n" + w.Shell("seq 20000")
	equal(t, "the followed log", strings.TrimSpace(follower.Wait().Expect(t, 0).Stdout) == strings.TrimSpace(`\a`+rest), true)
	w.WaitFails("step_failed", id)
	equal(t, "the stored log", strings.TrimSpace(w.Quarry("logs", id, "test", "--raw").Expect(t, 0).Stdout) == strings.TrimSpace("\x1b[1m\a"+rest), true)
	equal(t, "a silent step's", w.Quarry("logs", id, "first").Expect(t, 0).Stdout, "")
	w.Quarry("logs", id, "absent", "-f").Expect(t, 2, "has no step")
}

func TestLogOfAWorkspaceStepHasTheReadersPaths(t *testing.T) {
	w := onShared(t)
	w.Write("src/a.c", "")
	for _, path := range []string{"/home/ada/p", "/home/bob/p"} {
		id := w.Build(w.WriteRecipe("build.json", inCheckout(path, `echo "$0/a.c: warning"`))).ID
		equal(t, "the log", w.Quarry("logs", id, "only").Expect(t, 0).Stdout, path+"/a.c: warning\n")
		equal(t, "it ran", history(w, id) == "only:ran", path == "/home/ada/p")
	}
}

func TestStepsOfOneNameAreToldApartByID(t *testing.T) {
	w := onShared(t)
	for _, name := range []string{"a", "b"} {
		w.WriteRecipe(name+".json", only(shell("echo "+name+" | tee out", nil)))
	}
	id := w.Build(w.WriteRecipe("build.json", recipe{Outputs: names{"a": "./a.json^out", "b": "./b.json^out"}})).ID
	for _, line := range w.Steps(id) {
		w.Quarry("logs", id, "only").Expect(t, 2, line.ID)
		equal(t, "the log", w.Quarry("logs", id, line.ID[:20]).Expect(t, 0).Stdout, w.Cat(line.Outputs["out"]))
	}
}

func TestGetWritesFilesAndTrees(t *testing.T) {
	w := onShared(t)
	tree := w.Build(w.WriteRecipe("build.json", only(shell("mkdir -p out/d; echo $SALT >out/d/f; ln -s d/f out/l", nil)))).Outputs["out"].Digest
	text := w.Salt + "\n"
	w.JSON(0, "get", tree, "-o", "tree")
	equal(t, "a file of the tree", w.Read("tree/l"), text)
	w.JSON(0, "get", harness.Digest(text), "-o", "file", "--as=executable")
	equal(t, "the file", w.Read("file"), text)
	w.Shell("test -x file")
	w.JSON(0, "get", tree, "-o", "listing", "--as=file")
	equal(t, "the listing", harness.Digest(w.Read("listing")), tree)
	w.Quarry("get", harness.Digest(text), "-o", "tree").Expect(t, 2, "already exists")
	w.Quarry("get", harness.Digest(text), "-o", "other", "--as=directory").Expect(t, 2, "not a directory")
	w.Quarry("get", harness.Digest("absent"+text), "-o", "other").Expect(t, 1, "missing")
}

func TestReplayRunsAStepHereWithItsInputs(t *testing.T) {
	w := onShared(t)
	w.Write("source", "first\n")
	id := w.BuildFails("step_failed", w.WriteRecipe("build.json", recipe{
		Steps: steps{
			"make": shell("tr a-z A-Z <in >out", inputs{"in": "./source"}),
			"test": shell("cat made; hostname; exit 3", inputs{"made": "make^out"}),
		},
		Outputs: names{"out": "test^out"},
	})).ID
	w.Write("source", "edited since\n")
	w.Quarry("replay", id, "test").Expect(t, 1, "FIRST\nquarry\n", "exited with code 3")
	made := harness.Decode[struct {
		harness.Build
		Same bool `json:"same_as_cluster"`
	}](t, w.JSON(0, "replay", id, "make"))
	equal(t, "the output", made.Outputs["out"].Digest, harness.Digest("FIRST\n"))
	equal(t, "the same as on the cluster", made.Same, true)

	inShell := func(id, name, script string) string {
		return strings.TrimSpace(w.Shell(fmt.Sprintf("echo '%s' | QUARRY_CONFIG='%s' '%s' replay %s %s --shell 2>/dev/null",
			script, harness.Shared(t).Config(), harness.Program(t), id, name)))
	}
	equal(t, "in a shell", inShell(id, "test", "pwd; cat made; echo $SALT"), "/build\nFIRST\n"+w.Salt)
	w.Write("src/a.c", "")
	id = w.BuildFails("step_failed", w.WriteRecipe("build.json", inCheckout("/home/ada/p", "false"))).ID
	equal(t, "in a workspace", inShell(id, "only", "pwd; ls .."), "/home/ada/p/build\na.c\nbuild")
}
