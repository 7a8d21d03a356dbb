package e2e_test

import (
	"cmp"
	"maps"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// findsNew is a test that demands a text in the build directory's file "res".
const findsNew = "\nadd_test(NAME a COMMAND grep -r new res)"

func TestTranslatedCopiesLayOneSourceOverAnother(t *testing.T) {
	const copies = "file(COPY ${CMAKE_CURRENT_LIST_DIR}/old/ DESTINATION res)\n" +
		"file(COPY ${CMAKE_CURRENT_LIST_DIR}/new/ DESTINATION res)\n"
	// Each file has its own edge, since one that asked about two sources would be run under two orders.
	const isLevel = "\nforeach(f res/f ../project/old/f ../project/new/f)\nstring(MAKE_C_IDENTIFIER ${f} n)\n" +
		"add_custom_target(${n} ALL sh ../project/level ${f})\nadd_dependencies(${n} e)\nendforeach()"
	for name, cmake := range map[string]string{
		"in the generator":  copies + "add_custom_target(e)" + isLevel,
		"in an edge":        "add_custom_target(e ALL ${CMAKE_COMMAND} -P ${CMAKE_SOURCE_DIR}/script)" + isLevel,
		"by a variable":     "foreach(d old new)\nfile(COPY ${d}/ DESTINATION res)\nendforeach()",
		"renamed":           "file(COPY old/ DESTINATION res)\nfile(INSTALL other DESTINATION res RENAME f)",
		"beside a makefile": copies + "execute_process(COMMAND ninja -h)",
		"installed": "install(DIRECTORY old/ new/ DESTINATION .)\n" +
			"add_custom_target(e ALL ${CMAKE_COMMAND} --install . --prefix res)",
	} {
		files := names{
			"old/f": "old", "new/f": "new", "script": copies, "other": "new", "Makefile": "",
			"level": `test $(stat -c %.9Y "$1") = 946684800.000000000`,
		}
		t.Run(name, suiteCase{cmake: cmake + findsNew, files: files, tests: "a"}.check)
	}
}

func TestTranslatedCopiesLayALinkedSourceOverAnother(t *testing.T) {
	suiteCase{
		cmake: "file(COPY old/ DESTINATION res)\nfile(COPY link/f DESTINATION res)" + findsNew, prepare: "ln -s new link",
		files: names{"old/f": "old", "new/f": "new"}, tests: "a",
	}.check(t)
}

func TestTranslatedGeneratorThatCopiesOutlastsAnEdit(t *testing.T) {
	w := suiteCase{cmake: "file(COPY d DESTINATION .)", files: names{"d/f": "", "x/g": "1", "y/g": "2"}}.write(t)
	w.Build("p/build.json^build-directory")
	w.Write("p/x/g", "edited")
	equal(t, "generators after an edit", ranOf(w, w.Build("p/build.json^build-directory"), "conf"), "")
}

func TestTranslatedMakeTakesNoComputedTargetForUpToDate(t *testing.T) {
	testkit.Need(t, "/usr/bin/make")
	project := translated{edges: chain("make"), failure: "sources keep no times", files: names{
		"p/build/Makefile": "$(strip ../v/configure): ../v/a.m4; false\nupload:; rsync a b",
		"p/v/Makefile.in":  "", "p/v/configure": "", "p/v/a.m4": "", "p/a.m4": "",
	}}
	t.Run("refused", project.check)
	project.configure, project.failure = "touch p/v/configure", ""
	t.Run("touched", project.check)
}

func TestTranslatedGeneratorComparesTheTimesOfSources(t *testing.T) {
	const refusal = "sources keep no times"
	for name, c := range map[string]struct{ cmake, failure string }{
		"make in the copy": {cmake: "file(COPY ${v}/ DESTINATION w)\n" +
			"execute_process(COMMAND make -C ${CMAKE_BINARY_DIR}/w COMMAND_ERROR_IS_FATAL ANY)"},
		"CMake": {cmake: "file(COPY ${v}/ DESTINATION w)\n" +
			"if(NOT ${v}/out IS_NEWER_THAN ${v}/in)\nmessage(FATAL_ERROR)\nendif()"},
		"CMake, with no mark": {
			cmake: "if(${v}/out IS_NEWER_THAN ${v}/Makefile)\nadd_definitions(-DNEWER)\nendif()", failure: refusal,
		},
		"script": {
			cmake: "execute_process(COMMAND sh ${v}/pick.sh ${v} OUTPUT_FILE ${CMAKE_BINARY_DIR}/f)", failure: refusal,
		},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Need(t, "/usr/bin/make")
			w := suiteCase{
				cmake: "set(v ${CMAKE_SOURCE_DIR}/v)\n" + c.cmake, prepare: "rm build.json; touch v/out",
				files: names{
					"v/Makefile": "out: in; false", "v/in": "", "v/out": "", "other/in": "",
					"v/pick.sh": "[ $1/out -nt $1/Makefile ]; echo $?",
				},
			}.write(t)
			w.Quarry("init", "-C", "p").Expect(t, 0)
			if c.failure == "" {
				w.Build("p/build.json^build-directory")
			} else {
				contains(t, "failure", w.BuildFails("step_failed", "p/build.json^build-directory").Failure.Message, c.failure)
			}
		})
	}
}

