package e2e_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// later is a program that fails unless its first file is a second newer than its other.
const later = `#include <sys/stat.h>
	int main(int c, char **v) { struct stat a, b; stat(v[1], &a); stat(v[2], &b); return a.st_mtime <= b.st_mtime; }`

func TestTranslatedProgramsThatCompareSourcesFailByName(t *testing.T) {
	const refusal = "leaves at /build/p/build/f depends on which of its sources is newer"
	for name, c := range map[string]translated{
		"compiled":      {edges: chain("cc ../a.c -o later", "./later ../x ../y; echo $$? >f"), failure: refusal},
		"by a link":     {edges: chain("cc ../a.c -o later", "ln -s .. l; ./later l/x l/y; echo $$? >f"), failure: refusal},
		"by a list":     {edges: chain("ls -t ../x ../y ../a.c >f"), failure: refusal},
		"beside chance": {edges: chain("mktemp; date +%N >now; ls -t ../x ../y >f"), failure: refusal},
		"as a copy":     {edges: chain("cp -p ../x f", unseenUpdate+"../y f"), failure: "would replace /build/p/build/f"},
		"in tmp":        {edges: chain("ls -t ../x ../y >/tmp/f"), failure: "leaves at /tmp/f"},
		"a directory":   {edges: chain("[ ../d -nt ../x ]; echo $$? >f"), failure: refusal},
		"in an archive, the other way": {
			edges:   chain("cp -p ../x f", "[ f -nt ../y ] && cat ../y >f; tar cf a.tar f; rm f"),
			failure: "reads /build/p/y only under some order",
		},
		"in an archive": {
			edges:   chain("cp -p ../x f", unseenUpdate+"../y f; tar cf a.tar f; rm f"),
			failure: "reads /build/p/y only under some order",
		},
		"touched": {edges: chain("ls -t ../x ../y >f"), configure: "touch p/y"},
	} {
		c.files = names{"p/a.c": later, "p/x": "1", "p/y": "2", "p/d/f": ""}
		t.Run(name, c.check)
	}
}

func TestTranslatedProgramComparesSourcesThatItHasOpened(t *testing.T) {
	testkit.KnownLimit(t, "translation-unseen-comparisons", "exited with 0, not 1")
	translated{
		files: names{"p/x": "1", "p/y": "2"}, failure: "sources keep no times",
		edges: chain("test $$(stat -c %Y - <../x) -gt $$(stat -c %Y - <../y); echo $$? >f"),
	}.check(t)
}

// Two opposite orders put one of any three sources in the middle both times, so each of them is tried as the target.
func TestTranslatedEdgeSparesATargetThatIsNewerThanBothItsSources(t *testing.T) {
	for _, order := range []string{"x y z", "y z x", "z x y"} {
		const spares = "set -- %s; cd ..; [ $$1 -nt $$2 -a $$1 -nt $$3 ] || cat $$2 $$3 >$$1"
		t.Run(order, translated{
			files: names{"p/x": "1", "p/y": "2", "p/z": "3"}, edges: chain(fmt.Sprintf("("+spares+")", order)),
			failure: "sources keep no times",
		}.check)
	}
}

func TestTranslatedEdgeAsksWhetherThreeSourcesHaveOneOrder(t *testing.T) {
	testkit.KnownLimit(t, "translation-unseen-comparisons", "the comparison went unseen")
	takeTurn(t)
	for _, order := range []string{"x y z", "y z x", "z x y"} {
		w := harness.Shared(t).Workspace(t)
		translated{
			files: names{"p/x": "1", "p/y": "2", "p/z": "3"},
			edges: chain("set -- " + order + "; [ ../$$1 -nt ../$$2 -a ../$$2 -nt ../$$3 ]; echo $$? >f"),
		}.write(t, w)
		if w.Quarry("build", "build.json^quarry").Code == 0 {
			t.Fatal("the comparison went unseen")
		}
	}
}

func TestTranslatedEdgeNotesAnOrderBesideTheClock(t *testing.T) {
	testkit.KnownLimit(t, "translation-unseen-comparisons", "exited with 0, not 1")
	translated{
		files: names{"p/x": "1", "p/y": "2"}, failure: "sources keep no times",
		edges: chain("[ ../x -nt ../y ]; echo $$? $$(date +%s%N) >f"),
	}.check(t)
}

