package e2e_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// shellTests returns a suite of the tests t0, t1 and so on.
func shellTests(commands ...string) (c suiteCase) {
	for i, command := range commands {
		c.cmake += fmt.Sprintf("add_test(NAME t%d COMMAND sh -c [[%s]])\n", i, command)
	}
	return c
}

func TestTranslatedSuiteFailsIfItDoesInOrder(t *testing.T) {
	const data = "../project/d/data"
	for name, c := range map[string]suiteCase{
		"far apart":      shellTests("touch log", ":", ":", "touch other", "! test -e log"),
		"removal":        shellTests("rm "+data, "test -e "+data),
		"whole folder":   shellTests("rm -r ../project/d", "cat "+data),
		"same size":      shellTests("cp -p ../project/other "+data, "grep 1 "+data),
		"mode":           shellTests("chmod 600 "+data, "test $(stat -c %a "+data+") = 644"),
		"folder's mode":  shellTests("chmod 700 .", "test $(stat -c %a .) = 755"),
		"listing":        shellTests("mkdir -p ../project/d/e/f", "test $(ls ../project/d | wc -l) = 1"),
		"home":           shellTests("touch ~/.rc", "! test -e ~/.rc"),
		"closed folder":  shellTests("mkdir -m 0 closed", "! test -e closed"),
		"shared fixture": withFixture(shellTests("echo 1 >db", "echo 2 >db", "grep 1 db")),
		"cleanup": {cmake: shellTests("touch log", "! test -e log", "rm -f log").cmake +
			"set_tests_properties(t0 PROPERTIES FIXTURES_REQUIRED f)\n" +
			"set_tests_properties(t2 PROPERTIES FIXTURES_CLEANUP f)"},
		"hook that tidies": {cmake: shellTests("touch log", "! test -e log").cmake +
			`file(WRITE ${CMAKE_BINARY_DIR}/CTestCustom.cmake [[set(CTEST_CUSTOM_POST_TEST "rm -f log")]])`},
		"under Meson": {meson: `sh = find_program('sh')
			test('z', sh, args: ['-c', 'touch log'], is_parallel: false)
			test('a', sh, args: ['-c', '! test -e log'])`},
	} {
		c.files, c.failure = names{"d/data": "1", "other": "2"}, "each test passes alone, but not all in order"
		t.Run(name, c.check)
	}
}

func withFixture(c suiteCase) suiteCase {
	c.cmake += "set_tests_properties(t0 PROPERTIES FIXTURES_SETUP f)\n" +
		"set_tests_properties(t1 t2 PROPERTIES FIXTURES_REQUIRED f)"
	return c
}

func TestTranslatedSuitePassesIfItDoesInOrder(t *testing.T) {
	for name, c := range map[string]suiteCase{
		"later writer":          shellTests("! test -e log", "touch log", "touch log"),
		"fixture for only once": withFixture(shellTests("mkdir d", "ls d", "ls d")),
		"odd files":             shellTests("mkfifo pipe", "mkdir -m 0 closed", `touch $(printf '\265')`),
	} {
		c.tests = "t0 t1 t2"
		t.Run(name, c.check)
	}
}

func TestTranslatedTestsThatShareNothingRunOnce(t *testing.T) {
	const scratch = "touch scratch; rm scratch"
	c := shellTests("cat ../project/data >one", "touch two", scratch, scratch)
	c.files = names{"data": "1"}
	w := c.write(t)
	w.Shell("sed -i 's/NAME t0/NAME t0-" + w.Salt + "/' p/CMakeLists.txt") // no other project's test is like it
	w.Build("p/build.json^tests")
	w.Write("p/data", w.Salt)
	edited := w.Build("p/build.json^tests", "--reports", "reports")
	equal(t, "steps after an edit", ranOf(w, edited, ""), "test t0-"+w.Salt)
	equal(t, "reports", w.Shell("find reports -type f | wc -l"), "4\n")
}

func TestTranslatedTestNeedsTheFileOfOneThatItDoesNotDeclare(t *testing.T) {
	c := shellTests("touch log", "cat log")
	c.tests = "t0 t1"
	c.check(t)
}

func TestTranslatedTestsFollowThoseWhoseFilesTheyMiss(t *testing.T) {
	const inOrder = "but not all in order"
	for name, c := range map[string]struct {
		suiteCase
		failure string
	}{
		"chain":        {suiteCase: shellTests("touch a.txt", "cp a.txt b.txt", "cat b.txt")},
		"later writer": {shellTests("cat log", "touch log", ":"), "t0 (Failed)"},
		"spoilt":       {shellTests("touch log", "rm -f l*g", "cat log"), inOrder},
		"second try":   {shellTests(": log", "test -e tried || ! { touch tried; echo log; }", ":"), inOrder},
		"under Meson": {suiteCase: suiteCase{meson: `sh = find_program('sh')
			test('t2', sh, args: ['-c', 'touch log'], is_parallel: false)
			test('t1', sh, args: ['-c', 'cat log'])
			test('t0', app)`}},
	} {
		c.tests, c.suiteCase.failure = "t0 t1 t2", c.failure
		t.Run(name, c.check)
	}
}

func TestTranslatedTestNeedsAFileThatItDoesNotName(t *testing.T) {
	testkit.KnownBug(t, "translated-tests-undeclared-order", "t1 (Failed)")
	c := shellTests("touch log", "cat l*g")
	c.tests = "t0 t1"
	c.check(t)
}
