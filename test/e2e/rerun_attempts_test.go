package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestAStepThatIsRunAgainHasTheAttemptsOfThatRun(t *testing.T) {
	t.Parallel()
	w := harness.Up(t, small()...).Workspace(t)
	test := retriedTest{harness.NewGate(t), t}
	file := w.WriteRecipe("build.json", only(test.step("only")))
	first := w.Detach(file)
	firstLog := test.fail(w, first, "only", "1")
	test.Open()
	w.Wait(first)

	second := w.Detach(file, "--check")
	pid := test.AwaitArrival()
	harness.Check(t, harness.ReleaseOtherwise(pid))
	harness.AwaitDeath(t, pid)
	test.Open()
	w.Wait(second)
	harness.Await(t, "the rerun's own attempt", func() bool { // its timings are stored a moment after its end
		log := w.Quarry("logs", second, "only", "--attempt", "1").Expect(t, 0).Stdout
		return log != firstLog && len(log) == len(firstLog)
	})
	expectAttempt(t, w, first, "only", "1", firstLog)
}