func TestTranslatedGeneratorRunsAProgramThatComparesSources(t *testing.T) {
	const arguments, keeps = " ${CMAKE_SOURCE_DIR}/x ${CMAKE_SOURCE_DIR}/y", "\nfile(WRITE ${CMAKE_BINARY_DIR}/f ${code})"
	for name, c := range map[string]suiteCase{
		"try_run": {cmake: "try_run(code built ${CMAKE_BINARY_DIR}/t ${CMAKE_SOURCE_DIR}/later.c ARGS" +
			arguments + ")" + keeps},
		"of its own": {cmake: "execute_process(COMMAND cc ${CMAKE_SOURCE_DIR}/later.c -o ${CMAKE_BINARY_DIR}/later)\n" +
			"install(FILES x y DESTINATION .)\n" +
			"execute_process(COMMAND ${CMAKE_BINARY_DIR}/later" + arguments + " RESULT_VARIABLE code)" + keeps},
	} {
		c.files, c.failure = names{"later.c": later, "x": "1", "y": "2"}, "sources keep no times"
		t.Run(name, c.check)
	}
}

func TestTranslatedGeneratorChecksTheTimesOfSourcesThatItHasAskedAbout(t *testing.T) {
	testkit.KnownBug(t, "translation-unseen-comparisons", "exited with 0, not 1")
	suiteCase{
		cmake: "install(FILES x y DESTINATION .)\ntry_run(code built ${CMAKE_BINARY_DIR}/t ${CMAKE_SOURCE_DIR}/later.c " +
			"ARGS ${CMAKE_SOURCE_DIR}/x ${CMAKE_SOURCE_DIR}/y)\nadd_test(NAME a${code} COMMAND app)",
		files: names{"later.c": later, "x": "1", "y": "2"}, failure: "sources keep no times",
	}.check(t)
}

// Each edge asks for the status of two sources, and so runs three times or more.
func TestTranslatedEdgesLeaveNoTraceOfEarlierRuns(t *testing.T) {
	const asks = "test -e ../x -a -e ../y; "
	const seen = "(ls .. ../d . /tmp; stat -c %a%h a b; cat ../x ../d/* a b /tmp/n) >seen 2>&1 || :"
	for name, edges := range map[string]string{
		"edited source":     chain(asks+"echo 1 >>../d/f; sed -i s/1/11/ ../x", seen),
		"removed sources":   chain(asks+"rm ../x; mv ../d/f .; rmdir ../d; touch ../d", seen),
		"new directories":   chain(asks+"mkdir n n/m && touch n/m/f && chmod 555 n/m", "ls -R n >seen; chmod 755 n/m"),
		"linked files":      chain("echo 1 >a; ln a b; chmod 600 a", asks+"echo 2 >>b", seen),
		"file in tmp":       chain("echo 1 >/tmp/n", asks+"echo 2 >>/tmp/n; mkdir /tmp/once", seen),
		"closed directory":  chain("mkdir d; chmod 555 d", asks+"test ! -w d && chmod 755 d && mkdir d/once"),
		"year of a source":  chain(asks + "date -ur ../x +%Y >year"),
		"archive":           chain("(cd ..; tar cf - x y d/f) | cat >a.tar; gzip -c ../x >x.gz"),
		"copy with a time":  chain("cp -p ../x ../y .; :|:", "stat -c %Y x >time"),
		"link to a source":  chain(asks+"ln ../x a; echo 2 >>a", seen),
		"order of its own":  chain(asks+oldThenNew, unseenUpdate+"new old"),
		"file that is gone": chain("rm ../d/f", asks+"test ! -e ../d/f && echo 1 >../d/f", seen),
	} {
		t.Run(name, translated{files: names{"p/x": "1", "p/y": "2", "p/d/f": "3"}, edges: edges}.checkAndRepeat)
	}
}

