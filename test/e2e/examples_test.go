package e2e_test

import (
	"os"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestCMakeAsAGenerator(t *testing.T) {
	testkit.Need(t, "/usr/bin/cc", "/usr/bin/cmake", "/usr/bin/ninja")
	w := onShared(t)
	harness.Check(t, os.CopyFS(w.Dir, os.DirFS(harness.SourcePath(t, "examples/cmake"))))
	rebuild := func(edit string) (ran string) {
		w.Shell(edit)
		return ranOf(w, w.Build("build.json", "-o", "result"), "")
	}
	rebuild(":")
	equal(t, "output", w.Shell("result/primes"), "The 100th prime is 541.\n")
	w.Build("build.json", "--check")
	equal(t, "steps after a comment", rebuild("echo '/* a comment */' >>project/sieve.c"), "CMakeFiles/sieve.dir/sieve.c.o")
	equal(t, "steps after an edit", rebuild("sed -i s/100/104/g project/main.c"), "CMakeFiles/primes.dir/main.c.o, primes, |offer primes")
	equal(t, "steps after a new file", rebuild("touch project/notes"), "|links")
	equal(t, "output", w.Shell("result/primes"), "The 104th prime is 569.\n")
}

func TestExamplesRepeat(t *testing.T) {
	testkit.Need(t, "/usr/bin/cc")
	w := onShared(t)
	harness.Check(t, os.CopyFS(w.Dir, os.DirFS(harness.SourcePath(t, "examples"))))
	w.Shell("echo '/* " + w.Salt + " */' | tee -a hello/main.c >>hello/greet.c") // so that TestExamples shares no step that it expects to run
	for _, example := range []string{"hello/build.json", "generator/build.json"} {
		w.Build(example)
		w.Build(example, "--check")
	}
}
