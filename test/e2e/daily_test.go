package e2e_test

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestAnyTargetIsBuiltWithNoEditOfTheRecipe(t *testing.T) {
	for name, c := range map[string]suiteCase{
		"CMake": {
			cmake: `add_subdirectory(d)
				add_custom_target(broken ALL false)
				add_custom_target(docs sh -c "echo text | tee manual" USES_TERMINAL VERBATIM)`,
			files: names{"d/CMakeLists.txt": "add_executable(tool EXCLUDE_FROM_ALL ../a.c)"},
		},
		"Meson": {
			meson: `subdir('d')
				custom_target('broken', output: 'b', command: 'false', build_by_default: true)
				static_library('tool', 'a.c')
				run_target('docs', command: ['sh', '-c', 'echo text | tee manual'])`,
			files: names{"d/meson.build": "executable('tool', '../a.c', build_by_default: false)"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := c.write(t)
			before := w.Read("p/build.json")
			for _, target := range []string{"tool", "d/tool", "d-tool", "docs"} {
				w.Build("p/build.json^"+target, "-o", "out")
			}
			equal(t, "results", w.Shell("out/tool 3 || echo $?; cmp out/tool out/d-tool; cat out/docs/manual"), "3\ntext\n")
			contains(t, "failure", w.BuildFails("step_failed", "p/build.json^tol").Failure.Message, `no target "tol"`)
			contains(t, "notes", w.Quarry("build", "p/build.json^docs").Expect(t, 0).Stderr, "text\n")
			equal(t, "the recipe", w.Read("p/build.json"), before)
		})
	}
}

func TestInstallGivesTheTreeThatTheToolDoes(t *testing.T) {
	const library = "int f(void) { return 0; }"
	for name, c := range map[string]struct {
		suiteCase
		configure string
	}{
		"CMake": {configure: "cmake -GNinja -S p -B b", suiteCase: suiteCase{cmake: `add_library(l SHARED l.c)
			set_target_properties(l PROPERTIES VERSION 1.2 SOVERSION 1)
			add_executable(unwanted a.c)
			install(TARGETS app l)
			install(FILES l.c DESTINATION /etc)`}},
		"Meson": {configure: "meson setup b p", suiteCase: suiteCase{meson: `executable('e', 'a.c', install: true)
			shared_library('l', 'l.c', version: '1.2.0', install: true)
			install_data('l.c', install_dir: '/etc')`}},
	} {
		t.Run(name, func(t *testing.T) {
			c.files = names{"l.c": library}
			w := c.write(t)
			w.Shell(c.configure + " && DESTDIR=$PWD/real ninja -C b install")
			w.Build("p/build.json^install", "-o", "out")
			const list = "; find . -printf '%y %p %l\n' | sort"
			contains(t, "the real tree", w.Shell("cd real"+list), "libl.so.1")
			equal(t, "the tree", w.Shell("cd out/install"+list), w.Shell("cd real"+list))
		})
	}
}

func TestInitTakesAPresetForASecondConfiguration(t *testing.T) {
	const presets = `{"version": 3, "configurePresets": [{"name": "NAME", "generator": "Unix Makefiles",
		"binaryDir": "${sourceDir}/elsewhere", "cacheVariables": {"WORD": "NAME"}}]}`
	w := suiteCase{cmake: `file(WRITE ${CMAKE_BINARY_DIR}/word "[${WORD}]")`, files: names{
		"CMakePresets.json": strings.ReplaceAll(presets, "NAME", "shared"), ".gitignore": "CMakeUserPresets.json",
		"CMakeUserPresets.json": strings.ReplaceAll(presets, "NAME", "mine"),
	}, prepare: "git init -q"}.write(t)
	for file, word := range map[string]string{"build.json": "", "shared.json": "shared", "mine.json": "mine"} {
		if word != "" {
			w.Quarry("init", "-C", "p", "--file", file, "--preset", word).Expect(t, 0)
		}
		w.Build("p/"+file+"^build-directory", "-o", "out")
		equal(t, file, w.Read("out/build-directory/word"), "["+word+"]")
	}
	w.Quarry("init", "-C", "p", "--file", "d/build.json").Expect(t, 2)
}