// Each command fails if it finds a source with another time than a step's.
func TestTranslatedCommandsThatAskForNoTwoSourcesRunOnLevelOnes(t *testing.T) {
	testkit.Need(t, "/usr/bin/python3")
	t.Run("edge", translated{
		files: names{"p/x": "1", "p/y": "2"}, edges: chain("cat ../y >a; test $$(stat -c %Y ../x) = 946684800"),
	}.check)
	const module = "import os\nassert os.stat(__file__).st_mtime == 946684800\n"
	t.Run("test in Python", suiteCase{
		files: names{"a.py": "import b", "b.py": "import c\n" + module, "c.py": module}, tests: "a",
		cmake: "add_test(NAME a COMMAND python3 -B ../project/a.py)",
	}.check)
}

func TestTranslatedEdgeLaysACopyOverAnEarlierOnes(t *testing.T) {
	suiteCase{
		cmake: "file(COPY old/ DESTINATION res)\nadd_custom_target(e ALL cmake -P ../project/script)" + findsNew, tests: "a",
		files: names{"old/f": "old", "new/f": "new", "script": "file(COPY ../project/new/ DESTINATION res)"},
	}.check(t)
}

func TestTranslatedEdgeListensOnOnePortInEachRun(t *testing.T) {
	testkit.Need(t, "/usr/bin/python3")
	for name, ending := range map[string]string{
		"server closes": "a.close(); c.recv(1)", "client closes": "c.close(); a.recv(1)",
	} {
		t.Run(name, func(t *testing.T) {
			w := onShared(t)
			translated{edges: chain("test -e ../x -a -e ../y && python3 <../serve"), files: names{
				"p/x": "1", "p/y": "2",
				"p/serve": "import socket\ns = socket.socket()\ns.bind(('127.0.0.1', 5000))\ns.listen()\nfor i in range(50):\n" +
					" c = socket.create_connection(('127.0.0.1', 5000)); a = s.accept()[0]; " + ending + "\n",
			}}.write(t, w)
			w.Build("build.json^quarry")
		})
	}
}

// makesAndEdits has CMake run make, and then change the source "notes".
func makesAndEdits(t *testing.T, edit string) suiteCase {
	testkit.Need(t, "/usr/bin/make")
	return suiteCase{
		cmake: "execute_process(COMMAND make -C ${CMAKE_SOURCE_DIR}/v)\nfile(" + edit + " ${CMAKE_SOURCE_DIR}/notes new)\n" +
			"add_test(NAME a COMMAND grep -xE \"(old)?new\" ${CMAKE_SOURCE_DIR}/notes)",
		files: names{"v/Makefile": "out: in; cp in $@", "v/in": "", "notes": "old"}, tests: "a",
	}
}

func TestTranslatedGeneratorRepeatsNoEditOfASource(t *testing.T) {
	const noSpare = "sed -i /quarry-spare/d build.json"
	t.Run("that has the same effect on the spare project", makesAndEdits(t, "WRITE").check)
	for name, c := range map[string]struct{ edit, prepare, failure string }{
		"that has the same effect again": {edit: "WRITE", prepare: noSpare},
		"that adds":                      {edit: "APPEND", prepare: noSpare, failure: "changes /build/project/notes in a way"},
		"after an earlier one": {
			edit: "APPEND", prepare: "sed -i 's,./quarry --watch-links,echo >>project/notes; &,' build.json",
			failure: "changes /build/project/notes in a way",
		},
	} {
		t.Run(name, func(t *testing.T) {
			project := makesAndEdits(t, c.edit)
			project.prepare, project.failure = c.prepare, c.failure
			project.check(t)
		})
	}
}

func TestTranslatedGeneratorRunsMakeAndAddsToASource(t *testing.T) {
	makesAndEdits(t, "APPEND").check(t)
}

func TestTranslatedGeneratorPatchesWhatMakeBuilds(t *testing.T) {
	testkit.Need(t, "/usr/bin/make")
	suiteCase{
		cmake: "execute_process(COMMAND sh -e patch WORKING_DIRECTORY ${CMAKE_SOURCE_DIR}/v COMMAND_ERROR_IS_FATAL ANY)\n" +
			"add_test(NAME a COMMAND sh -c \"grep -x aa v/a.o && ls v/moved/f && ! ls v/d\" " +
			"WORKING_DIRECTORY ${CMAKE_SOURCE_DIR})",
		files: names{
			"v/Makefile": "a.o: in more; cp in $@", "v/in": "a\n", "v/more": "", "v/a.o": "old", "v/d/f": "",
			"v/patch": "sed -i s/a/aa/ in; mv d moved; make",
		},
		tests: "a",
	}.check(t)
}

