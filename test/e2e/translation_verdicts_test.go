package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// A suiteCase is a project with the program "app", which exits with its argument, or with 9 if it has "a.b" set.
type suiteCase struct {
	cmake, meson string // the last lines of one tool's file
	files        names
	prepare      string   // runs in the project, after "quarry init"
	options      []string // for the tool
	// Either the suite passes with these tests, or its failure has this text.
	tests, failure string
}

// noTests is the failure of a suite whose project has been built, and has no test.
const noTests = "the project has no tests"

func (c suiteCase) write(t *testing.T) *harness.Workspace {
	testkit.Need(t, "/usr/bin/cc", "/usr/bin/ninja", "/usr/bin/cmake", "/usr/bin/meson")
	w := onShared(t)
	w.Write("p/a.c", "#include <stdlib.h>\n"+
		`int main(int c, char **v) { return getenv("a.b") ? 9 : c > 1 ? atoi(v[1]) : 0; }`)
	if c.meson != "" {
		w.Write("p/meson.build", "project('p', 'c') # "+w.Salt+"\napp = executable('app', 'a.c')\n"+c.meson+"\n")
	} else {
		w.Write("p/CMakeLists.txt", "cmake_minimum_required(VERSION 3.20) # "+w.Salt+
			"\nproject(p C)\nenable_testing()\nadd_executable(app a.c)\n"+c.cmake+"\n")
	}
	for name, text := range c.files {
		w.Write("p/"+name, text)
	}
	w.Quarry(append([]string{"init", "-C", "p", "--"}, c.options...)...).Expect(t, 0)
	w.Shell("cd p; " + c.prepare)
	return w
}

func (c suiteCase) check(t *testing.T) {
	w := c.write(t)
	if c.failure != "" {
		contains(t, "failure", w.BuildFails("step_failed", "p/build.json^tests").Failure.Message, c.failure)
		return
	}
	w.Build("p/build.json^tests", "-o", "result")
	equal(t, "tests", w.Shell("cd result/tests; echo *"), c.tests+"\n")
}

func TestTranslatedSuitesGiveCTestsVerdict(t *testing.T) {
	multi := []string{"-GNinja Multi-Config"}
	const byConfiguration = "add_test(NAME debug CONFIGURATIONS Debug COMMAND app)\n" +
		"add_test(NAME release CONFIGURATIONS Release COMMAND app)"
	for name, c := range map[string]suiteCase{
		"several configurations": {options: multi, cmake: "add_test(NAME bad COMMAND app 1)", failure: "bad (Failed)"},
		"another default": {
			options: append(multi, "-DCMAKE_DEFAULT_BUILD_TYPE=Release"), cmake: byConfiguration, tests: "release",
		},
		"no test": {failure: noTests},
		"hooks that print": {
			cmake: "add_test(NAME a COMMAND app)\nconfigure_file(hooks CTestCustom.cmake COPYONLY)", tests: "a",
			files: names{"hooks": "set(CTEST_CUSTOM_PRE_TEST \"echo {} {\")\nset(CTEST_CUSTOM_POST_TEST \"echo }\")\n"},
		},
		"hook that cannot run twice": {
			cmake: "add_test(NAME a COMMAND ls work)\nconfigure_file(hooks CTestCustom.cmake COPYONLY)", tests: "a",
			files: names{"hooks": `set(CTEST_CUSTOM_PRE_TEST "mkdir work")`},
		},
		"script that prints": {
			cmake: "add_test(NAME a COMMAND app)\nconfigure_file(script CTestCustom.cmake COPYONLY)", tests: "a",
			files: names{"script": "execute_process(COMMAND echo {} {)"},
		},
		"long names of needs": {
			cmake: `add_test(NAME other COMMAND true)
				add_test(NAME ignored COMMAND false)
				file(WRITE ${CMAKE_BINARY_DIR}/CTestCustom.cmake "set(CTEST_CUSTOM_TESTS_IGNORE ignored)")
				string(REPEAT x 35000 long)
				add_test(NAME a${long} COMMAND touch a)
				add_test(NAME b${long} COMMAND touch b)
				add_test(NAME last COMMAND sh -c "cat a b && echo both ran; false")
				set_tests_properties(last PROPERTIES DEPENDS "a${long};b${long}")`,
			failure: "both ran",
		},
	} {
		t.Run(name, c.check)
	}
}