func TestTranslatedTestLaysASourceOverTheGeneratorsCopy(t *testing.T) {
	suiteCase{
		cmake: "file(COPY old/ DESTINATION res)\nadd_test(NAME a COMMAND cmake -P ../project/script)", tests: "a",
		files: names{"old/f": "bad(", "new/f": "", "script": "file(COPY ../project/new/ DESTINATION res)\ninclude(res/f)"},
	}.check(t)
}

func TestInitNotesAShippedFileUnderOtherMakefiles(t *testing.T) {
	const rule = "out: in\n\t$(TOOL) in\n"
	for name, files := range map[string]names{
		"another name":  {"v/Makefile.unix": needsAnAbsentTool},
		"included tool": {"v/Makefile.unix": "include tools\n" + rule, "v/tools": "TOOL = no-such-tool"},
		"included rule": {"v/Makefile.unix": "include mk/rules", "v/mk/rules": needsAnAbsentTool},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Need(t, "/usr/bin/make")
			w := suiteCase{
				cmake: "add_custom_target(v ALL make -C ../project/v -f Makefile.unix)", files: files,
				prepare: "rm build.json; touch v/in v/out",
			}.write(t)
			w.Quarry("init", "-C", "p").Expect(t, 0)
			w.Build("p/build.json^build-directory")
			w.Write("p/v/in", "edited")
			contains(t, "failure", w.BuildFails("step_failed", "p/build.json").Failure.Message, offersAMark)
		})
	}
}

func TestMakeThatRunsWhileConfiguringRemakesProducts(t *testing.T) {
	const cmake = "execute_process(COMMAND make WORKING_DIRECTORY ${CMAKE_SOURCE_DIR}/v)\n" +
		"add_test(NAME a COMMAND grep new ${CMAKE_SOURCE_DIR}/v/out.o)"
	for name, c := range map[string]suiteCase{
		"CMake": {cmake: cmake, tests: "a"},
		"Meson": {tests: "a", meson: "run_command('make', '-C', meson.current_source_dir() / 'v', check: true)\n" +
			"test('a', find_program('grep'), args: ['new', files('v/out.o')])"},
		"variable": {cmake: "set(MAKE_EXE make)\n" + strings.Replace(cmake, " make", " ${MAKE_EXE}", 1), tests: "a"},
		"script":   {cmake: strings.Replace(cmake, " make", " sh run", 1), files: names{"v/run": "make"}, tests: "a"},
		"edit in a copy": {
			cmake: "file(COPY v DESTINATION .)\nexecute_process(COMMAND make -C ${CMAKE_BINARY_DIR}/v)",
			files: names{"v/Makefile": "out: in; cp in $@", "v/out": "mine"}, failure: "the command would replace",
		},
		"make that never runs": {
			cmake: "configure_file(v/in ${CMAKE_SOURCE_DIR}/v/out)", failure: noTests,
			files: names{"v/Makefile": "out: in; cp in $@", "v/out": "old", "v/unused.cmake": cmake},
		},
		"edit": {
			cmake: cmake, files: names{"v/Makefile": "out: in; cp in $@", "v/out": "mine"}, failure: "the command would replace",
			prepare: "echo >>v/out; ",
		},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Need(t, "/usr/bin/make")
			files := names{"v/Makefile": "out.o: in; cp in $@", "v/in": "new", "v/out.o": "old"}
			maps.Copy(files, c.files)
			c.files, c.prepare = files, c.prepare+"echo >>v/in" // so that nothing is up to date
			c.check(t)
		})
	}
}