func TestTranslatedEdgesFindTheOrderOfTheGeneratorsFiles(t *testing.T) {
	const apart = "(cd p/build; echo old >z; sleep 1.1; echo new >a)"
	long := names{"p/pick": "cat >/dev/null <<END\n" + strings.Repeat("12345\n", 200_000) + "END\ncp -p z res; cp -u a res"}
	for name, c := range map[string]translated{
		"by whole seconds": {configure: apart, files: names{"p/a.c": later}, edges: chain("cc ../a.c -o later", "./later a z")},
		"in a long script": {configure: apart, files: long, edges: chain("sh ../pick")},
		"of a copy":        {configure: apart, edges: chain("cp -p z res", unseenUpdate+"a res")},
		"of the tool's own": {
			configure: "(cd p/build; touch a; sleep .1; touch CMakeCache.txt; sleep .1; touch b)",
			edges:     chain("ls -t a b CMakeCache.txt >list"),
		},
	} {
		t.Run(name, c.check)
	}
}

func TestOnlyEdgesThatLookAtTheGeneratorsFilesDependOnTheirOrder(t *testing.T) {
	w := onShared(t)
	translated{
		configure: "(cd p/build; for f in $(cat ../order); do echo $f >$f; sleep .1; done)", files: names{"p/order": "a b"},
		edges: "build edge-one: sh\n  c = cat a >edge-one\nbuild edge-both: sh\n  c = ls -t a b >edge-both",
	}.write(t, w)
	w.Build("build.json^observed")
	w.Write("work/p/order", "b a")
	build := w.Build("build.json^observed", "-o", "result")
	equal(t, "order", w.Shell("cat result/observed/edge-both"), "a\nb\n")
	equal(t, "edges that ran", ranOf(w, build, "edge-"), "both")
}

func TestTranslatedTestsFindTheTimesOfBuiltFilesWithNoSign(t *testing.T) {
	const project = `add_executable(later later.c)
		add_custom_command(OUTPUT z COMMAND touch z)
		add_custom_command(OUTPUT a COMMAND touch a DEPENDS z)
		add_custom_target(e ALL DEPENDS a)
		add_test(NAME t COMMAND later `
	const mustFail = "\nset_tests_properties(t PROPERTIES WILL_FAIL ON)"
	for name, c := range map[string]suiteCase{
		"of two edges":     {cmake: project + "a z)", tests: "t"},
		"beside a source":  {cmake: project + "a ../project/a.c)", tests: "t"},
		"to no false pass": {cmake: project + "a z)" + mustFail, failure: "t (Failed)"},
		"of two sources":   {cmake: project + "../project/a.c ../project/later.c)" + mustFail, failure: "keep no times"},
	} {
		c.files = names{"later.c": later}
		t.Run(name, c.check)
	}
}

// release writes a project that builds a release of an Autotools package, and runs "quarry init" after a command.
func release(t *testing.T, before string) *harness.Workspace {
	testkit.Need(t, "/usr/bin/make", "/usr/bin/autoreconf", "/usr/bin/automake")
	w := suiteCase{
		cmake: "include(ExternalProject)\nExternalProject_Add(v SOURCE_DIR ${CMAKE_SOURCE_DIR}/v BINARY_DIR v " +
			`CONFIGURE_COMMAND <SOURCE_DIR>/configure INSTALL_COMMAND "" LOG_BUILD 1)`,
		files: names{
			"v/configure.ac": "AC_INIT([word], [1])\nAM_INIT_AUTOMAKE([foreign no-dependencies])\nAC_SUBST([WORD], [old])\n" +
				"AC_CONFIG_HEADERS([config.h])\nAC_CONFIG_FILES([Makefile lib/Makefile])\nAC_OUTPUT\n",
			"v/Makefile.am": "SUBDIRS = lib\n", "v/lib/Makefile.am": "all-local:\n\techo @WORD@ old >word\n",
		},
		prepare: "rm build.json; " + reconfigure + before,
	}.write(t)
	w.Quarry("init", "-C", "p").Expect(t, 0)
	return w
}

