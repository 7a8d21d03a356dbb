package e2e_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestTranslatedSuiteHasTheArgumentsOfNinjaTest(t *testing.T) {
	const labelled = "add_test(NAME b COMMAND false)\nset_tests_properties(a PROPERTIES LABELS quick DEPENDS b)"
	for arguments, c := range map[string]suiteCase{
		"-C Release -V":         {cmake: "add_test(NAME b COMMAND false CONFIGURATIONS Release)", failure: "b (Failed)"},
		"--repeat until-fail:2": {cmake: "add_test(NAME b COMMAND mkdir once)", failure: "b (Failed)"},
		"--no-tests=error -L x": {failure: "finds no tests"},
		"-Q":                    {tests: "a"},
		"-T Test":               {tests: "a"},
		"-E b":                  {cmake: labelled, tests: "a"},
		"-R a":                  {cmake: labelled, tests: "a"},
		"-L quick -j 4":         {cmake: labelled, tests: "a"},
	} {
		c.cmake = "set(CMAKE_CTEST_ARGUMENTS " + arguments + ")\nadd_test(NAME a COMMAND app)\n" + c.cmake
		t.Run(arguments, c.check)
	}
}

func TestTranslatedSuiteOfTheProjectsOwnTarget(t *testing.T) {
	w := suiteCase{
		cmake:   "add_subdirectory(t)\nadd_custom_target(test ctest -V COMMAND touch passed WORKING_DIRECTORY t)",
		files:   names{"t/CMakeLists.txt": "enable_testing()\nadd_test(NAME b COMMAND false)"},
		prepare: "sed -i /enable_testing/d CMakeLists.txt",
	}.write(t)
	w.Build("p/build.json^build-directory", "-o", "result")
	w.Shell("! test -e result/build-directory/t/passed")
	contains(t, "failure", w.BuildFails("step_failed", "p/build.json^tests").Failure.Message, "b (Failed)")
}

func TestTranslatedTestsUseTheDirectoryOfCTestsLogs(t *testing.T) {
	c := shellTests("touch Testing/Temporary/io/db", "! test -e Testing/Temporary/io/db")
	c.cmake += "file(MAKE_DIRECTORY ${CMAKE_BINARY_DIR}/Testing/Temporary/io)"
	w := c.write(t)
	failed := w.BuildFails("step_failed", "p/build.json^tests", "--reports", "reports")
	equal(t, "the step", failed.Failure.Step, "all tests in order")
	equal(t, "reports of a failure", w.Shell("grep -rl '<failure' reports | wc -l"), "1\n")
}

func TestTranslatedTestsFindWhatTheirToolsWould(t *testing.T) {
	for name, c := range map[string]suiteCase{
		"ninja's log": {cmake: `add_custom_command(OUTPUT stamp COMMAND mkdir once COMMAND touch stamp)
			add_custom_target(e ALL DEPENDS stamp)
			add_test(NAME a COMMAND ${CMAKE_COMMAND} --build . --target e)`},
		"no entry for an edge that never ran": {cmake: `add_custom_command(TARGET app POST_BUILD COMMAND touch stamp)
			add_custom_command(OUTPUT stamp COMMAND touch late stamp)
			add_custom_target(e DEPENDS stamp)
			add_test(NAME a COMMAND sh -c "ninja e && ls late")`},
		"Meson's records": {meson: `executable('late', 'a.c', build_by_default: false)
			test('a', find_program('meson'), args: ['compile', '-C', meson.project_build_root(), 'late'], timeout: 0)`},
		"long arguments": {
			meson: "test('a', app, args: [" + strings.Repeat("'"+strings.Repeat("0", 100)+"', ", 1500) + "])",
		},
		"no old bytecode": {
			files: names{"m.py": "V = 1", "n": "V = 2"},
			cmake: `set(in WORKING_DIRECTORY ${CMAKE_SOURCE_DIR})
				execute_process(COMMAND python3 -c "import m" ${in})
				add_custom_target(e ALL cp n m.py ${in})
				add_test(NAME a COMMAND python3 -c "exit(__import__('m').V - 2)" ${in})`,
		},
	} {
		c.tests = "a"
		t.Run(name, c.check)
	}
}

func TestTranslatedTestDependsOnAnotherThroughADisabledOne(t *testing.T) {
	c := shellTests("touch log", "false", "cat log")
	c.cmake += "set_tests_properties(t1 PROPERTIES DISABLED ON DEPENDS t0)\nset_tests_properties(t2 PROPERTIES DEPENDS t1)"
	c.tests = "t0 t2"
	c.check(t)
}

func TestTranslatedTestsNinjaSparesAnEdgeBehindACompile(t *testing.T) {
	testkit.KnownBug(t, "translated-tests-surroundings", "File exists")
	suiteCase{tests: "a", cmake: `add_custom_command(OUTPUT stamp COMMAND mkdir once COMMAND touch stamp DEPENDS app)
		add_custom_target(e ALL DEPENDS stamp)
		add_test(NAME a COMMAND ${CMAKE_COMMAND} --build . --target e)`}.check(t)
}