var withLibraries = names{
	"d/inner.c": "int inner(void) {\n\treturn 1; // the inner line\n}\n",
	"outer.c":   "int inner(void);\nint outer(void) { return 40 + inner(); }\n",
	"main.c": "#include <stdio.h>\n#include \"made.h\"\nint outer(void);\n" +
		`int main(int c, char **v) { printf("%d %s %s\n", outer(), MADE, c > 1 ? v[1] : ""); return 7; }`,
	"made.in":          "#define MADE \"made\"\n",
	"d/CMakeLists.txt": "add_library(inner SHARED inner.c)",
	"d/meson.build":    "inner = shared_library('inner', 'inner.c')",
}

var librariesCases = map[string]suiteCase{
	"CMake": {files: withLibraries, options: []string{"-DCMAKE_BUILD_TYPE=Debug"}, cmake: `add_subdirectory(d)
		add_library(outer SHARED outer.c)
		set_target_properties(outer PROPERTIES VERSION 1.2 LIBRARY_OUTPUT_DIRECTORY ${CMAKE_SOURCE_DIR}/lib)
		target_link_libraries(outer PRIVATE inner)
		add_custom_command(OUTPUT made.h COMMAND cp ${CMAKE_SOURCE_DIR}/made.in made.h DEPENDS made.in)
		add_executable(main main.c made.h)
		target_include_directories(main PRIVATE ${CMAKE_BINARY_DIR})
		target_link_libraries(main outer)`},
	"Meson": {files: withLibraries, meson: `subdir('d')
		outer = shared_library('outer', 'outer.c', link_with: inner, version: '1.2.0')
		made = custom_target('made', input: 'made.in', output: 'made.h', command: ['cp', '@INPUT@', '@OUTPUT@'])
		executable('main', 'main.c', made, link_with: outer)`},
}

func TestRunStartsAProgramWithItsLibraries(t *testing.T) {
	for name, c := range librariesCases {
		t.Run(name, func(t *testing.T) {
			w := c.write(t)
			equal(t, "output", w.Quarry("run", "p/build.json^main", "--", "--json").Expect(t, 7).Stdout, "41 made --json\n")
			w.Shell("sed -i 's/return 1/return 2/' p/d/inner.c")
			equal(t, "output after an edit", w.Quarry("run", "p/build.json^main").Expect(t, 7).Stdout, "42 made \n")
			contains(t, "error", w.Quarry("run", "p/build.json^all").Expect(t, 2).Stderr, "no program")
			contains(t, "error", w.Quarry("run", "main").Expect(t, 2).Stderr, "as in build.json^main")
			contains(t, "error", w.Quarry("run", "p/build.json").Expect(t, 2).Stderr, "as in p/build.json^app")
			contains(t, "error", w.Quarry("run", "p/build.json^outer").Expect(t, 2).Stderr, "no program")
			w.Write("p/main.c", "#error broken")
			equal(t, "output of an old program", w.Quarry("run", "p/build.json^main").Expect(t, 1).Stdout, "")
		})
	}
}

func TestGdbFindsTheSources(t *testing.T) {
	testkit.Need(t, "/usr/bin/gdb")
	for name, c := range librariesCases {
		t.Run(name, func(t *testing.T) {
			w := c.write(t)
			w.Write("commands", "break main\nrun\nbreak inner\ncontinue\n")
			printed := w.StartProgram([]string{"QUARRY_CONFIG=" + w.Config, "XDG_CACHE_HOME=" + w.Home()}, "sh", "-c",
				harness.Program(t)+" run --gdb p/build.json^main <commands").Wait().Stdout
			contains(t, "what gdb prints", printed, "return 1; // the inner line")
		})
	}
}

func TestCompileCommandsWorkInTheCheckout(t *testing.T) {
	for name, c := range librariesCases {
		t.Run(name, func(t *testing.T) {
			w := c.write(t)
			w.Quarry("compdb", "p/build.json").Expect(t, 0)
			w.Quarry("compdb", "p/build.json").Expect(t, 0) // over its own file
			var compiles []struct {
				Directory, File string
				Arguments       []string
			}
			if err := json.Unmarshal([]byte(w.Read("p/compile_commands.json")), &compiles); err != nil {
				t.Fatal(err)
			}
			var files []string
			for _, compile := range compiles {
				files = append(files, strings.TrimPrefix(compile.File, w.Path("p")))
				check := exec.Command(compile.Arguments[0], compile.Arguments[1:]...)
				check.Dir = compile.Directory
				if printed, err := check.CombinedOutput(); err != nil || !slices.Contains(compile.Arguments, compile.File) {
					t.Errorf("%q: %v\n%s", compile.Arguments, err, printed)
				}
			}
			equal(t, "files", strings.Join(slices.Sorted(slices.Values(files)), " "), "/a.c /d/inner.c /main.c /outer.c")
			w.Shell("rm p/compile_commands.json; sed -i 's/cp\\b/false/' p/[Cm][Me][as]*") // the header fails
			w.Quarry("compdb", "p/build.json").Expect(t, 0)
			contains(t, "the file", w.Read("p/compile_commands.json"), "outer.c")
		})
	}
}