const reconfigure = "autoreconf -fi v 2>&1; rm -r v/autom4te.cache; "

func TestTranslatedAutotoolsRelease(t *testing.T) {
	const otherVersion = `sed -i "s/^am__api_version=.*/am__api_version=0.1/; s/by GNU Autoconf /&0./" v/configure`
	for name, c := range map[string]struct{ before, after, word, failure string }{
		"unedited":                  {word: "old old"},
		"of other tools":            {before: otherVersion, word: "old old"},
		"patched by hand":           {before: "sed -i s/^WORD=old/WORD=mine/ v/configure", word: "mine old"},
		"configure.ac, before init": {before: "sleep .1; sed -i s/old/new/ v/configure.ac", word: "new old"},
		"Makefile.am, before init":  {before: "sleep .1; sed -i s/old/new/ v/lib/Makefile.am", word: "old new"},
		"in the order of a clone": {
			before: `echo "# by another run" >>v/Makefile.in
				for f in $(find v -type f | LC_ALL=C sort); do touch $f; sleep .02; done`,
			word: "old old",
		},
		"configure.ac, remade":   {after: "sed -i s/old/new/ v/configure.ac; " + reconfigure, word: "new old"},
		"configure.ac":           {after: "sed -i s/old/new/ v/configure.ac", word: "new old"},
		"Makefile.am":            {after: "sed -i s/old/new/ v/lib/Makefile.am", word: "old new"},
		"of other tools, edited": {before: otherVersion, after: "echo >>v/lib/Makefile.am", failure: offersAMark},
	} {
		t.Run(name, func(t *testing.T) {
			w := release(t, c.before)
			if w.Shell("cd p; " + c.after); c.failure != "" {
				contains(t, "failure", w.BuildFails("step_failed", "p/build.json^build-directory").Failure.Message, c.failure)
				return
			}
			w.Build("p/build.json^build-directory", "-o", "result")
			equal(t, "word", w.Shell("cat result/build-directory/v/lib/word"), c.word+"\n")
		})
	}
}

// A stamp comes out the same, whatever else its rule makes.
func TestTranslatedMakeTakesNoStampForUpToDate(t *testing.T) {
	for name, c := range map[string]struct{ rule, failure string }{
		"of a source":       {"cp in out; cp in ../build/res", "would replace /build/p/v/out"},
		"of a built file":   {"cp in ../build/res", "leaves at /build/p/build/res"},
		"of an object":      {rule: "cp in out.o"},
		"of the same bytes": {rule: "printf mine >out"},
	} {
		t.Run(name, func(t *testing.T) {
			w, project := onShared(t), vendored(t, "stamp: in\n\t"+c.rule+"; touch stamp\n")
			project.files["p/v/stamp"], project.files["p/v/out.o"] = "", "old"
			project.edges = chain("make -C ../v && cp ../v/out.o .")
			if project.write(t, w); c.failure != "" {
				contains(t, "failure", w.BuildFails("step_failed", "build.json^quarry").Failure.Message, c.failure)
				return
			}
			w.Build("build.json^quarry", "-o", "result")
			equal(t, "whether the object is new", w.Shell("cat result/quarry/out.o") == "default", name == "of an object")
		})
	}
}

func TestTranslatedEdgesThatVarySkipNoWork(t *testing.T) {
	testkit.Need(t, "/usr/bin/make", "/usr/bin/cmake")
	for name, command := range map[string]string{
		"old object":  "make -C .. && cp ../a.o res",
		"second copy": "cmake -P ../copy && (cat d/f; date +%N) >res && rm -r d",
	} {
		t.Run(name, func(t *testing.T) {
			w := onShared(t)
			translated{edges: chain(command), files: names{
				"p/Makefile": "a.o: new/f; (cat $<; date +%N) >$@", "p/a.o": "old", "p/old/f": "old", "p/new/f": "new",
				"p/copy": "file(COPY ../old/ ../new/ DESTINATION d)",
			}}.write(t, w)
			w.Build("build.json^quarry", "-o", "result")
			contains(t, "the file", w.Shell("cat result/quarry/res"), "new")
		})
	}
}

