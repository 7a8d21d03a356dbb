package e2e_test

import (
	"crypto/rand"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// runTests runs "quarry test", and returns its build, and each case of its JUnit file with its verdict.
func runTests(t *testing.T, w *harness.Workspace, code int, args ...string) (built harness.Build, verdicts string) {
	t.Helper()
	if len(args) == 0 || !strings.HasPrefix(args[0], "p/") {
		args = append([]string{"p/build.json"}, args...)
	}
	result := w.JSON(code, "test", append(args, "--junit", "junit.xml")...)
	var file struct {
		Cases []struct {
			Name     string                       `xml:"name,attr"`
			Children []struct{ XMLName xml.Name } `xml:",any"`
		} `xml:"testsuite>testcase"`
	}
	if err := json.Unmarshal([]byte(result.Stdout), &built); err != nil {
		t.Fatal(err, result.Stdout)
	} else if err := xml.Unmarshal([]byte(w.Read("junit.xml")), &file); err != nil {
		t.Fatal(err)
	}
	equal(t, "state", built.State, []string{"succeeded", "failed"}[code])
	var all []string
	for _, c := range file.Cases {
		for _, child := range c.Children {
			if tag := child.XMLName.Local; !strings.HasPrefix(tag, "system-") && tag != "properties" {
				c.Name += ":" + tag
			}
		}
		all = append(all, c.Name)
	}
	slices.Sort(all)
	return built, strings.Join(all, " ")
}

func expectTests(t *testing.T, w *harness.Workspace, code int, want string, args ...string) harness.Build {
	t.Helper()
	built, verdicts := runTests(t, w, code, args...)
	equal(t, fmt.Sprint("verdicts of ", args), verdicts, want)
	return built
}

const brokenCMake = "add_library(broken broken.c)\nadd_executable(user a.c)\ntarget_link_libraries(user broken)\n"

func TestATestWaitsOnlyForWhatItNeeds(t *testing.T) {
	const tests = "add_test(NAME good COMMAND app)\nadd_test(bad app 1)\nadd_test(NAME uses COMMAND user)\n"
	for name, c := range map[string]suiteCase{
		"CMake": {cmake: brokenCMake + tests},
		"a generated header that is broken too": {
			cmake: brokenCMake + tests + "add_custom_command(OUTPUT x.h COMMAND user)\nadd_custom_target(x ALL DEPENDS x.h)",
		},
		"Meson": {meson: `user = executable('user', 'a.c', link_with: static_library('broken', 'broken.c'))
			test('good', app)
			test('bad', app, args: '1')
			test('uses', find_program('true'), depends: user)`},
	} {
		t.Run(name, func(t *testing.T) {
			c.files = names{"broken.c": "#error broken"}
			w := c.write(t)
			expectTests(t, w, 0, "good", "-R", "^go+d")
			expectTests(t, w, 1, "bad:failure good uses:error")
			expectTests(t, w, 1, "uses:error", "-R", "uses")
			expectTests(t, w, 1, "bad:failure good", "p/build.json^app")
			expectTests(t, w, 1, "", "-R", "absent")
		})
	}
}

func TestAChosenTestBuildsNothingElse(t *testing.T) {
	w := suiteCase{cmake: `add_library(l SHARED a.c)
		add_executable(hidden EXCLUDE_FROM_ALL a.c)
		target_link_libraries(hidden l)
		add_executable(other a.c)
		add_test(NAME a COMMAND hidden)
		add_test(NAME b COMMAND other)`}.write(t)
	for _, line := range w.Steps(expectTests(t, w, 0, "a", "-R", "a").ID) {
		if strings.Contains(line.Name, "other") || strings.Contains(line.Name, "app") {
			t.Errorf("the build has the step %s", line.Name)
		}
	}
}

func TestAPatternMatchesEachTestOfOneName(t *testing.T) {
	w := suiteCase{meson: "test('twin', app)\ntest('twin', app, args: '1')\ntest('twin', app, args: '0')"}.write(t)
	expectTests(t, w, 1, "twin twin (2):failure twin (3)", "-R", "^twin$")
}

func TestATestFailsForItsSetupButNotForItsCleanupOrThoseThatItFollows(t *testing.T) {
	w := suiteCase{cmake: `add_test(bad app 1)
		add_test(after app)
		add_test(use app)
		add_test(clean app 1)
		add_test(unready app)
		set_tests_properties(bad PROPERTIES FIXTURES_SETUP g)
		set_tests_properties(unready PROPERTIES FIXTURES_REQUIRED g)
		add_test(early app 1)
		set_tests_properties(after PROPERTIES DEPENDS early)
		set_tests_properties(use PROPERTIES FIXTURES_REQUIRED f)
		set_tests_properties(clean PROPERTIES FIXTURES_CLEANUP f)`}.write(t)
	expectTests(t, w, 0, "after", "-R", "after")
	expectTests(t, w, 1, "unready:failure", "-R", "unready")
	expectTests(t, w, 1, "clean (with use):failure use", "-R", "use")
	expectTests(t, w, 1, "after bad:failure clean:failure early:failure unready:failure use")
	notes := w.Quarry("test", "p/build.json", "-R", "use").Expect(t, 1).Stderr
	contains(t, "the summary", notes, "\n\nfailed:     clean (with use)\n1 test passed, 1 failed.")
}

// Each test passes without the file, and fails with it, or the reverse.
func TestATestGetsNoVerdictWithoutAFileThatItLooksFor(t *testing.T) {
	const declared = "add_executable(other a.c)\n"
	const undeclared = "add_executable(other a.c)\nadd_custom_command(TARGET other POST_BUILD COMMAND touch side.c)\n"
	for name, c := range map[string]struct {
		cmake, script, want string
		code                int
	}{
		"runs a program":     {cmake: declared, script: "./oth''er", want: "a"},
		"probes for one":     {cmake: declared, script: "! test -e oth''er", want: "a:failure", code: 1},
		"lists a directory":  {cmake: declared, script: "! ls | grep -x oth.r", want: "a:failure", code: 1},
		"needs a by-product": {cmake: undeclared, script: "cat side.c", want: "a"},
		"probes for that":    {cmake: undeclared, script: "! test -e side.c", want: "a:failure", code: 1},
		"one that is broken": {cmake: brokenCMake, script: "! test -e us''er", want: "a:error", code: 1},
		"a by-product beside a broken command": {
			cmake:  undeclared + "add_custom_target(broken ALL false)\n",
			script: "cat side.c", want: "a",
		},
		"one that is replaced": {
			cmake:  "file(WRITE ${CMAKE_BINARY_DIR}/f old)\nadd_custom_target(e ALL cp ../project/script f)\n",
			script: "grep -x old f", want: "a:failure", code: 1,
		},
		"a broken command's": {
			cmake:  brokenCMake + "add_custom_command(TARGET user POST_BUILD COMMAND touch side.c)\n",
			script: "! test -e side.c", want: "a:error", code: 1,
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := suiteCase{
				cmake: c.cmake + "add_test(NAME a COMMAND sh ../project/script)",
				files: names{"script": c.script, "broken.c": "#error broken"},
			}.write(t)
			expectTests(t, w, c.code, c.want, "-R", "a")
			expectTests(t, w, c.code, c.want)
		})
	}
}

