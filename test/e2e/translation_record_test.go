package e2e_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// A madeProject is a project whose directory v has been built with make, on the disk.
type madeProject struct {
	makefile string
	files    names  // in v, beside "in" and "more", which both hold 1
	before   string // runs in v between make and "quarry init"
	after    string // and then this
	isTest   bool   // or else an edge runs make, and copies v/out
	// Either the copy has this text, or the failure has this one.
	out, failure string
}

func (c madeProject) write(t *testing.T) *harness.Workspace {
	testkit.Need(t, "/usr/bin/make")
	project := suiteCase{
		cmake: "add_custom_target(v ALL make -C ../project/v COMMAND cp ../project/v/out .)",
		files: names{"v/Makefile": c.makefile, "v/in": "1", "v/more": "1"},
		prepare: "rm build.json; cd v; touch -d -3hours *; make -s; " +
			"find . -type f -mmin -60 | xargs -r touch -d -2hours; " + c.before,
	}
	if c.isTest {
		project.cmake = "add_test(NAME a COMMAND make -C ../project/v)"
	}
	for name, text := range c.files {
		project.files["v/"+name] = text
	}
	w := project.write(t)
	w.Quarry("init", "-C", "p").Expect(t, 0)
	w.Shell("cd p/v; " + c.after)
	return w
}

func (c madeProject) check(t *testing.T) {
	w, output := c.write(t), "p/build.json^build-directory"
	if c.isTest {
		output = "p/build.json^tests"
	}
	if c.failure != "" {
		contains(t, "failure", w.BuildFails("step_failed", output).Failure.Message, c.failure)
	} else if w.Build(output, "-o", "result"); !c.isTest {
		equal(t, "the file", strings.TrimSpace(w.Shell("cat result/build-directory/out")), c.out)
	}
}

func TestTranslatedMakeHeedsASourceThatAnotherRuleNames(t *testing.T) {
	const edit, stamp = "echo 2 >more", "passed: in\n\tgrep 1 more && echo ok >passed\n"
	const absent = "out: in\n\tno-such-tool\nout: more\n"
	program := names{"a.c": "#include \"a.h\"\nint main() {}", "a.h": ""}
	for name, c := range map[string]madeProject{
		"header": {
			makefile: "out: a.c\n\tcc -o out a.c\nout: a.h", files: program,
			after: "echo '#error broken' >a.h", failure: "broken",
		},
		"test": {makefile: stamp + "passed: more", isTest: true, after: edit, failure: "a (Failed)"},
		"included": {
			makefile: stamp + "include deps", files: names{"deps": "passed: more"},
			isTest: true, after: edit, failure: "a (Failed)",
		},
		"before init, beside a rule that names both": {
			makefile: stamp + "passed: more\nother: in more; echo ok >other", files: names{"other": "ok"}, isTest: true,
			before: edit, failure: "a (Failed)",
		},
		"text":                  {makefile: "out: in; cp more out\nout: more", after: edit, out: "2"},
		"absent tool":           {makefile: absent, files: names{"out": "mine"}, after: edit, failure: "no-such-tool"},
		"absent tool, unedited": {makefile: absent, files: names{"out": "mine"}, out: "mine"},
	} {
		t.Run(name, c.check)
	}
}

func TestTranslatedMakeKeepsAnEditOfATargetWhateverItsName(t *testing.T) {
	const makefile, edit = "out: probes.d always; cp probes.d out\nprobes.d: in; cp in $@\nalways:", "echo mine >probes.d"
	t.Run("before init", madeProject{makefile: makefile, before: edit, out: "mine"}.check)
	t.Run("after init", madeProject{makefile: makefile, after: edit, failure: "v/probes.d with other bytes"}.check)
}

func TestTranslatedMakeFollowsTheEditsSinceInit(t *testing.T) {
	const stamp, edit = "stamp: in; cp in out; touch stamp", "echo 2 >in"
	for name, c := range map[string]madeProject{
		"stamp":               {makefile: stamp, after: edit, out: "2"},
		"stamp, before init":  {makefile: stamp, before: edit, out: "2"},
		"stamp, and own work": {makefile: stamp, before: "echo mine >out", out: "mine"},
		"stamp, made again":   {makefile: stamp, after: edit + "; make -s", out: "2"},
		"edit taken back":     {makefile: stamp, after: edit + "; make -s; printf 1 >in", failure: "would replace"},
		"both edited":         {makefile: stamp, after: edit + "; echo mine >out", failure: "would replace"},
		"directory, and own work": {
			makefile: "out: d; cp d/f out\nd: in; mkdir -p d; date +%N >d/f\nother: in; cp in $@", files: names{"other": "1"},
			before: "echo mine >d/f; cp d/f out", failure: "would replace",
		},
		"depfile": {
			makefile: "out: a.o; cp a.d out\na.o: in; cp in a.d; cp in a.o", after: edit, out: "2",
		},
	} {
		t.Run(name, c.check)
	}
}

func TestOnlyStepsThatUseTheRecordOfInitDependOnIt(t *testing.T) {
	w := madeProject{makefile: "out: in; cp in out"}.write(t)
	w.Shell("echo 'add_custom_target(plain ALL true)' >>p/CMakeLists.txt")
	w.Build("p/build.json^build-directory")
	w.Shell("rm p/build.json; touch p/v/more")
	w.Quarry("init", "-C", "p").Expect(t, 0)
	equal(t, "edges that ran", ranOf(w, w.Build("p/build.json^build-directory"), "CMakeFiles/"), "v")
}

func TestMesonCopiesWhatMakeHasMadeAgain(t *testing.T) {
	testkit.Need(t, "/usr/bin/make")
	suiteCase{
		meson: "run_command('make', '-C', 'v', check: true)\nconfigure_file(input: 'v/a.o', output: 'res', copy: true)\n" +
			"test('a', find_program('grep'), args: ['new', 'res'])",
		files: names{"v/Makefile": "a.o: in; cp in $@", "v/in": "new", "v/a.o": "old"}, tests: "a",
	}.check(t)
}
