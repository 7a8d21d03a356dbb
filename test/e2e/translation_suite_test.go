package e2e_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// ranOf lists the steps that ran for a build, and whose names have a prefix.
func ranOf(w *harness.Workspace, build harness.Build, prefix string) string {
	var ran []string
	for _, line := range w.Steps(build.ID) {
		if name, has := strings.CutPrefix(line.Name, prefix); has && line.How != "cached" {
			ran = append(ran, name)
		}
	}
	return strings.Join(ran, ", ")
}

func TestInitAndTheTestsOfATranslation(t *testing.T) {
	for tool, files := range map[string]names{
		"cmake": {"CMakeLists.txt": `cmake_minimum_required(VERSION 3.20)
			project(p C)
			enable_testing()
			add_executable(a a.c)
			add_executable(tests b.c)
			add_custom_target(key ALL sh -c "touch key && chmod 600 key" VERBATIM)
			add_test(NAME a COMMAND a)
			add_test(NAME "b/(it's)^" COMMAND tests)
			set_tests_properties("b/(it's)^" PROPERTIES WILL_FAIL TRUE)
			add_test(NAME data COMMAND sh ${CMAKE_SOURCE_DIR}/check)
			set_tests_properties(data PROPERTIES ENVIRONMENT WORD=good)
			add_test(NAME off COMMAND false)
			set_tests_properties(off PROPERTIES DISABLED TRUE)`},
		"meson": {"meson.build": `project('p', 'c')
			configure_file(output: 'config.h', configuration: {'A': 1})
			custom_target(output: 'key', command: ['sh', '-c', 'touch key && chmod 600 key'], build_by_default: true)
			test('a', executable('a', 'a.c'))
			test('b/(it\'s)^', executable('tests', 'b.c'), should_fail: true)
			env = environment({'WORD': 'good'})
			env.prepend('PATH', '/nowhere')
			test('data', find_program('sh'), args: files('check'), env: env)`},
	} {
		t.Run(tool, func(t *testing.T) {
			testkit.Need(t, "/usr/bin/cc", "/usr/bin/ninja", "/usr/bin/"+tool)
			w := onShared(t)
			for name, text := range files {
				w.Write("p/"+name, text+"\n# "+w.Salt+"\n")
			}
			program := func(name, code string) {
				w.Write("p/"+name, `char salt[] = "`+w.Salt+`"; int main(void) { return `+code+"; }\n")
			}
			program("a.c", "0")
			program("b.c", "1")
			w.Write("p/check", "test $(stat -c %a key) = 600 && grep $WORD ../project/data # "+w.Salt)
			w.Write("p/data", "good\n")
			w.Quarry("init", "-C", "p", "a").Expect(t, 0)
			w.Quarry("init", "-C", "p").Expect(t, 2)
			tests := func() harness.Build { return w.Build("p/build.json", "-o", "result", "--reports", "reports") }

			equal(t, "tests", ranOf(w, tests(), "test "), "a, b/(it's)%5E, data")
			equal(t, "reports", w.Shell("result/a && grep -rl '<testcase' reports | wc -l"), "3\n")
			w.Build("p/build.json", "--check")
			w.Write("p/README", "new")
			equal(t, "tests after a new file", ranOf(w, tests(), "test "), "")
			program("b.c", "22")
			edited := tests()
			equal(t, "tests after an edit", ranOf(w, edited, "test "), "b/(it's)%5E")
			equal(t, "generators after an edit", ranOf(w, edited, "conf"), "")

			w.Write("p/data", "bad\n")
			failed := w.BuildFails("step_failed", "p/build.json^tests", "--reports", "failed")
			equal(t, "failed test", failed.Failure.Step, "test data")
			equal(t, "its report", w.Shell("grep -rl '<failure' failed | wc -l"), "1\n")
		})
	}
}

func TestTranslatedTestsOfCTestShareWhatTheyDeclare(t *testing.T) {
	testkit.Need(t, "/usr/bin/ninja", "/usr/bin/cmake")
	w := onShared(t)
	w.Write("p/CMakeLists.txt", `cmake_minimum_required(VERSION 3.20)
		project(p NONE)
		enable_testing()
		add_test(NAME setup COMMAND touch fixture)
		add_test(NAME write COMMAND cp fixture `+w.Salt+`)
		add_test(NAME read COMMAND cat `+w.Salt+`)
		set_tests_properties(setup PROPERTIES FIXTURES_SETUP f)
		set_tests_properties(write PROPERTIES FIXTURES_REQUIRED f)
		set_tests_properties(read PROPERTIES DEPENDS write)
		add_custom_target(discover ALL sh -c "echo 'add_test(found true)' >found.cmake" VERBATIM)
		set_property(DIRECTORY PROPERTY TEST_INCLUDE_FILES ${CMAKE_BINARY_DIR}/found.cmake)`)
	w.Quarry("init").Expect(t, 2)
	w.Quarry("init", "-C", "p").Expect(t, 0)
	w.Build("p/build.json^tests", "-o", "result")
	equal(t, "tests", w.Shell("cd result/tests; echo *"), "found read setup write\n")
}