func TestTestsRunAloneUnlessInOrder(t *testing.T) {
	w := suiteCase{cmake: `add_executable(setter a.c)
		add_test(NAME setup COMMAND sh -c "$0 && touch ready" $<TARGET_FILE:setter>)
		add_test(NAME first COMMAND sh -c "cat ready && touch shared")
		add_test(NAME second COMMAND test ! -e shared)
		add_test(NAME skips COMMAND app 5)
		set_tests_properties(setup PROPERTIES FIXTURES_SETUP f)
		set_tests_properties(first PROPERTIES FIXTURES_REQUIRED f)
		set_tests_properties(skips PROPERTIES SKIP_RETURN_CODE 5)`}.write(t)
	expectTests(t, w, 0, "first", "-R", "first")
	expectTests(t, w, 0, "first second setup skips:skipped")
	built := expectTests(t, w, 1, "all tests in order:failure first second setup skips:skipped", "--in-order")
	contains(t, "failure", built.Failure.Message, "not all in order")
}

func TestRunsAndAttemptsReachEachTest(t *testing.T) {
	w := suiteCase{cmake: "add_test(NAME a COMMAND app)\n" +
		`add_test(NAME coin COMMAND sh -c "exit $(shuf -i 0-3 -n 1 | tr 23 00)")`}.write(t)
	expectTests(t, w, 0, "a", "-R", "a")
	for range 2 {
		built := expectTests(t, w, 0, "a (run 1) a (run 2)", "-R", "a", "--runs", "2")
		equal(t, "tests that ran", strings.Count(ranOf(w, built, "test a"), "(run"), 2)
	}
	built, verdicts := runTests(t, w, 0, "-R", "coin", "--runs", "60", "--attempts", "10") // a quarter of the tosses fail
	flaky := strings.Count(w.Quarry("steps", built.ID).Expect(t, 0).Stdout, "flaky")
	if flaky == 0 || flaky != strings.Count(verdicts, ":flakyFailure") {
		t.Errorf("%d steps are flaky, and the cases are %s", flaky, verdicts)
	}
	first, _ := runTests(t, w, 0, "-R", "a", "--runs", "2", "--key", w.Salt)
	second, _ := runTests(t, w, 0, "-R", "a", "--runs", "2", "--key", w.Salt)
	equal(t, "the build of a repeated key", second.ID, first.ID)
	w.Wait(strings.TrimSpace(w.Quarry("test", "p/build.json", "-R", "a", "--detach").Expect(t, 0).Stdout))
	w.Quarry("test", "p/build.json", "--attempts", "11").Expect(t, 2)
}

