package e2e_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

const withAnswers = `{"steps": {"s": {"inputs": {".": "quarry:git:./", "project": "./"}%s}}, "outputs": {"s": "s^out"}}`

// endless is the rest of a step that runs until it is cancelled.
const endless = `, "run": ["sleep", "600"], "outputs": {"out": "out"}`

func TestAKeyFollowsTheDepthOfItsOwnHistory(t *testing.T) {
	_, w := onOwn(t, small()...)
	w.Write("origin/build.json", fmt.Sprintf(withAnswers, ""))
	testkit.GitScriptIn(t, w.Path("origin"), `git init -q; git add .; git commit -qm 1; git commit --allow-empty -qm 2
		git branch other $(git commit-tree -p HEAD~ -m other HEAD^{tree}); git clone -q --depth 1 "file://$PWD" ../p`)
	job := func(script string) harness.Build {
		testkit.GitScriptIn(t, w.Path("p"), script)
		return w.Build("p/build.json", "--key", "job")
	}
	shallow := job(":")
	equal(t, "the build after a fetch of another branch", job("git fetch -q --depth 1 origin other").ID, shallow.ID)
	if full := job("git fetch -q --unshallow"); full.Outputs["s"].Digest == shallow.Outputs["s"].Digest {
		t.Error("the full clone got the answers of the shallow one")
	}
}

func TestRetriesAfterATagNameOneBuild(t *testing.T) {
	_, w := onOwn(t, small()...)
	w.Write("p/build.json", fmt.Sprintf(withAnswers, endless))
	job := func(script string) string {
		testkit.GitScriptIn(t, w.Path("p"), script)
		return w.Detach("p/build.json", "--key", "job", "--again", "--supersede", "main")
	}
	first := job("git init -q; git add .; git commit -qm a")
	second := job("git tag -am v1 v1")
	w.WaitFails("cancelled", first)
	equal(t, "the next retry's build", job(":"), second)

	// A failed build still gives way, to the same request and to another.
	for _, change := range []string{":", "put edit"} {
		w.Cancel(second)
		w.WaitFails("cancelled", second)
		next := job(change)
		if next == second {
			t.Fatalf("after %q the key names the cancelled build", change)
		}
		second = next
	}
	w.Cancel(second)
}

func TestARetriedTestSupersedesWhatCameBeforeIt(t *testing.T) {
	w := suiteCase{cmake: "add_test(NAME slow COMMAND sleep 600)"}.write(t)
	group := rand.Text()
	startTesting := func(events string) *harness.Process {
		command := w.Start("test", "p/build.json", "--key", group, "--again", "--supersede", group, "--events", events)
		harness.Await(t, "the test has started", func() bool {
			text, _ := os.ReadFile(w.Path(events))
			return strings.Contains(string(text), `"test slow"`)
		})
		return command
	}
	w.Write("other.json", `{"steps": {"s": {"env": {"SALT": "`+group+`"}`+endless+`}}, "outputs": {"s": "s^out"}}`)
	first := startTesting("first")
	other := w.Detach("other.json", "--supersede", group)
	first.Wait().Expect(t, 1, "superseded by build "+other)
	retry := startTesting("retry")
	w.WaitFails("cancelled", other)
	last := w.Detach("other.json", "--supersede", group)
	retry.Wait().Expect(t, 1, "superseded by build "+last)
	w.Cancel(last)
}

// Another release writes the recipe of the tests otherwise. Another flag stands for that here.
func TestAKeyOfTestsIsNotRefusedToAProgramThatWritesAnotherRecipe(t *testing.T) {
	w := suiteCase{cmake: "add_test(NAME a COMMAND app)"}.write(t)
	job := []string{"test", "p/build.json", "--key", rand.Text(), "--attempts"}
	w.Quarry(append(job, "1")...).Expect(t, 0)
	w.Quarry(append(job, "2")...).Expect(t, 2, "belongs to build")
	w.Shell(fmt.Sprintf("cp '%s' upgraded; chmod u+w upgraded; echo >>upgraded", harness.Program(t)))
	upgraded := append([]string{w.Path("upgraded")}, job...)
	w.StartProgram([]string{"QUARRY_CONFIG=" + w.Config}, append(upgraded, "2")...).Wait().Expect(t, 0)
}