func TestWarningsAndErrorsNameTheCheckout(t *testing.T) {
	for name, c := range map[string]suiteCase{
		"CMake": {cmake: `message(WARNING "from the tool")`},
		"Meson": {meson: "warning('from the tool')"},
	} {
		t.Run(name, func(t *testing.T) {
			w := c.write(t)
			w.Write("p/a.c", "#warning careful "+w.Salt+"\nint main(void) {}\n")
			first := w.Quarry("build", "p/build.json^app").Expect(t, 0).Stderr
			contains(t, "notes", first, w.Path("p/a.c")+":1:2: warning: #warning careful")
			contains(t, "notes", first, "from the tool")
			if again := w.Quarry("build", "p/build.json^app").Expect(t, 0).Stderr; strings.Contains(again, "careful") {
				t.Errorf("a step that did not run has warned: %s", again)
			}
			w.Write("p/a.c", "#error broken\n")
			failure := w.Quarry("build", "p/build.json^build-directory").Expect(t, 1).Stderr
			if contains(t, "failure", failure, "\n"+w.Path("p/a.c")+":1:2: error"); strings.Contains(failure, "|tree") {
				t.Errorf("the failure names Quarry's own steps: %s", failure)
			}
		})
	}
}

func TestAProjectThatAsksForTheDateOutlastsAnEdit(t *testing.T) {
	const stamps = "\nfile(WRITE ${CMAKE_BINARY_DIR}/date ${now})\nadd_test(NAME a COMMAND app)"
	for name, c := range map[string]struct{ cmake, date string }{
		"of CMake": {`string(TIMESTAMP now "%Y-%m-%d %H:%M:%S" UTC)`, "2000-01-01 00:00:00"},
		"of date":  {"execute_process(COMMAND date +%s OUTPUT_VARIABLE now)", ""},
	} {
		t.Run(name, func(t *testing.T) {
			w := suiteCase{cmake: c.cmake + stamps, files: names{"README": "1"}}.write(t)
			w.Build("p/build.json", "-o", "out")
			contains(t, "the date", w.Read("out/build-directory/date"), c.date)
			w.Write("p/README", "2")
			built := w.Build("p/build.json^tests")
			equal(t, "steps that ran", ranOf(w, built, "conf")+ranOf(w, built, "test"), "")
		})
	}
}

func TestTheManualsDailyWorkRuns(t *testing.T) {
	testkit.Need(t, "/usr/bin/cc", "/usr/bin/ninja", "/usr/bin/cmake")
	w := onShared(t)
	w.Shell("cp -r " + harness.SourcePath(t, "examples/cmake/project") + " p")
	runBlock(t, w, "cd p; export XDG_CACHE_HOME="+w.Home()+"\n"+blocksOf(t, "docs/daily.md")[0], 0)
	w.Shell("test -x out/install/usr/local/bin/primes; grep -q testcase junit.xml; test -s p/compile_commands.json")
}

func TestEarlierAndEditedRecipesServeDailyWork(t *testing.T) {
	const earlier = `{"outputs": {"app": "configure^build^app"}, "steps": {"configure": {
		"inputs": {"project": "./", "quarry": "quarry:program"}, "recipes": {"build": "generated.json"},
		"run": ["sh", "-ec", "./quarry --watch-links; cmake -G Ninja -S project -B build; ` +
		`./quarry ninja -C build --recipe generated.json all app"],
		"reproducible": false, "speculate": true, "workspace": {}}}}`
	for name, text := range map[string]string{
		"of release 0.9": earlier,
		"with the build in the sources": strings.NewReplacer("-B build", "-B project/b", "-C build", "-C project/b").
			Replace(earlier),
		"with several configurations": strings.Replace(earlier, "-G Ninja", "-G 'Ninja Multi-Config'", 1),
		"with edges together":         strings.Replace(earlier, "all app", "all app --together app", 1),
	} {
		t.Run(name, func(t *testing.T) {
			w := suiteCase{
				cmake: "add_library(l SHARED a.c)\nadd_executable(tool a.c)\ntarget_link_libraries(tool l)\n" +
					"add_test(NAME a COMMAND tool)\ninstall(TARGETS tool)",
				prepare: "git init -q",
			}.write(t)
			w.Write("p/build.json", strings.Replace(text, "-S project", "-S project -DCMAKE_C_FLAGS=-Wl,--no-as-needed", 1))
			w.Quarry("run", "p/build.json^tool", "--", "3").Expect(t, 3)
			expectTests(t, w, 0, "a")
			w.Quarry("compdb", "p/build.json").Expect(t, 0)
			w.Build("p/build.json^install", "-o", "out")
			w.Build("p/build.json^build-directory", "-o", "out")
			w.Shell("test -x out/install/usr/local/bin/tool; test -f out/build-directory/build.ninja")
		})
	}
}

