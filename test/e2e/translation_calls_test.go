package e2e_test

import (
	"strings"
	"testing"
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

// withoutCTest frees the name "test" for a target of the project's.
const withoutCTest = "sed -i /enable_testing/d CMakeLists.txt"

func TestTranslatedSuiteRunsAllOfTheProjectsOwnTarget(t *testing.T) {
	const unit = "add_subdirectory(t)\n"
	for name, c := range map[string]suiteCase{
		"fails after CTest": {
			cmake: unit + "add_custom_target(test ctest --test-dir t COMMAND ls absent)", failure: "absent",
		},
		"passes": {cmake: unit + "add_custom_target(test ctest --test-dir t COMMAND app)", tests: "ninja%20test"},
		"builds its tests": {
			cmake: unit + "set_target_properties(app PROPERTIES EXCLUDE_FROM_ALL ON)\n" +
				"add_custom_target(test ctest --test-dir t)\nadd_dependencies(test app)", tests: "ninja%20test",
		},
		"has no call": {cmake: "add_custom_target(test app 3)", failure: "ninja: build stopped"},
		"needs another target": {
			cmake: "add_custom_target(check ls absent)\nadd_custom_target(test DEPENDS check)", failure: "absent",
		},
		"needs a shell": {cmake: unit + "add_custom_target(test ctest --test-dir `echo t`)", tests: "ninja%20test"},
	} {
		c.prepare = withoutCTest
		c.files = names{"t/CMakeLists.txt": "enable_testing()\nadd_test(NAME a COMMAND app)\nadd_test(NAME b COMMAND app)"}
		t.Run(name, c.check)
	}
}

func TestTranslatedSuiteFailsIfTheProjectsOwnTargetFindsNoTest(t *testing.T) {
	const empty = "file(WRITE ${CMAKE_BINARY_DIR}/e/CTestTestfile.cmake)\nadd_custom_target(test ctest --test-dir e"
	for name, c := range map[string]suiteCase{
		"no list":       {cmake: "add_custom_target(test ctest)", failure: noTests},
		"an empty list": {cmake: empty + ")", failure: noTests},
		"and another":   {cmake: "add_subdirectory(t)\n" + empty + " COMMAND ctest --test-dir t)", tests: "ninja%20test"},
	} {
		c.prepare, c.files = withoutCTest, names{"t/CMakeLists.txt": "enable_testing()\nadd_test(NAME a COMMAND app)"}
		t.Run(name, c.check)
	}
}

func TestTranslatedSuiteOfTheProjectsOwnTarget(t *testing.T) {
	w := suiteCase{
		cmake:   "add_subdirectory(t)\nadd_custom_target(test ctest -V COMMAND touch passed WORKING_DIRECTORY t)",
		files:   names{"t/CMakeLists.txt": "enable_testing()\nadd_test(NAME b COMMAND false)"},
		prepare: withoutCTest,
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
	const behind = `add_custom_command(OUTPUT stamp COMMAND mkdir once COMMAND touch stamp DEPENDS app)
		add_custom_target(e ALL DEPENDS stamp)
		add_test(NAME a COMMAND ${CMAKE_COMMAND} --build . --target e)
		`
	const header = "target_compile_options(app PRIVATE -include ${CMAKE_SOURCE_DIR}/h.h)\n"
	const edits = `add_test(NAME a COMMAND sh -c "echo '#error edited' >../project/h.h; ninja app")`
	const wrapped = "set_target_properties(app PROPERTIES C_COMPILER_LAUNCHER env)\n"
	for name, c := range map[string]suiteCase{
		"plain":            {cmake: behind, tests: "a"},
		"behind a wrapper": {cmake: behind + wrapped, tests: "a"},
		"must fail":        {cmake: behind + "set_tests_properties(a PROPERTIES WILL_FAIL ON)", failure: "a (Failed)"},
		"a script with a depfile": {tests: "a", cmake: `
			add_custom_command(OUTPUT s COMMAND mkdir once COMMAND touch s COMMAND echo s: ../project/a.c >s.d DEPFILE s.d)
			add_custom_target(e ALL DEPENDS s)
			add_test(NAME a COMMAND ninja e)`},
		"but not after its own edit of a header": {cmake: header + edits, failure: "#error edited"},
		"nor behind a wrapper":                   {cmake: header + wrapped + edits, failure: "#error edited"},
	} {
		c.files = names{"h.h": ""}
		t.Run(name, c.check)
	}
}

func TestTranslatedTestsFindWhatEdgesLeftInTheCache(t *testing.T) {
	const unseen, named = "d=~/.$(echo cache)/own; ", "d=~/.cache/own; "
	const write = "mkdir -p $d; echo exit 7 >>$d/n; chmod 755 $d/n"
	const edge, rival = "add_custom_target(e ALL sh ../project/edge)\n", "add_custom_target(f ALL sh ../project/edge 2)\n"
	for name, c := range map[string]suiteCase{
		"passes":                 {cmake: edge, files: names{"edge": unseen + write, "test": "$d/n; test $? = 7"}, tests: "a b"},
		"fails":                  {cmake: edge, files: names{"edge": unseen + write, "test": "! ls $d/n"}, failure: "a (Failed)"},
		"of a nested build":      {cmake: edge, files: names{"edge": "ninja --version; " + unseen + write, "test": "ls $d/n"}, tests: "a b"},
		"in doubt":               {cmake: edge + rival, files: names{"edge": named + write, "test": "! ls $d/n"}, failure: "in no order"},
		"in doubt, and not used": {cmake: edge + rival, files: names{"edge": named + write, "test": ":"}, tests: "a b"},
	} {
		c.cmake += "add_test(NAME a COMMAND sh ../project/test)\nadd_test(NAME b COMMAND app)"
		c.files["test"] = unseen + c.files["test"]
		t.Run(name, c.check)
	}
}
