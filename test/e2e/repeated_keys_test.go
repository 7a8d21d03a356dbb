package e2e_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestAKeyIsNotRefusedForGitsAnswers(t *testing.T) {
	_, w := onOwn(t, small()...)
	others := "" // so that the recipe has several pages
	for i := range 3000 {
		others += fmt.Sprintf(`"other %d": {"inputs": {"a": "./a"}}, `, i)
	}
	w.Write("p/build.json", `{"steps": {`+others+`"s": {"inputs": {".": "quarry:git:./", "project": "./"}}},
		"outputs": {"s": "s^out"}}`)
	job := func(script string, group string) []string {
		testkit.GitScriptIn(t, w.Path("p"), script)
		return []string{"p/build.json", "--key", "job", "--supersede", group}
	}
	first := w.Build(job("git init -q; put a; git add .; git commit -qm a", "main")...)
	const unrelated = "git fetch -q .; git tag elsewhere $(git commit-tree -m other HEAD^{tree})"
	equal(t, "the build after a fetch and a tag elsewhere", w.Build(job(unrelated, "main")...).ID, first.ID)

	seen := map[string]bool{first.ID: true, first.Outputs["s"].Digest: true}
	for _, change := range [][2]string{{"git checkout -qb feature", "feature"}, {"git tag -am v1 v1", "feature"}} {
		next := w.Build(job(change[0], change[1])...)
		if seen[next.ID] || seen[next.Outputs["s"].Digest] {
			t.Errorf("after %q the key gave the earlier answers: %+v", change[0], next)
		}
		seen[next.ID], seen[next.Outputs["s"].Digest] = true, true
		again := w.Build(job("rm .git/FETCH_HEAD 2>/dev/null || git fetch -q .", change[1])...)
		equal(t, "the retry after "+change[0], again.ID, next.ID)
	}

	w.Quarry(append([]string{"build", "--check"}, job(":", "main")...)...).Expect(t, 2, "belongs to build")
	w.Quarry(append([]string{"build"}, job("echo edit >>a", "main")...)...).Expect(t, 2, "belongs to build")
}

func TestAKeyIsNotRefusedForAChangedSetting(t *testing.T) {
	c, w := onOwn(t, small()...)
	scheduler := c.Role("scheduler")[0]
	set := func(batchRetention string) {
		c.Configure(t, scheduler, map[string]any{"batch_retention": batchRetention})
		scheduler.Kill(t)
		scheduler.Restart(t)
	}
	job := []string{w.WriteRecipe("build.json", only(shell(random, nil))), "--key", "job", "--priority", "batch"}
	set("1d")
	first := w.Build(job...)
	set("3d")
	equal(t, "the retried job's build", w.Build(job...).ID, first.ID)
	w.Quarry(append([]string{"build", "--retain", "2d"}, job...)...).Expect(t, 2, "belongs to build")
}

func TestAKeyIsNotRefusedToAnotherProgram(t *testing.T) {
	c, w := onOwn(t, small()...)
	w.Write("build.json", `{"steps": {"s": {"inputs": {"quarry": "quarry:program"}}}, "outputs": {"s": "s^out"}}`)
	first := w.Build("build.json", "--key", "job")
	w.Shell(fmt.Sprintf("cp '%s' upgraded; chmod u+w upgraded; echo >>upgraded", harness.Program(t)))
	retry := w.StartProgram([]string{"QUARRY_CONFIG=" + c.Config()},
		w.Path("upgraded"), "build", "build.json", "--key", "job", "--detach")
	contains(t, "the retried job's build", retry.Wait().Expect(t, 0).Stdout, first.ID)
}