func TestTheManualsJobForCIRunsAndCanBeRetried(t *testing.T) {
	testkit.Need(t, "/usr/bin/cc", "/usr/bin/ninja", "/usr/bin/cmake", "git")
	w := onShared(t)
	w.Shell("cp -r " + harness.SourcePath(t, "examples/cmake/project") + " p; mkdir results")
	w.Quarry("init", "-C", "p").Expect(t, 0)
	w.Shell("cd p; git init -q; git add .; git -c user.name=a -c user.email=a@b commit -qm " + rand.Text())
	job := "cd p; COMMIT=$(git rev-parse HEAD); BRANCH=$COMMIT RESULTS=../results\n" + blocksOf(t, "docs/ci.md")[0]
	runBlock(t, w, job, 0)
	first := w.Read("results/build.json")
	runBlock(t, w, job, 0)
	equal(t, "the retried job's build", w.Read("results/build.json"), first)
	w.Shell(`test -x results/install/usr/local/bin/primes; grep -q testcase results/junit.xml
		test -z "$(git -C p status --porcelain)"`)
}

func TestATargetsPathIsNotTakenForAnothersName(t *testing.T) {
	w := suiteCase{cmake: `add_executable(d-app b.c)
		set_target_properties(app PROPERTIES RUNTIME_OUTPUT_DIRECTORY d)`,
		files: names{"b.c": "int main(void) { return 5; }"}, prepare: "rm build.json",
	}.write(t)
	w.Quarry("init", "-C", "p", "d-app").Expect(t, 0)
	w.Quarry("run", "p/build.json^d/app").Expect(t, 0)
	w.Quarry("run", "p/build.json^d-app").Expect(t, 5)
	w.Build("p/build.json^d/app", "-o", "out")
	w.Shell("out/d-app")
}

func TestATargetMeansTheSameProgramToEachCommand(t *testing.T) {
	w := suiteCase{cmake: `add_executable(tool b.c)
		set_target_properties(tool PROPERTIES OUTPUT_NAME real)
		add_executable(old a.c)
		set_target_properties(old PROPERTIES OUTPUT_NAME tool RUNTIME_OUTPUT_DIRECTORY d)
		add_test(NAME bad COMMAND tool)
		add_test(NAME good COMMAND old)
		set_target_properties(tool PROPERTIES VERSION 1.0)
		add_test(NAME wrapped COMMAND env $<TARGET_FILE:tool>)`, files: names{"b.c": "int main(void) { return 5; }"}}.write(t)
	w.Quarry("run", "p/build.json^tool").Expect(t, 5)
	expectTests(t, w, 1, "bad:failure wrapped:failure", "p/build.json^tool")
	expectTests(t, w, 0, "good", "p/build.json^d/tool")
}

func TestAGoProgramsPathIsNotTakenForAnothersName(t *testing.T) {
	testkit.Need(t, "go")
	w := onShared(t)
	w.Write("p/go.mod", "module example.com/p\n\ngo 1.24\n")
	codes := map[string]int{"cmd/a-server": 3, "cmd/a/server": 4, "cmd/b/server": 5}
	for dir, code := range codes {
		w.Write("p/"+dir+"/main.go", fmt.Sprintf("package main\n\nimport \"os\"\n\nfunc main() { os.Exit(%d) }\n", code))
	}
	w.Quarry("init", "-C", "p").Expect(t, 0)
	for dir, code := range codes {
		w.Quarry("run", "p/build.json^"+dir).Expect(t, code)
	}
}

func TestInstallTakesHeadersFromTheWholeBuildDirectory(t *testing.T) {
	w := suiteCase{cmake: `file(WRITE ${CMAKE_BINARY_DIR}/made.h "")
		install(DIRECTORY ${CMAKE_BINARY_DIR}/ DESTINATION include FILES_MATCHING PATTERN made.h)`}.write(t)
	w.Build("p/build.json^install", "-o", "out")
	equal(t, "the files", w.Shell("cd out/install; find . -type f"), "./usr/local/include/made.h\n")
}

