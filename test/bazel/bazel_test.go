package bazel

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func (w *checkout) checkOutputs(t *testing.T) {
	t.Helper()
	for path, want := range map[string]string{
		"from_tree.txt": "one\ntwo\none\n", "from_link.txt": "no/where\n", "日本 (1)%20.txt": "odd\n",
		"from_large.txt": "200000000\n", "tree/ü ñ#%.txt": "two\n",
	} {
		equal(t, path, w.Read("bazel-bin/"+path), want)
	}
	equal(t, "what the program prints", w.Shell("bazel-bin/hello"), "42\n")
	large, err := os.Stat(w.Path("bazel-bin/large.bin"))
	harness.Check(t, err)
	equal(t, "the large output's size", large.Size(), 200_000_000)
}

var onlyHits = regexp.MustCompile(`processes: \d+ remote cache hit, \d+ internal\.`)

func checkAllHits(t *testing.T, w *checkout, args ...string) {
	t.Helper()
	before := w.Status().Executions
	result := w.bazel(append([]string{"test", "//..."}, args...)...).Wait().Expect(t, 0, "a warning")
	if !onlyHits.MatchString(result.Stderr) {
		t.Errorf("a second checkout was not all hits:\n%s", result.Stderr)
	}
	equal(t, "executions after a second checkout", w.Status().Executions, before)
	w.checkOutputs(t)
}

func TestBazelBuildsAndTestsAndASecondCheckoutIsAllHits(t *testing.T) {
	bazelPrefix(t)
	c := up(t)
	w := newCheckout(t, c)
	w.bazel("test", "//...", "--remote_cache_compression").Wait().Expect(t, 0, "a warning")
	w.checkOutputs(t)
	checkAllHits(t, newCheckout(t, c))

	result := w.bazel("test", "//:hangs", "--test_timeout=5").Wait().Expect(t, 3)
	contains(t, result.Stdout, "TIMEOUT in")
	contains(t, w.Read("bazel-testlogs/hangs/test.log"), "so far")

	gate := harness.NewGate(t)
	w.Write("flaky.txt", statusAt(gate)+"; [ $s = 137 ]")
	running := w.bazel("test", "//:flaky", "//:fails")
	openOtherwise(t, gate)
	gate.Open()
	contains(t, running.Wait().Expect(t, 3).Stdout, "FLAKY, failed in 1 out of 2", "FAILED in")
	contains(t, w.Read("bazel-testlogs/fails/test.log"), "it is broken")
}

func TestBazelOutlivesTheLeaderABuilderAndACacheNode(t *testing.T) {
	bazelPrefix(t)
	c, gate := up(t), harness.NewGate(t)
	w := newCheckout(t, c)
	w.Write("held.txt", gate.Command())
	running := w.bazel("test", "//...", "//:held", "--remote_retries=0")
	awaitBoth := func() []int {
		harness.Await(t, "two actions to run", func() bool { return len(gate.Waiting()) == 2 || running.Exited() })
		if running.Exited() {
			t.Fatalf("Bazel ended early:\n%s", running.Stderr())
		}
		return slices.Sorted(slices.Values(gate.Waiting()))
	}
	lost := awaitBoth()[0]
	c.BuilderOf(t, lost).Kill(t)
	harness.AwaitDeath(t, lost)
	c.Role("cache")[0].Kill(t)
	held := awaitBoth()

	// One ends while nobody leads, and one under the next leader. If either started again, it would wait for ever.
	c.Leader(t).Kill(t)
	harness.Check(t, harness.Release(held[0]))
	c.Leader(t)
	harness.Check(t, harness.Release(held[1]))
	running.Wait().Expect(t, 0)
	equal(t, "the held output", w.Read("bazel-bin/held.out"), "42\n42\n")
	w.checkOutputs(t)

	second := newCheckout(t, c)
	second.Write("held.txt", gate.Command())
	checkAllHits(t, second, "//:held")
}

// statusAt waits at the gate, and sets s to 137 after Open, or 143 after openOtherwise.
func statusAt(gate *harness.Gate) string {
	return strings.Replace(gate.Command(), "|| true", "|| exit $?", 1) + "; s=$?"
}

func openOtherwise(t *testing.T, gate *harness.Gate) {
	t.Helper()
	pid := gate.AwaitArrival()
	harness.Check(t, harness.ReleaseOtherwise(pid))
	harness.AwaitDeath(t, pid)
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %.500v, want %.500v", what, fmt.Sprint(got), fmt.Sprint(want))
	}
}

func contains(t testing.TB, text string, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			t.Fatalf("%q is not in:\n%.3000s", phrase, text)
		}
	}
}
