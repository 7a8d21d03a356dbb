package e2e_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestBranchesWithOneCommandDoNotPushEachOtherOut(t *testing.T) {
	const branches = 60
	c, w := onOwn(t, small()...)
	configure := step{Run: []string{"sh", "-c", "cat $(cat sources) >o"}, Inputs: inputs{".": "./src"}}
	configure.Workspace = &harness.StepWorkspace{}
	file := w.WriteRecipe("build.json", only(configure))
	build := func(branch int, edit string) string {
		w.Shell(fmt.Sprintf("rm -rf src; mkdir src; cd src; echo s%d >sources; echo source >s%[1]d; echo %s >README", branch, edit))
		return history(w, w.Build(file).ID)
	}
	for branch := range branches {
		equal(t, "a new branch", build(branch, "first"), "only:ran")
	}
	scheduler := c.Role("scheduler")[0]
	scheduler.Kill(t)
	scheduler.Restart(t)
	for branch := 0; branch < branches; branch += 3 {
		equal(t, fmt.Sprint("branch ", branch, " after an edit that the step does not see"), build(branch, "second"), "only:cached")
	}
}