func TestOneDirectoryOfAProjectIsInstalled(t *testing.T) {
	w := suiteCase{cmake: "install(TARGETS app)\nadd_subdirectory(d)", files: names{
		"d/CMakeLists.txt": "add_executable(tool ../a.c)\ninstall(TARGETS tool)",
	}}.write(t)
	w.Build("p/build.json^d/install", "-o", "out")
	equal(t, "the files", w.Shell("cd out/d-install; find . -type f"), "./usr/local/bin/tool\n")
}

func TestInitTakesTargetsThatAreNoFile(t *testing.T) {
	w := suiteCase{cmake: `add_custom_target(docs sh -c "echo text >manual" VERBATIM)`}.write(t)
	w.Quarry("init", "-C", "p", "--file", "named.json", "clean", "docs").Expect(t, 0)
	w.Build("p/named.json^clean")
	w.Build("p/named.json^docs", "-o", "out")
	equal(t, "what the target has left", w.Shell("cat out/docs/manual; out/docs/app 3 || echo $?"), "text\n3\n")
}

func TestAPathReachesATargetThatHasTheNameOfAnOutput(t *testing.T) {
	w := suiteCase{cmake: `add_custom_target(tests sh -c "echo text >made" VERBATIM)`}.write(t)
	w.Build("p/build.json^./tests", "-o", "out")
	equal(t, "the file", w.Read("out/tests/made"), "text\n")
}

// withOwnLibm has a library with the name of the system's, and a program that starts its arguments.
func withOwnLibm(t *testing.T, more string, options ...string) *harness.Workspace {
	t.Helper()
	return suiteCase{options: options, cmake: `add_library(own SHARED own.c)
		set_target_properties(own PROPERTIES OUTPUT_NAME m SOVERSION 6 LIBRARY_OUTPUT_DIRECTORY lib)
		add_compile_options(-fno-builtin)
		add_executable(helper helper.c)
		target_link_libraries(helper own)
		add_executable(main main.c)
		add_dependencies(main helper)
		` + more, files: names{
		"own.c":    "double ceil(double x) { return 9; }",
		"helper.c": "double ceil(double);\nint main(void) { return ceil(1.5); }",
		"main.c": "#include <libgen.h>\n#include <unistd.h>\n" +
			"int main(int c, char **v) { return chdir(dirname(v[0])) || execvp(v[1], v + 1); }",
	}}.write(t)
}

const linksSystemsLibm = "target_link_libraries(main -Wl,--no-as-needed -lm)"

func TestRunGivesAHelperProgramItsOwnLibraries(t *testing.T) {
	args := []string{"run", "p/build.json^main", "--", "./helper"}
	t.Run("alone", func(t *testing.T) { withOwnLibm(t, "").Quarry(args...).Expect(t, 9) })
	t.Run("beside the system's", func(t *testing.T) {
		withOwnLibm(t, linksSystemsLibm).Quarry(args...).Expect(t, 9)
	})
	t.Run("with a run path of the old kind", func(t *testing.T) {
		w := withOwnLibm(t, `target_link_options(helper PRIVATE -Wl,--disable-new-dtags)
			set_target_properties(helper PROPERTIES BUILD_RPATH "/build/build/lib;/usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}")`)
		w.Quarry(args...).Expect(t, 9)
	})
	t.Run("with relative run paths", func(t *testing.T) {
		withOwnLibm(t, linksSystemsLibm, "-DCMAKE_BUILD_RPATH_USE_ORIGIN=ON").Quarry(args...).Expect(t, 9)
	})
}

func TestRunLeavesOtherProgramsTheirLibraries(t *testing.T) {
	check := func(t *testing.T, options ...string) {
		w := withOwnLibm(t, "target_link_libraries(main -Wl,--no-as-needed own)", options...)
		w.Shell("cc -fno-builtin -o other p/helper.c -lm")
		got := w.Quarry("run", "p/build.json^main", "--", "sh", "-c", w.Path("other")+" 2>&-; echo $?")
		if got.Stdout != "2\n" {
			t.Errorf("a program from outside did not get the system's library: %+v", got)
		}
	}
	t.Run("relative run paths", func(t *testing.T) { check(t, "-DCMAKE_BUILD_RPATH_USE_ORIGIN=ON") })
	t.Run("absolute run paths", func(t *testing.T) { check(t) })
}