func TestATestThatFailsSomeOfItsRunsIsFlaky(t *testing.T) {
	testkit.KnownBug(t, "runs-are-not-flaky", "is not listed as flaky")
	name := rand.Text()
	w := suiteCase{cmake: `add_test(NAME ` + name + ` COMMAND sh -c "exit $(shuf -i 0-1 -n 1)")`}.write(t)
	runTests(t, w, 1, "--runs", "40")
	for end := time.Now().Add(15 * time.Second); !strings.Contains(flakySteps(t, w), name); time.Sleep(time.Second) {
		if time.Now().After(end) {
			t.Fatal("the test is not listed as flaky")
		}
	}
}

// fakeGoogleTest has three cases, and lists, filters and shards them as GoogleTest does. Unless CASE says what they do,
// the last fails.
const fakeGoogleTest = `#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#ifndef CASE
#define CASE(name) (name[2] == 'c')
#endif
int main(int c, char **v) {
	char *filter = getenv("GTEST_FILTER"), *all = getenv("GTEST_TOTAL_SHARDS"), *names[] = {"S.a", "S.b", "S.c"};
	int lists = 0, failed = 0;
	for (int i = 1; i < c; i++) {
		if (!strcmp(v[i], "--gtest_list_tests")) lists = puts("S.");
		if (!strncmp(v[i], "--gtest_filter=", 15)) filter = v[i] + 15;
	}
	for (int i = 0; i < 3; i++) {
		char *minus = filter ? strchr(filter, '-') : 0, *first = filter ? strstr(filter, names[i]) : 0;
		if (minus ? strstr(minus, names[i]) || (minus > filter && !first) : filter && !first) continue;
		if (lists) printf("  %s\n", names[i] + 2);
		else if (!all || i % atoi(all) == atoi(getenv("GTEST_SHARD_INDEX"))) failed |= !!(CASE(names[i]));
	}
	return failed;
}`

func TestAGoogleTestProgramIsSplitIntoShards(t *testing.T) {
	w := suiteCase{
		cmake: "add_executable(g g.c)\nadd_test(NAME g COMMAND g)\nadd_test(NAME plain COMMAND app)\n" +
			"add_test(NAME must COMMAND g)\nset_tests_properties(must PROPERTIES WILL_FAIL ON)",
		files: names{"g.c": fakeGoogleTest},
	}.write(t)
	expectTests(t, w, 1, "g (shard 1) g (shard 2) g (shard 3):failure must plain (shard 1)", "--shards", "3")
}

func TestATestThatSetsItsOwnShardIsNotSplit(t *testing.T) {
	for name, c := range map[string]suiteCase{
		"CMake": {cmake: "add_executable(g g.c)\nadd_test(NAME g COMMAND g)\n" +
			"set_tests_properties(g PROPERTIES ENVIRONMENT GTEST_SHARD_INDEX=0)"},
		"Meson": {meson: "test('g', executable('g', 'g.c'), env: {'GTEST_SHARD_INDEX': '0'})"},
	} {
		t.Run(name, func(t *testing.T) {
			c.files = names{"g.c": fakeGoogleTest}
			expectTests(t, c.write(t), 1, "g:failure", "--shards", "3")
		})
	}
}

func TestATestThatItsOutputCanSkipIsNotSplit(t *testing.T) {
	w := suiteCase{
		cmake: "add_executable(g g.c)\nadd_test(NAME g COMMAND g)\n" +
			"set_tests_properties(g PROPERTIES SKIP_REGULAR_EXPRESSION skipped)",
		files: names{"g.c": fakeGoogleTest},
	}.write(t)
	expectTests(t, w, 1, "g:failure", "--shards", "3")
}

func TestATestThatAnEdgeAddsIsRun(t *testing.T) {
	w := suiteCase{cmake: `add_test(NAME good COMMAND app)
		add_custom_target(more ALL sh -c "echo 'add_test(added false)' >>CTestTestfile.cmake" VERBATIM)`}.write(t)
	expectTests(t, w, 1, "added:failure good")
}

