package upgrade_test

import (
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestARepeatedKeyGivesTheBuildOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	for release, commit := range map[string]string{
		"0.7": "81a2d7cf", "0.8": "da274770", "0.9": harness.NinthRelease, "0.10": harness.LastRelease,
	} {
		t.Run(release, func(t *testing.T) {
			program, dir := harness.ProgramAt(t, commit), harness.TempDir(t)+"/farm"
			c := harness.UpWith(t, program, dir, "--schedulers=1", "--caches=1", "--builders=1")
			w, spelt := c.Workspace(t), harness.Shell("touch out", nil)
			spelt.Env = harness.Names{"LANG": "C.UTF-8", "HOME": "/tmp", "TZ": "UTC"}
			file := w.WriteRecipe("build.json", harness.Only(spelt))
			w.Program = program
			first := w.Detach(file, "--key=job")
			c.Process().Terminate().Expect(t, 0)

			harness.UpIn(t, dir)
			if w.Program = ""; w.Build(file, "--key=job").ID != first {
				t.Error("the key gave another build")
			}
			spelt.Env["TZ"] = "CET"
			w.Quarry("build", w.WriteRecipe(file, harness.Only(spelt)), "--key=job").Expect(t, 2, "something else")
		})
	}
}