func TestATranslatedSuiteWithNoTestFails(t *testing.T) {
	for name, c := range map[string]suiteCase{
		"CMake":             {},
		"Meson":             {meson: "message('none')"},
		"all are disabled":  {cmake: "add_test(NAME a COMMAND app)\nset_tests_properties(a PROPERTIES DISABLED ON)"},
		"a program is test": {cmake: "add_executable(test a.c)", prepare: withoutCTest},
	} {
		t.Run(name, func(t *testing.T) {
			w := c.write(t)
			w.Build("p/build.json^build-directory")
			contains(t, "failure", w.BuildFails("step_failed", "p/build.json^tests").Failure.Message, noTests)
		})
	}
}

func TestTranslatedSuitesGiveMesonsVerdict(t *testing.T) {
	for name, c := range map[string]suiteCase{
		"variable that a shell drops": {meson: "test('a', app, env: {'a.b': '1'})", failure: "exit status 9"},
		"the same in the setup": {
			meson: "test('a', app)\nadd_test_setup('s', env: {'a.b': '1'}, is_default: true)", failure: "exit status 9",
		},
		"project's order of libraries": {
			meson: `env = environment()
				env.prepend('LD_LIBRARY_PATH', meson.current_build_dir() / 'z', meson.current_build_dir() / 'a')
				test('a', find_program('sh'), args: ['-c', 'echo $LD_LIBRARY_PATH | grep /z:.*/a'], env: env)`,
			tests: "a",
		},
		"jar": { // the wrapper stands in for Java
			meson: `test('a', find_program('a.jar'))
				add_test_setup('s', exe_wrapper: ['sh', '-c', 'test "$0 $1" = "java -jar"'], is_default: true)`,
			prepare: "echo >a.jar; chmod +x a.jar", tests: "a",
		},
		"cross build with no emulator": {
			meson: "test('a', app, args: '1')", options: []string{"--cross-file", "cross"}, tests: "a",
			files: names{"cross": "[binaries]\nc = 'cc'\n[properties]\nneeds_exe_wrapper = true\n"},
		},
	} {
		t.Run(name, c.check)
	}
}

func TestTranslationRefusesUsedLinksOutOfTheProject(t *testing.T) {
	const link, refusal = "ln -s ../cases", "the link /build/project/cases leads out of the project"
	const glob, loop = "file(GLOB cases cases/*)", `sh -c "ls ../project/cases/ || :"`
	for name, c := range map[string]suiteCase{
		"by CMake":     {prepare: link, cmake: glob, failure: refusal},
		"absolute":     {prepare: "ln -s /home/ada/cases", cmake: glob, failure: refusal},
		"by Meson":     {prepare: link, meson: "import('fs').is_dir('cases')", failure: refusal},
		"by an edge":   {prepare: link, cmake: "add_custom_target(e ALL " + loop + " VERBATIM)", failure: refusal},
		"by a test":    {prepare: link, cmake: "add_test(NAME a COMMAND " + loop + ")", failure: refusal},
		"by a compile": {prepare: link, cmake: "target_include_directories(app PRIVATE cases)", failure: refusal},
		"by nothing":   {prepare: link, cmake: "add_test(NAME a COMMAND app)", tests: "a"},
		"inside":       {prepare: "ln -s absent cases", cmake: glob, failure: noTests},
		"unwatched": {
			prepare: link + "; sed -i 's,./quarry --watch-links; ,,' build.json", cmake: glob, failure: refusal,
		},
		"given as an input": {
			prepare: link + `; mkdir ../cases; sed -i 's|"project":|"cases": "../cases", &|' build.json`,
			cmake:   glob + "\nadd_test(NAME a COMMAND ls ../project/cases/)", tests: "a",
		},
	} {
		t.Run(name, c.check)
	}
}