func TestTranslatedTestsOfMesonHaveTheDefaultSetup(t *testing.T) {
	testkit.Need(t, "/usr/bin/ninja", "/usr/bin/meson")
	w := onShared(t)
	w.Write("p/meson.build", `project('p') # `+w.Salt+`
		sh = find_program('sh')
		add_test_setup('other', env: ['STRICT=no'])
		add_test_setup('usual', is_default: true, env: ['STRICT=yes'], exe_wrapper: ['env', 'WRAPPED=yes'],
			exclude_suites: ['slow', 'p:flaky', 'q:quick'], timeout_multiplier: 600)
		env = environment()
		env.append('STRICT', 'more')
		test('env', sh, args: ['-c', 'test "$STRICT" = yes:more'], env: env, suite: 'quick')
		test('wrapper', sh, args: ['-c', 'test "$WRAPPED" = yes'])
		test('timeout', sh, args: ['-c', 'sleep 2'], timeout: 1)
		test('slow', sh, args: ['-c', 'false'], suite: 'slow')
		test('flaky', sh, args: ['-c', 'false'], suite: ['quick', 'flaky'])
		`)
	w.Quarry("init", "-C", "p").Expect(t, 0)
	w.Build("p/build.json^tests", "-o", "result")
	equal(t, "tests", w.Shell("cd result/tests; echo *"), "env timeout wrapper\n")
}

func TestTranslatedTestsOfMesonRunUnderTheEmulator(t *testing.T) {
	testkit.Need(t, "/usr/bin/cc", "/usr/bin/ninja", "/usr/bin/meson")
	w := onShared(t)
	w.Write("p/cross", "[binaries]\nc = 'cc'\nexe_wrapper = ['env', 'EMULATED=1']\n"+
		"[properties]\nneeds_exe_wrapper = true\n")
	w.Write("p/meson.build", "project('p', 'c')\ntest('a', executable('a', 'a.c')) # "+w.Salt+"\n")
	w.Write("p/a.c", "#include <stdlib.h>\nint main(void) { return !getenv(\"EMULATED\"); }\n")
	w.Quarry("init", "-C", "p", "--", "--cross-file", "cross").Expect(t, 0)
	w.Build("p/build.json^tests", "-o", "result")
	equal(t, "tests", w.Shell("ls result/tests"), "a\n")
}

// In either order ninja makes both edits. Their layers, merged, have only one.
func TestTranslatedTestsRefuseUnorderedWriters(t *testing.T) {
	testkit.Need(t, "/usr/bin/ninja", "/usr/bin/cmake")
	w := onShared(t)
	w.Write("p/CMakeLists.txt", `cmake_minimum_required(VERSION 3.20) # `+w.Salt+`
		project(p NONE)
		enable_testing()
		file(WRITE ${CMAKE_BINARY_DIR}/shared ab)
		add_custom_target(a ALL sed -i s/a/A/ shared)
		add_custom_target(b ALL sed -i s/b/B/ shared)
		add_test(NAME lost COMMAND grep -v AB shared)`)
	w.Quarry("init", "-C", "p").Expect(t, 0)
	equal(t, "failed step", w.BuildFails("step_failed", "p/build.json^tests").Failure.Step, "|check")
}

func TestInitOffersFilesThatAreNoDefaultTarget(t *testing.T) {
	testkit.Need(t, "/usr/bin/cc", "/usr/bin/ninja", "/usr/bin/cmake")
	w := onShared(t)
	w.Write("p/CMakeLists.txt", `cmake_minimum_required(VERSION 3.20) # `+w.Salt+`
		project(p C)
		add_executable(app a.c)
		set_target_properties(app PROPERTIES VERSION 1.2)
		add_executable(extra EXCLUDE_FROM_ALL a.c)
		enable_testing()
		add_test(NAME runs COMMAND app)`)
	w.Write("p/a.c", "int main(void) { return 0; }\n")
	w.Quarry("init", "-C", "p", "app", "app-1.2", "extra", "build-directory").Expect(t, 0)
	w.Build("p/build.json", "-o", "result")
	equal(t, "the link", w.Shell("result/app && result/extra && readlink result/app"), "app-1.2\n")
}

func TestMesonUnderQuarryStillSeesKindsAndSizes(t *testing.T) {
	testkit.Need(t, "/usr/bin/ninja", "/usr/bin/meson")
	w := onShared(t)
	w.Write("p/meson.build", `project('p') # `+w.Salt+`
		files('a.c')
		path = run_command('sh', '-c', 'echo ${PYTHONPATH-unset}', check: true).stdout().strip()
		configure_file(output: 'seen', configuration: {'SIZE': import('fs').size('b.c'), 'PATH': path})`)
	w.Quarry("init", "-C", "p").Expect(t, 0)
	build := func(edit string, runs bool, size string) {
		t.Helper()
		w.Shell("rm -rf result; cd p; " + edit)
		ran := ranOf(w, w.Build("p/build.json^build-directory", "-o", "result"), "conf")
		equal(t, "whether the generator ran after "+edit, ran != "", runs)
		equal(t, "what Meson saw", w.Shell("grep define result/*/seen"), "#define PATH unset\n#define SIZE "+size+"\n")
	}
	build("touch a.c b.c", true, "0")
	build("echo >a.c", false, "0")
	build("echo >b.c", true, "1")
	for _, edit := range []string{"rm p/a.c", "mkdir p/a.c", "rmdir p/a.c; ln -s /dev/null p/a.c"} {
		w.Shell(edit)
		equal(t, "the step that fails after "+edit, w.BuildFails("step_failed", "p/build.json").Failure.Step, "configure")
	}
}