func TestTestsThatAProgramListsAreChosen(t *testing.T) {
	w := suiteCase{
		cmake: brokenCMake + "include(GoogleTest)\nadd_executable(g g.c)\n" +
			"gtest_discover_tests(user)\ngtest_discover_tests(g)",
		files: names{"g.c": fakeGoogleTest, "broken.c": "#error broken"},
	}.write(t)
	expectTests(t, w, 0, "S.a S.b", "p/build.json^g", "-R", `S\.[ab]`)
	expectTests(t, w, 1, "S.a S.b S.c:failure", "p/build.json^g")
	expectTests(t, w, 1, "S.a step CMakeFiles/broken.dir/broken.c.o:error", "-R", `S\.a`) // which user may have too
	w.Shell("sed -i '/discover_tests(user)/d' p/CMakeLists.txt")
	expectTests(t, w, 0, "S.a", "-R", `S\.a`)
}

func TestTestsOfAProjectThatDoesNotConfigureLeaveAFailure(t *testing.T) {
	w := suiteCase{cmake: "message(FATAL_ERROR no)"}.write(t)
	expectTests(t, w, 1, "step configure:error")
}

func TestGoProjectsAreRunAndTested(t *testing.T) {
	testkit.Need(t, "go")
	w := onShared(t)
	w.Write("p/go.mod", "module example.com/p\n\ngo 1.24\n")
	w.Write("p/l/l_test.go", "package l\n\nimport \"testing\"\n\n"+
		"func TestGood(*testing.T) {}\nfunc TestBad(t *testing.T) { t.Fail() } // "+w.Salt+"\n")
	w.Quarry("init", "-C", "p").Expect(t, 0)
	w.Write("p/later/main.go", "package main\n\nimport \"os\"\n\nfunc main() { os.Exit(len(os.Args)) }\n")
	w.Quarry("run", "p/build.json^later", "--", "a", "b").Expect(t, 3)
	expectTests(t, w, 0, "TestGood", "-R", "Good")
	expectTests(t, w, 1, "TestBad:failure TestGood")
	expectTests(t, w, 1, "step no tests:error", "-R", "absent")
}

func TestATestThatItsProgramListsRunsOnce(t *testing.T) {
	for _, mode := range []string{"POST_BUILD", "PRE_TEST"} {
		t.Run(mode, func(t *testing.T) {
			w := suiteCase{
				cmake: "include(GoogleTest)\nforeach(p g h)\nadd_executable(${p} g.c)\n" +
					"gtest_discover_tests(${p} TEST_PREFIX ${p} DISCOVERY_MODE " + mode + ")\nendforeach()",
				files: names{"g.c": fakeGoogleTest},
			}.write(t)
			built := expectTests(t, w, 0, "gS.a", "-R", "gS.a")
			if log := w.Quarry("logs", built.ID, "test gS.a").Expect(t, 0).Stdout; strings.Contains(log, "ran again") {
				t.Error(log)
			}
		})
	}
}

func TestATestOnTrialMayWriteInTmp(t *testing.T) {
	w := suiteCase{
		cmake: "add_test(NAME a COMMAND sh ../project/script)",
		files: names{"script": "stat ../project/a.c ../project/CMakeLists.txt && touch /tmp/f"},
	}.write(t)
	built := expectTests(t, w, 0, "a")
	contains(t, "the log", w.Quarry("logs", built.ID, "test a").Expect(t, 0).Stdout, "ran again")
}

func TestAnUnfinishedCommandLeavesNoEarlierResults(t *testing.T) {
	w := suiteCase{cmake: "add_test(NAME a COMMAND app)"}.write(t)
	w.Quarry("test", "p/build.json", "--junit", "new/junit.xml").Expect(t, 0)
	w.With("absent.json").Quarry("test", "p/build.json", "--junit", "new/junit.xml").Expect(t, 2)
	contains(t, "the JUnit file", w.Read("new/junit.xml"), "has not finished")
	w.Quarry("test", "p/build.json", "--junit", "p/a.c").Expect(t, 2)
	contains(t, "a source", w.Read("p/a.c"), "main")
}

func TestARepeatedCommandDoesNotSupersedeItsOwnBuild(t *testing.T) {
	w := suiteCase{cmake: "add_test(NAME a COMMAND sleep 1000)"}.write(t)
	submit := func() string {
		result := w.Quarry("test", "p/build.json", "--detach", "--key", w.Salt, "--supersede", w.Salt, "--again")
		return strings.TrimSpace(result.Expect(t, 0).Stdout)
	}
	first, second := submit(), submit()
	w.Cancel(second)
	equal(t, "the build", second, first)
}
