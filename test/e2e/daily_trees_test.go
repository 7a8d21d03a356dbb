package e2e_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// Each script fails if it finds what "ninja all" leaves, and only then.
func TestATestFindsAllThatTheWholeTreeHas(t *testing.T) {
	const test = "add_test(NAME a COMMAND sh ../project/script)\nset_tests_properties(a PROPERTIES SKIP_RETURN_CODE 77)\n"
	const splitting = "add_executable(other a.c)\ntarget_compile_options(other PRIVATE -g -gsplit-dwarf)\n"
	for name, c := range map[string]suiteCase{
		"a library behind two links": {
			meson: "shared_library('foo', 'a.c', version: '1.2.3')\ntest('a', find_program('sh'), args: files('script'))",
			files: names{"script": "test -r libfoo.so || exit 77; false"},
		},
		"a program behind a link": {
			cmake: test + "file(CREATE_LINK app ${CMAKE_BINARY_DIR}/second SYMBOLIC)",
			files: names{"script": "test -x second || exit 77; false"},
		},
		"a program behind a link that is gone": {
			cmake: test,
			files: names{"script": "ln -s $PWD/ap''p /tmp/l; test -x /tmp/l; is=$?; rm /tmp/l; test $is != 0"},
		},
		"a compile's side file": {
			cmake: test + splitting, files: names{"script": "test -e CMakeFiles/other.dir/a.c.dwo || exit 77; false"},
		},
		"a side file that it then writes": {
			cmake: test + splitting,
			files: names{"script": "f=CMakeFiles/other.dir/a.c.dwo; echo >>$f; grep -q main $f || exit 77; false"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := c.write(t)
			expectTests(t, w, 1, "a:failure", "-R", "a")
			expectTests(t, w, 1, "a:failure")
		})
	}
}

func TestATestThatWasNotChosenRunsOnce(t *testing.T) {
	w := suiteCase{cmake: "add_test(NAME a COMMAND sh ../project/script)", files: names{"script": "./ap''p"}}.write(t)
	for range 2 {
		if notes := w.Quarry("test", "p/build.json").Expect(t, 0).Stderr; strings.Contains(notes, "fail") {
			t.Errorf("the test has failed on its way to a pass: %s", notes)
		}
	}
	w.Write("p/README", "no test reads it")
	equal(t, "tests that ran", ranOf(w, expectTests(t, w, 0, "a"), "test a"), "")
}

func TestATestsLookCountsThoughCTestHasMadeItToo(t *testing.T) {
	w := suiteCase{
		cmake: "include(GoogleTest)\nforeach(p first second)\nadd_executable(${p} g.c)\n" +
			"gtest_discover_tests(${p} TEST_PREFIX ${p} DISCOVERY_MODE PRE_TEST)\nendforeach()",
		files: names{"g.c": `#include <stdio.h>
			#include <string.h>
			#include <unistd.h>
			int main(int c, char **v) {
				if (!strcmp(v[1], "--gtest_list_tests")) return !printf("S.\n  alone\n  peer\n");
				return strstr(v[1], "peer") && !access("/build/build/second", R_OK);
			}`},
	}.write(t)
	for _, line := range w.Steps(expectTests(t, w, 0, "firstS.alone", "p/build.json^first", "-R", "alone").ID) {
		if strings.Contains(line.Name, "second") {
			t.Errorf("the build has the step %s", line.Name)
		}
	}
	expectTests(t, w, 1, "firstS.alone firstS.peer:failure", "p/build.json^first")
}

// The test "current" fails unless something outside "all" has run before it.
func TestATestGetsNothingOutsideAllButItsOwnPrograms(t *testing.T) {
	const renew = "add_custom_command(OUTPUT new.h COMMAND touch new.h COMMAND cp new.h ${CMAKE_SOURCE_DIR}/table)\n" +
		"add_custom_target(renew DEPENDS new.h)\n"
	const current = `add_test(NAME current COMMAND sh -c "$0 && test ! -s ../project/table" $<TARGET_FILE:app> `
	for name, c := range map[string]struct{ cmake, prepare, want string }{
		"a command that it names":     {cmake: current + "new.h ${CMAKE_BINARY_DIR}/new.h)"},
		"a target that init was told": {cmake: current + ")", prepare: "sed -i 's/json all/& renew/' build.json"},
		"what another test's program needs": {want: " own wrapped", cmake: current + `own)
			add_executable(own EXCLUDE_FROM_ALL a.c new.h)
			add_test(own own)
			add_test(NAME wrapped COMMAND env $<TARGET_FILE:own>)`},
		"a program that must not compile": {want: " misuse", cmake: current + `)
			add_executable(misuse EXCLUDE_FROM_ALL table.c)
			add_test(NAME misuse COMMAND ${CMAKE_COMMAND} --build . --target misuse)
			set_tests_properties(misuse PROPERTIES WILL_FAIL ON)`},
	} {
		t.Run(name, func(t *testing.T) {
			files := names{"table": "old", "table.c": "#error"}
			w := suiteCase{cmake: renew + c.cmake, files: files, prepare: c.prepare}.write(t)
			expectTests(t, w, 1, "current:failure"+c.want)
			expectTests(t, w, 1, "current:failure"+c.want, "-R", ".")
		})
	}
}

