package e2e_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// The client for macOS gets no leases, which would tell it that the file is open.
func TestAClientWithoutLeasesLosesNoWriteToAnOpenOutput(t *testing.T) {
	testkit.KnownBug(t, "edit-lost-during-output", "the edit is lost")
	w := onShared(t)
	w.Program = harness.PortableProgram(t)
	w.Build(w.WriteRecipe("build.json", only(shell("echo old >out", nil))), "-o", "result")
	editor, err := os.OpenFile(w.Path("result/out"), os.O_WRONLY|os.O_APPEND, 0)
	harness.Check(t, err)
	w.Quarry("build", w.WriteRecipe("build.json", only(shell("echo new >out", nil))), "-o", "result")
	_, err = editor.WriteString("my edit\n")
	harness.Check(t, errors.Join(err, editor.Close()))
	if w.Shell("grep -rl 'my edit' . '"+w.Home()+"' || :") == "" {
		t.Error("the edit is lost")
	}
}

func TestTranslatedMakeNoticesATouchAfterInit(t *testing.T) {
	testkit.KnownBug(t, "translation-misses-a-touch", "the touch went unnoticed")
	testkit.Need(t, "/usr/bin/make")
	w := suiteCase{cmake: "add_custom_target(v ALL make -C ../project/v COMMAND cp ../project/v/out res)"}.write(t)
	w.Write("p/v/Makefile", "out: in; cp in $@")
	w.Shell("cd p; rm build.json; echo new >v/in; echo old >v/out; touch -d '-2 hours' v/in; touch -d '-1 hour' v/out")
	w.Quarry("init", "-C", "p").Expect(t, 0)
	w.Shell("touch p/v/in")
	if w.Quarry("build", "p/build.json^build-directory", "-o", "out").Code == 0 &&
		w.Read("out/build-directory/res") != "new\n" {
		t.Error("the touch went unnoticed")
	}
}

// On a disk, one of the two sources is the newer, and the compile that depends on it fails.
func TestTranslatedCompileComparesTheTimesOfSources(t *testing.T) {
	testkit.KnownBug(t, "translation-unseen-comparisons", "the comparison went unseen")
	w := suiteCase{
		cmake: "add_library(both x.c y.c)\ntarget_compile_options(both PRIVATE -Werror)",
		files: names{"x.c": "#pragma GCC dependency \"y.c\"\nint x;\n", "y.c": "#pragma GCC dependency \"x.c\"\nint y;\n"},
	}.write(t)
	w.Shell("cd p; touch -d '-1 hour' x.c; ! cc -Werror -fsyntax-only x.c 2>/dev/null")
	if w.Quarry("build", "p/build.json^build-directory").Code == 0 {
		t.Error("the comparison went unseen")
	}
}

// On a disk, the test fails, since the generated module is the older.
func TestTranslatedTestComparesTheTimesOfModulesThatItImports(t *testing.T) {
	testkit.KnownBug(t, "translation-unseen-comparisons", "the comparison went unseen")
	testkit.Need(t, "/usr/bin/python3")
	w := suiteCase{
		cmake: "add_test(NAME current COMMAND /usr/bin/python3 -B ${CMAKE_SOURCE_DIR}/current.py)",
		files: names{
			"current.py": "import grammar, tables\nassert not grammar.follows(tables.__file__)\n", "tables.py": "size = 1\n",
			"grammar.py": "import os\ndef follows(file): return os.path.getmtime(__file__) > os.path.getmtime(file)\n",
		},
	}.write(t)
	w.Shell("cd p; touch -d '-1 hour' tables.py; ! /usr/bin/python3 -B current.py 2>/dev/null")
	if w.Quarry("test", "p/build.json").Code == 0 {
		t.Error("the comparison went unseen")
	}
}

func TestAChosenTestNamesACleanupThatCannotRunBesideAFailure(t *testing.T) {
	testkit.KnownBug(t, "cleanup-goes-unnamed", "the summary does not name the cleanup")
	w := suiteCase{cmake: `add_test(use app)
		add_test(clean no-such-program)
		add_test(early app 1)
		set_tests_properties(use PROPERTIES FIXTURES_REQUIRED f DEPENDS early)
		set_tests_properties(clean PROPERTIES FIXTURES_CLEANUP f)`}.write(t)
	notes := w.Quarry("test", "p/build.json", "-R", "use").Expect(t, 1, "\nfailed:").Stderr
	if _, summary, _ := strings.Cut(notes, "\nfailed:"); !strings.Contains(summary, "clean") {
		t.Errorf("the summary does not name the cleanup: %s", summary)
	}
}