func TestTranslatedMakeRemakesMoreKindsOfProduct(t *testing.T) {
	const computed = "$(strip d/out): in; cp in $@"
	for name, files := range map[string]names{
		"program under a computed rule": {"v/Makefile": computed},
		"script that follows a program": {
			"v/Makefile": "d/out: a.o; cp in $@\na.o: in; cp in $@", "v/a.o": "old", "v/d/out": "#!/bin/sh",
		},
		"directory":           {"v/Makefile": "d: in; cp in d/out"},
		"from a prebuilt one": {"v/Makefile": "d/out: sdk.a; cp sdk.a $@", "v/sdk.a": "new"},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Need(t, "/usr/bin/make")
			files["v/in"], files["v/d/out"] = "new", cmp.Or(files["v/d/out"], "\x7fELF")
			// So that make would replace it, even if all edits fall in one tick of the clock:
			const edits = "echo >>v/d/out; echo >>v/in; echo >>v/sdk.a; touch -d '+1 hour' v/in v/sdk.a"
			suiteCase{cmake: remakes + findsNew, files: files, prepare: edits, tests: "a"}.check(t)
		})
	}
}

const remakes = "add_custom_target(e ALL make -C ../project/v COMMAND cp ../project/v/d/out res)"

func TestTranslationWatchesMoreLinksOutOfTheProject(t *testing.T) {
	for name, c := range map[string]suiteCase{
		"to the parent":                 {prepare: "ln -s .. top", cmake: "file(GLOB cases top/cases/*)"},
		"to a name that the system has": {prepare: "ln -s ../../etc", cmake: "file(GLOB cases etc/*)"},
		"while tests are listed": {
			prepare: "ln -s ../cases", files: names{"find": "file(GLOB cases /build/project/cases/*)"},
			cmake: "set_property(DIRECTORY PROPERTY TEST_INCLUDE_FILES ${CMAKE_SOURCE_DIR}/find)",
		},
	} {
		c.failure = "leads out of the project"
		t.Run(name, c.check)
	}
}

func TestInitMovesPathsInTheProject(t *testing.T) {
	w := suiteCase{
		cmake: "find_file(found own.h REQUIRED)\nfind_file(other other.h REQUIRED)", prepare: "rm build.json",
		files: names{"site/own.h": "", "other.h": ""},
	}.write(t)
	w.Quarry("init", "-C", "p", "--", "-DCMAKE_PREFIX_PATH="+w.Path("p")+";"+w.Path("p/site"),
		"-DBESIDE="+w.Path("p2")).Expect(t, 0)
	contains(t, "the recipe", w.Shell("cat p/build.json"), w.Path("p2"))
	w.Build("p/build.json^build-directory")
}

func TestInitOffersTheFileOfATargetWithAVersion(t *testing.T) {
	w := suiteCase{
		cmake:   "add_library(l SHARED a.c)\nset_target_properties(l PROPERTIES VERSION 1.2 SOVERSION 1)\nadd_test(NAME a COMMAND app)",
		prepare: "rm build.json",
	}.write(t)
	w.Quarry("init", "-C", "p", "l", "libl.so").Expect(t, 0)
	outputs := w.Build("p/build.json").Outputs
	equal(t, "kinds", outputs["l"].Kind+" "+outputs["libl.so"].Kind, "file link")
}

func TestTranslatedCopiesBelowAMakefileLayOneSourceOverAnother(t *testing.T) {
	suiteCase{
		cmake: "file(COPY v/old/ v/new/ DESTINATION res)\nexecute_process(COMMAND ninja -h)" + findsNew,
		files: names{"v/old/f": "old", "v/new/f": "new", "v/Makefile": ""}, tests: "a",
	}.check(t)
}