func TestAMarkCoversNoOtherTargetOfItsSource(t *testing.T) {
	testkit.Need(t, "/usr/bin/make")
	var marked []string
	files := names{"v/in": "new", "v/out": "old"}
	for i := range 20 { // so that in any order one of them is older than "out"
		marked, files[fmt.Sprint("v/m", i)] = append(marked, fmt.Sprint("m", i)), "new"
	}
	for name, target := range map[string]string{"spelt out": "out", "computed": "$(strip out)"} {
		t.Run(name, func(t *testing.T) {
			files["v/Makefile"] = fmt.Sprintf("all: out %s\n%[1]s: in; cp in $@\n%s: in; cp in $@",
				strings.Join(marked, " "), target)
			w := suiteCase{
				cmake: "add_custom_target(v ALL make -C ../project/v)", files: files,
				prepare: "rm build.json; touch -d yesterday v/out; touch v/m*",
			}.write(t)
			w.Quarry("init", "-C", "p").Expect(t, 0)
			w.Write("p/v/out", "edited")
			contains(t, "failure", w.BuildFails("step_failed", "p/build.json^build-directory").Failure.Message,
				"would replace /build/project/v/out ")
		})
	}
}

func TestTranslatedEdgesShareAReleaseThatHasNoMarks(t *testing.T) {
	takeAllTurns(t)
	w := release(t, `sed -n 's/Add(v /Add(w /; s/BINARY_DIR v/BINARY_DIR w/p' CMakeLists.txt >more
		cat more >>CMakeLists.txt`)
	w.Shell("sed -i s/QUARRY_SOURCE_ORDER/UNUSED/ p/build.json")
	w.Build("p/build.json^build-directory", "-o", "result")
	equal(t, "words", w.Shell("cat result/build-directory/[vw]/lib/word"), "old old\nold old\n")
}

func TestAMarkHoldsOnlyForTheBytesOfItsTarget(t *testing.T) {
	testkit.Need(t, "/usr/bin/make")
	w := suiteCase{
		cmake: "add_custom_target(v ALL make -C ../project/v)", prepare: "rm build.json; touch v/out",
		files: names{"v/Makefile": "out: in; cp in $@", "v/in": "1", "v/out": "mine"},
	}.write(t)
	w.Quarry("init", "-C", "p").Expect(t, 0)
	w.Build("p/build.json^build-directory")
	w.Write("p/v/out", "made of an edit that was taken back")
	contains(t, "failure", w.BuildFails("step_failed", "p/build.json^build-directory").Failure.Message, "would replace")
}

func TestTranslatedMakeKeepsATargetThatWasMadeAfterInit(t *testing.T) {
	testkit.KnownBug(t, "translation-needless-refusals", "would replace")
	testkit.Need(t, "/usr/bin/make")
	suiteCase{
		cmake: "add_custom_target(v ALL make -C ../project/v)", prepare: "echo 2 >v/in; echo 2, by another tool >v/out",
		files: names{"v/Makefile": "out: in; cp in $@", "v/in": "1", "v/out": "1"},
	}.write(t).Build("p/build.json^build-directory")
}

func TestTranslatedScriptKeepsADatedFileThatIsUpToDate(t *testing.T) {
	testkit.KnownBug(t, "translation-needless-refusals", "would replace")
	suiteCase{
		cmake: "add_custom_target(v ALL sh make-header WORKING_DIRECTORY ${CMAKE_SOURCE_DIR})",
		files: names{"make-header": "[ ! in -nt out.h ] || (date; cat in) >out.h", "in": "1", "out.h": "2020\n1"},
	}.write(t).Build("p/build.json^build-directory")
}

func TestAMarkOfTheLastReleaseKeepsATargetWhoseToolIsAbsent(t *testing.T) {
	marks := names{"QUARRY_UP_TO_DATE": "df25c77b612e"} // what its "quarry init" wrote for these files
	for tool, failure := range map[string]string{"no-such-tool": "", "cp": "would replace"} {
		project := vendored(t, fmt.Sprintf("out: in\n\t%s in out\n", tool))
		project.env, project.failure = maps.Clone(marks), failure
		t.Run(tool, project.check)
	}
}
