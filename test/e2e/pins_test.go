package e2e_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func put(t *testing.T, w *harness.Workspace, path string) string {
	t.Helper()
	return harness.Decode[struct{ Reference string }](t, w.JSON(0, "put", path)).Reference
}

func TestRecipesNameWhatPutStored(t *testing.T) {
	w := onShared(t)
	w.Write("tools/a^b/data", w.Salt)
	w.Write("tools/run", "#!/bin/sh\ncat data >out")
	w.Shell("chmod +x tools/run; mkdir empty; mkfifo pipe")
	project := func(tools, run, empty string) recipe {
		r := only(shell("./run", inputs{"all": tools, "data": tools + "/a^^b/data", "run": run, "empty": empty}))
		r.Outputs["run"] = run
		return r
	}
	local := w.Build(w.WriteRecipe("build.json", project("./tools", "./tools/run", "./empty")))
	tools := put(t, w, "tools")
	stored := project(tools, put(t, w, "tools/run"), put(t, w, "empty"))
	w.Shell("rm -r tools empty")
	again := w.Build(w.WriteRecipe("build.json", stored))
	sameOutputs(t, again.Outputs, local.Outputs)
	equal(t, "the step", w.Steps(again.ID)[0].How, "cached")

	generated := w.BuildFails("invalid_recipe", w.WriteRecipe("build.json", only(w.Generator(":", nil, stored))))
	contains(t, "the message", generated.Failure.Message, "give it to the generator")
	file := fmt.Sprint(len(w.Salt), ":", harness.Digest(w.Salt))
	for _, absent := range []string{"file:1:" + harness.Digest(w.Salt+"?"), "file:1" + file, "directory:" + file} {
		name := w.WriteRecipe("build.json", only(shell(": >out", inputs{"a": tools, "b": absent})))
		w.Quarry("build", name).Expect(t, 2, "build.json:", "quarry put")
		w.Quarry("pin", w.Salt, absent).Expect(t, 2)
	}
	for _, bad := range []string{"", "nothing", "pipe", "oci:.", "oci:nothing:tag"} {
		w.Quarry("put", bad).Expect(t, 2)
	}
}

func TestPinsOutlastTheRetentionTimeAndHoldUpNothingElse(t *testing.T) {
	c, w := onOwn(t, "--builders=1", "--retention=1h")
	w.Write("tools/deep/file", "tool")
	tools, gate := put(t, w, "tools"), harness.NewGate(t)
	test := testStep("echo logged; cp src results/junit.xml; mkdir out; echo release >out/file")
	test.Inputs, test.Outputs = inputs{"src": "./" + w.Write("src", "source")}, names{"out": "out"}
	release := w.Build(w.WriteRecipe("release.json", only(test)))
	running := w.Detach(w.WriteRecipe("slow.json", only(shell(gate.Then("echo slow >out"), nil))))
	for name, what := range map[string]string{"tools": tools, "v1": release.ID, "also v1": release.ID, "slow": running} {
		w.Quarry("pin", name, what).Expect(t, 0)
		w.Quarry("pin", name, what).Expect(t, 0)
	}
	w.Quarry("pin", "v1", tools).Expect(t, 2, "something else")
	w.Quarry("pin", "v2", "0123").Expect(t, 2, "no build")
	w.Quarry("pin", "", tools).Expect(t, 2)
	w.Quarry("unpin", "also v1").Expect(t, 0)
	w.Quarry("unpin", "also v1").Expect(t, 2)
	gate.Open()
	w.Wait(running)
	listed := w.JSON(0, "steps", release.ID).Stdout

	c.Process().Terminate().Expect(t, 0)
	c.Resume(t, "--retention=5s")
	for round := range 2 {
		_, digest, _ := strings.Cut(put(t, w, w.Write("later", fmt.Sprint("later", round))), ":sha256:")
		if round == 1 {
			c.Leader(t).Kill(t)
		}
		harness.Await(t, "later content to go", func() bool { return w.Quarry("cat", "sha256:"+digest).Code == 1 })
	}
	w.Wait(release.ID, "-o", "out", "--reports", "reports")
	equal(t, "the release", w.Read("out/out/file")+w.Read("reports/only/junit"), "release\nsource")
	equal(t, "its steps", w.JSON(0, "steps", release.ID).Stdout, listed)
	equal(t, "the slow build", w.Cat(w.Wait(running).Outputs["out"]), "slow\n")
	equal(t, "the tool", w.Quarry("cat", harness.Digest("tool")).Stdout, "tool")
	pins := harness.DecodeLines[struct {
		Name, Owner string
		Size        int
	}](t, w.JSON(0, "pins"))
	equal(t, "the number of pins", len(pins), 3)
	for _, pin := range pins {
		if w.Quarry("unpin", pin.Name).Expect(t, 0); pin.Owner == "" || pin.Size == 0 {
			t.Errorf("got %+v", pin)
		}
	}
	w.Quarry("wait", release.ID).Expect(t, 2)
	awaitCollection(t, c)
}

func TestOnlyItsOwnerOrAnAdminRemovesAPin(t *testing.T) {
	_, admin := onOwn(t, small()...)
	ada := admin.With(joinAs(t, admin, "ada", "user"))
	stored := put(t, ada, ada.Write("file", "text"))
	admin.Quarry("pin", "theirs", stored).Expect(t, 0)
	ada.Quarry("unpin", "theirs").Expect(t, 77, "belongs to")
	for _, remover := range []*harness.Workspace{ada, admin} {
		contains(t, "the pin", ada.JSON(0, "pin", "hers", stored).Stdout, `"owner":"ada"`)
		remover.Quarry("unpin", "hers").Expect(t, 0)
	}
}

// A backup holds the pin, and not its content.
func TestARepeatedPinLooksAtTheContent(t *testing.T) {
	_, w := onOwn(t, small()...)
	stored, backup := put(t, w, w.Write("file", "text")), t.TempDir()+"/backup"
	w.Quarry("pin", "tool", stored).Expect(t, 0)
	w.Quarry("cluster", "backup", backup).Expect(t, 0)
	w = harness.Up(t, append(small(), "--restore", backup)...).Workspace(t)
	w.Quarry("pin", "tool", stored).Expect(t, 2, "does not hold")
	contains(t, "the list", w.JSON(0, "pins").Stdout, `"lost":true`)
	put(t, w, w.Write("file", "text"))
	equal(t, "lost", harness.Decode[struct{ Lost bool }](t, w.JSON(0, "pin", "tool", stored)).Lost, false)
}