// Real make is asked too, in a copy that keeps the times.
func TestTranslatedMakeReplacesNoProgramThatAloneWasEdited(t *testing.T) {
	const later = "touch -d '+1 hour' "
	const patch = "printf mine >>v/d/out; " + later + "v/d/out"
	for name, c := range map[string]struct{ prepare, afterInit, makeLeaves string }{
		"edited before init":      {prepare: "printf mine >>v/d/out; " + later + "v/d/out", makeLeaves: "mine"},
		"edited after init":       {prepare: later + "v/d/out", afterInit: patch, makeLeaves: "mine"},
		"edited after its source": {prepare: ":", afterInit: "echo >>v/in; " + patch, makeLeaves: "mine"},
		"edited before its source": {
			prepare: ":", afterInit: patch + "; echo >>v/in; touch -d '+2 hours' v/in", makeLeaves: "new",
		},
		"outdated": {prepare: later + "v/in", makeLeaves: "new"},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Need(t, "/usr/bin/make")
			w := suiteCase{
				cmake: remakes, prepare: "rm build.json; " + c.prepare,
				files: names{"v/Makefile": "d/out: in; cp in $@", "v/in": "new", "v/d/out": "\x7fELF"},
			}.write(t)
			w.Quarry("init", "-C", "p").Expect(t, 0)
			w.Shell("cd p; " + c.afterInit)
			contains(t, "what make leaves", w.Shell("cp -a p/v v; make -sC v; cat v/d/out"), c.makeLeaves)
			w.Build("p/build.json^build-directory", "-o", "out")
			equal(t, "the program", w.Read("out/build-directory/res"), w.Read("v/d/out"))
		})
	}
}

func TestTranslatedMakeKeepsAProgramThatWasEditedAfterItsSource(t *testing.T) {
	testkit.Need(t, "/usr/bin/make")
	w := suiteCase{
		cmake: remakes, prepare: "echo >>v/in; printf mine >>v/d/out; touch -d '+1 hour' v/d/out",
		files: names{"v/Makefile": "d/out: in; cp in $@", "v/in": "new", "v/d/out": "\x7fELF"},
	}.write(t)
	if w.Quarry("build", "p/build.json^build-directory", "-o", "out").Code == 0 &&
		!strings.Contains(w.Read("out/build-directory/res"), "mine") {
		t.Error("the edit is lost")
	}
}

func TestTranslatedMakeKeepsAnObjectThatWasEdited(t *testing.T) {
	testkit.KnownBug(t, "translation-edited-program", "the edit is lost")
	testkit.Need(t, "/usr/bin/make")
	w := suiteCase{
		cmake:   "add_custom_target(v ALL make -C ../project/v COMMAND cp ../project/v/a.o res)",
		prepare: "printf mine >>v/a.o; touch -d '+1 hour' v/a.o",
		files:   names{"v/Makefile": "a.o: in; cp in $@", "v/in": "new", "v/a.o": "new"},
	}.write(t)
	if w.Quarry("build", "p/build.json^build-directory", "-o", "out").Code == 0 &&
		!strings.Contains(w.Read("out/build-directory/res"), "mine") {
		t.Error("the edit is lost")
	}
}

func TestTranslatedMakeKeepsAPatchedProgramThatIsLinkedFromObjects(t *testing.T) {
	testkit.Need(t, "/usr/bin/make")
	w := suiteCase{
		cmake: remakes, files: names{
			"v/Makefile": "d/out: a.o; cp a.o $@\na.o: in; cp in $@", "v/in": "new", "v/a.o": "new", "v/d/out": "\x7fELF",
			"v/README": "",
		},
		prepare: "cd v; printf mine >>d/out; echo >README; for f in a.o d/out README; do touch -d +$((n += 1))hour $f; done",
	}.write(t)
	w.Build("p/build.json^build-directory", "-o", "out")
	equal(t, "the program", w.Read("out/build-directory/res"), w.Shell("make -sC p/v; cat p/v/d/out"))
	contains(t, "the program", w.Read("p/v/d/out"), "mine")
}
