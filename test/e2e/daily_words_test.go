package e2e_test

import (
	"strings"
	"testing"
)

func TestARelativePathInAnOptionStartsAtTheProject(t *testing.T) {
	const program = "int main(void) { return ANSWER; }"
	for name, c := range map[string]suiteCase{
		"CMake": {
			options: []string{"-DCONFIG=d/tiny.h"}, files: names{"b.c": program, "d/tiny.h": "#define ANSWER 5"},
			cmake: `set(CONFIG "" CACHE FILEPATH "")
				add_executable(b b.c)
				target_compile_options(b PRIVATE -include ${CONFIG})`,
		},
		"Meson": {
			options: []string{"--native-file", "d/native.ini"}, meson: "executable('b', 'b.c')",
			files: names{"b.c": program, "d/native.ini": "[built-in options]\nc_args = ['-DANSWER=5']\n"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := c.write(t)
			w.Quarry("run", "p/build.json^b").Expect(t, 5)
			w.Write("beside.h", "")
			for _, option := range []string{"-DCONFIG:FILEPATH=../beside.h", "-C../beside.h", "-DL=a;d/../../beside.h"} {
				w.Quarry("init", "-C", "p", "--file", "other.json", "--", option).Expect(t, 2, "beside.h lies outside")
			}
			w.Quarry("init", "-C", "p", "--file", "other.json", "--", "-DA=d/../b.c", "-DB=../absent", "-DC=1..2").Expect(t, 0)
		})
	}
}

func TestAMesonTargetsNameIsNotTakenForAnothersPath(t *testing.T) {
	w := suiteCase{meson: "subdir('src')\nsubdir('test')", files: names{
		"src/meson.build": "executable('test-utils', '../b.c')", "b.c": "int main(void) { return 5; }",
		"test/meson.build": "executable('utils', '../a.c')",
	}}.write(t)
	w.Quarry("run", "p/build.json^test-utils").Expect(t, 1, "could mean src/test-utils or test/utils")
	w.Quarry("run", "p/build.json^src/test-utils").Expect(t, 5)
	w.Quarry("run", "p/build.json^utils").Expect(t, 0)
}

func TestAShardDoesNotReachATestsChildren(t *testing.T) {
	files := names{"g.c": fakeGoogleTest, "s.c": "#define CASE(name) name[2] == 'a' && system(\"./g\")\n" + fakeGoogleTest}
	for name, c := range map[string]suiteCase{
		"CMake": {files: files, cmake: "add_executable(g g.c)\nadd_executable(s s.c)\nadd_test(s s)"},
		"Meson": {files: files, meson: "test('s', executable('s', 's.c'), depends: executable('g', 'g.c'))"},
	} {
		t.Run(name, func(t *testing.T) {
			expectTests(t, c.write(t), 1, "s (shard 1):failure s (shard 2) s (shard 3) s (shard 4)", "--shards", "4")
		})
	}
}

func TestAShardHasItsWholeFixtureAndItsOwnArguments(t *testing.T) {
	w := suiteCase{cmake: "add_subdirectory(d)", files: names{
		"setup.c": `#define CASE(name) !fopen(name, "w")` + "\n" + fakeGoogleTest,
		"use.c": `#define CASE(name) system("cat S.a S.b S.c") || strcmp(v[1], "a;\"b") || *v[2]` +
			"\n" + fakeGoogleTest,
		"d/CMakeLists.txt": `add_executable(setup ../setup.c)
			add_executable(use ../use.c)
			add_test(NAME setup COMMAND setup)
			add_test(use use [[a;"b]] "")
			set_tests_properties(setup PROPERTIES FIXTURES_SETUP f)
			set_tests_properties(use PROPERTIES FIXTURES_REQUIRED f)`,
	}}.write(t)
	expectTests(t, w, 0, "use (shard 1) use (shard 2)", "-R", "use", "--shards", "2")
}

func TestAProgramThatHeedsNoFilterRunsWholeInEachShard(t *testing.T) {
	for name, program := range map[string]string{
		"ever": "#include <string.h>\n#define strncmp(a, b, n) 1\n" + fakeGoogleTest,
		// Only this one shows whether it was given a filter.
		"while it lists": strings.Replace(fakeGoogleTest, "char *minus", "if (lists) filter = 0; char *minus", 1),
	} {
		t.Run(name, func(t *testing.T) {
			w := suiteCase{cmake: "add_executable(g g.c)\nadd_test(NAME g COMMAND g)", files: names{"g.c": program}}.write(t)
			expectTests(t, w, 1, "g (shard 1):failure g (shard 2):failure", "--shards", "2")
		})
	}
}

func TestTheCopyOfRunKeepsNoDeletedDirectory(t *testing.T) {
	w := suiteCase{
		cmake: "file(COPY data DESTINATION .)",
		files: names{"data/dark/f": "", "data/light/deep/f": "", "data/file": "", "data/dir/f": ""},
	}.write(t)
	list := func(first string) string {
		script := `sh -c 'cd "${0%/*}/data"; ` + first + `; echo $(find * | sort)'`
		return w.Quarry("run", "p/build.json^app", "--under", script).Expect(t, 0).Stdout
	}
	list("touch own light/own")
	w.Shell("cd p/data; rm -r light file dir; mkdir file; touch file/f dir")
	equal(t, "the copy", list(":"), "dark dark/f dir file file/f own\n")
}

func TestRunSetsNoVariableForItsLibraries(t *testing.T) {
	for name, options := range map[string][]string{
		"position-independent": nil,
		"at a fixed address":   {"-DCMAKE_C_FLAGS=-fno-pie", "-DCMAKE_EXE_LINKER_FLAGS=-no-pie"},
	} {
		t.Run(name, func(t *testing.T) {
			w := suiteCase{options: options, cmake: `add_library(plugin MODULE plugin.c)
				set_target_properties(plugin PROPERTIES LIBRARY_OUTPUT_DIRECTORY d)
				add_executable(main main.c)
				add_dependencies(main plugin)
				set_target_properties(main PROPERTIES BUILD_RPATH ${CMAKE_BINARY_DIR}/d)
				target_link_libraries(main dl)`, files: names{
				"plugin.c": "int plugin;",
				"main.c": `#include <dlfcn.h>
					#include <stdlib.h>
					char large[1 << 24];
					int main(void) {
						return large[1 << 23] + !dlopen("libplugin.so", RTLD_NOW) + !system("env | grep ^LD_.*quarry/built");
					}`,
			}}.write(t)
			for range 2 {
				w.Quarry("run", "p/build.json^main").Expect(t, 0)
			}
		})
	}
}