func TestAChosenTestOfMesonBuildsNothingElse(t *testing.T) {
	w := suiteCase{meson: `l = shared_library('l', 'a.c', version: '1.2.3')
		test('a', executable('own', 'a.c', link_with: l, link_args: '-Wl,--no-as-needed'))`}.write(t)
	for _, line := range w.Steps(expectTests(t, w, 0, "a", "-R", "a").ID) {
		if strings.Contains(line.Name, "app") {
			t.Errorf("the build has the step %s", line.Name)
		}
	}
}

func TestAllTestsDoNotPassWithoutThoseThatABrokenProgramWouldAdd(t *testing.T) {
	const list = " COMMAND sh ${CMAKE_SOURCE_DIR}/list $<TARGET_FILE:unit>)"
	for name, command := range map[string]string{
		"after its link": "add_custom_command(TARGET unit POST_BUILD" + list,
		"by a target":    "add_custom_target(listing ALL" + list,
	} {
		t.Run(name, func(t *testing.T) {
			w := suiteCase{
				cmake: "add_test(good app)\nadd_executable(unit unit.c)\n" + command,
				files: names{"unit.c": "#error", "list": `echo "add_test(unit $1)" >>CTestTestfile.cmake`},
			}.write(t)
			expectTests(t, w, 1, "good step CMakeFiles/unit.dir/unit.c.o:error")
			expectTests(t, w, 0, "good", "-R", "good")
		})
	}
}

// A trial undoes all files, so the test counts its runs in the step's own message queues.
func TestAFailureIsNotBlamedOnTimesAfterAFewRuns(t *testing.T) {
	testkit.Need(t, "/usr/bin/ipcmk", "/usr/bin/ipcs")
	w := suiteCase{cmake: "add_test(NAME a COMMAND sh ../project/script)", files: names{"script": `
		test -s ../project/a.c && test -s ../project/CMakeLists.txt
		ipcmk -Q
		case $(ipcs -q | grep -c ^0x) in 1 | 3 | 5) false; esac`}}.write(t)
	contains(t, "failure", expectTests(t, w, 1, "a:failure").Failure.Message, "passed by chance")
}

var brokenListing = suiteCase{
	cmake: "add_test(good app)\nadd_custom_target(listing ALL sh ${CMAKE_SOURCE_DIR}/list)",
	files: names{"list": `cat absent && echo "add_test(bad false)" >>CTestTestfile.cmake`},
}

func TestAllTestsDoNotPassWithoutThoseThatABrokenScriptWouldAdd(t *testing.T) {
	testkit.KnownLimit(t, "tests-of-a-broken-program", "the command has passed")
	if brokenListing.write(t).Quarry("test", "p/build.json").Code == 0 {
		t.Error("the command has passed")
	}
}

func TestAPatternDoesNotPassWithoutTheTestsThatABrokenScriptWouldAdd(t *testing.T) {
	testkit.KnownLimit(t, "tests-of-a-broken-program", "the command has passed")
	if brokenListing.write(t).Quarry("test", "p/build.json", "-R", "good|bad").Code == 0 {
		t.Error("the command has passed")
	}
}

func TestAllTestsPassBesideWhatIsBrokenAndCanAddNone(t *testing.T) {
	for name, c := range map[string]suiteCase{
		"a library": {cmake: "add_test(good app)\nadd_library(l SHARED broken.c)\n" +
			"set_target_properties(l PROPERTIES VERSION 1.2)\nadd_custom_target(unasked false)"},
		"a command of Meson's": {
			meson: "test('good', app)\ncustom_target('broken', output: 'b', command: 'false', build_by_default: true)",
		},
	} {
		t.Run(name, func(t *testing.T) {
			c.files = names{"broken.c": "#error"}
			expectTests(t, c.write(t), 0, "good")
		})
	}
}
