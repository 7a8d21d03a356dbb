package e2e_test

import (
	"maps"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// vendored has make work among the sources, where "out" differs from "in", and then takes "out".
func vendored(t *testing.T, makefile string) translated {
	testkit.Need(t, "/usr/bin/make")
	return translated{
		files: names{"p/v/Makefile": makefile, "p/v/in": "default", "p/v/out": "mine"},
		edges: chain("make -C ../v && cp ../v/out res"),
	}
}

func TestTranslatedMakeReplacesNoFileOnAGuess(t *testing.T) {
	const copies, refusal = "out: in\n\tcp in $@\n", "the command would replace /build/p/v/out with other bytes"
	for name, c := range map[string]struct {
		makefile, configure, failure string
		files                        names
	}{
		"edited":             {makefile: copies, failure: refusal},
		"edited and ignored": {makefile: copies, files: names{"p/.gitignore": "out"}, failure: refusal},
		"picture":            {makefile: copies, files: names{"p/v/out": "PNG\x00"}, failure: refusal},
		"after a directory":  {makefile: "out: in | d\n\tcp in $@\nd:\n\tmkdir d\n", failure: refusal},
		"touched":            {makefile: copies, configure: "touch p/v/out"},
		"up to date":         {makefile: copies, files: names{"p/v/in": "mine"}},
		"always made":        {makefile: "out: in always\n\tcp in $@\nalways:\n"},
		"shipped":            {makefile: needsAnAbsentTool, failure: offersAMark}, // it could be outdated
		"in a computed directory": {
			makefile: "all:\n\tfor d in s*; do $(MAKE) -C $$d; done\n", failure: "the command would replace /build/p/v/sub/out",
			files: names{"p/v/sub/Makefile": copies, "p/v/sub/in": "new", "p/v/sub/out": "old"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			project := vendored(t, c.makefile)
			project.configure, project.failure = c.configure, c.failure
			maps.Copy(project.files, c.files)
			project.check(t)
		})
	}
}

func TestTranslatedTestsPassOnlyInEveryOrderOfTwoSources(t *testing.T) {
	const refusal = "sources keep no times"
	for name, c := range map[string]suiteCase{
		"not asked":   {prepare: "echo 'true || [ x -nt y ]' >check", tests: "a"},
		"under Meson": {prepare: "echo 'true || [ x -nt y ]' >check", tests: "a", meson: mesonRunsCheck},
		"newer":       {prepare: "echo '[ x -nt y ]' >check", failure: refusal},
		"not newer":   {prepare: "echo '! [ x -nt y ]' >check", failure: refusal},
		"updated":     {prepare: "echo 'cp -u x y' >check", failure: refusal},
		"touched": {
			prepare: "echo '[ x -nt y ]' >check; sed -i 's,(cd proj,touch project/x; &,' build.json", tests: "a",
		},
	} {
		c.cmake = "add_test(NAME a COMMAND sh check WORKING_DIRECTORY ${CMAKE_SOURCE_DIR})"
		c.files = names{"x": "1", "y": "2"}
		t.Run(name, c.check)
	}
}

const (
	mesonRunsCheck = "test('a', find_program('sh'), args: files('check'))"
	walksSources   = "file(GLOB_RECURSE all *.c)\nadd_test(NAME a COMMAND app)"
)

func TestTranslationWalksPastALinkForEditors(t *testing.T) {
	suiteCase{prepare: "ln -s ../b/compile_commands.json", cmake: walksSources, tests: "a"}.check(t)
}

func TestTranslationWalksPastAnyLinkOutOfTheProject(t *testing.T) {
	suiteCase{prepare: "ln -s ../b/result", cmake: walksSources, tests: "a"}.check(t)
}

func TestTranslatedEdgeHasAComparisonThatNeverRuns(t *testing.T) {
	translated{files: names{"p/x": "1", "p/y": "2"}, edges: chain("true || [ ../x -nt ../y ]")}.check(t)
}

func TestTranslatedEdgeThatCannotRunTwiceHasAComparisonThatNeverRuns(t *testing.T) {
	translated{
		files: names{"p/x": "1", "p/y": "2"}, edges: chain("echo 1 >f", "true || [ ../x -nt ../y ]; echo 2 >>f"),
	}.check(t)
}

func TestTranslatedEdgeThatVariesHasAComparisonThatNeverRuns(t *testing.T) {
	w := onShared(t)
	translated{
		files: names{"p/x": "1", "p/y": "2"}, edges: chain("true || [ ../x -nt ../y ]; od -N16 /dev/urandom >f"),
	}.write(t, w)
	w.Build("build.json^quarry")
}

func TestOwnGeneratorWalksPastALinkOutOfTheProject(t *testing.T) {
	suiteCase{prepare: "ln -s ../b/result; sed -i 's,(cd proj,:; &,' build.json", cmake: walksSources, tests: "a"}.check(t)
}

func TestGeneratorThatEditsASourceWalksPastALinkOutOfTheProject(t *testing.T) {
	testkit.KnownBug(t, "translation-needless-refusals", "leads out of the project")
	suiteCase{
		prepare: "ln -s ../b/result; sed -i 's,(cd proj,echo >>project/a.c; &,' build.json", cmake: walksSources, tests: "a",
	}.check(t)
}

func TestTranslatedMakeKeepsAnIgnoredEditUnderAComputedRule(t *testing.T) {
	project := vendored(t, "$(strip out): in; cp in $@")
	project.files["p/.gitignore"], project.failure = "out", "the command would replace /build/p/v/out with other bytes"
	t.Run("refused", project.check)
	project.configure, project.failure = "touch p/v/out", ""
	t.Run("touched", project.check)
}

func TestTranslatedMakeRenewsIgnoredFilesThatAreNoEdits(t *testing.T) {
	for name, makefile := range map[string]string{
		"log":             "new: in\n\tcp in new; echo $(MAKEFILE_LIST) >out\n",
		"same bytes":      "$(strip out): in; printf mine >$@",
		"always made":     "$(strip out): in always; cp in $@\nalways:",
		"after a new one": "$(strip out): new; cp in $@\nnew:; touch new",
	} {
		t.Run(name, func(t *testing.T) {
			project := vendored(t, makefile)
			project.files["p/.gitignore"] = "out"
			project.check(t)
		})
	}
}

func TestTranslatedEdgesSucceedOnlyIfEveryOrderOfTwoSourcesAgrees(t *testing.T) {
	const refusal, never = "sources keep no times", "true || [ ../x -nt ../y ]; "
	for name, c := range map[string]translated{
		"not idempotent":  {edges: chain(never+"mkdir d && echo 1 >>d/f", "stat -c %Y ../x ../y >times")},
		"removal":         {edges: chain("touch f; chmod 600 f", never+"stat -c %a f >mode && rm f")},
		"removal one way": {edges: chain("touch f", "[ ../x -nt ../y ] || rm f"), failure: refusal},
		"other bytes":     {edges: chain("[ ../x -nt ../y ]; echo $$? >f"), failure: refusal},
		"other mode":      {edges: chain("touch f; [ ../x -nt ../y ] || chmod 600 f"), failure: refusal},
		"only one way":    {edges: chain("[ ../x -nt ../y ] || touch f"), failure: refusal},
		"the other way":   {edges: chain("[ ../y -nt ../x ] || touch f"), failure: refusal},
		"earlier file":    {edges: chain("echo 1 >f", "[ ../x -nt ../y ] || echo 2 >>f"), failure: refusal},
	} {
		c.files = names{"p/x": "1", "p/y": "2"}
		t.Run(name, c.check)
	}
}

const (
	needsAnAbsentTool = "TOOL ?= no-such-tool -x\nout: in\n\t@echo making\n\t$(TOOL) in\n"
	offersAMark       = "to the generator's variable QUARRY_UP_TO_DATE"
)

func TestTranslatedMakeTakesNoOutdatedFileForAShippedOne(t *testing.T) {
	w := onShared(t)
	vendored(t, "out: in; no-such-tool in").write(t, w)
	w.Shell("touch -d yesterday work/p/v/out")
	contains(t, "failure", w.BuildFails("step_failed", "build.json^quarry").Failure.Message, offersAMark)
}

func TestInitNotesAShippedFileUntilItsSourceChanges(t *testing.T) {
	const call = " make -C ${CMAKE_SOURCE_DIR}/v"
	for name, cmake := range map[string]string{
		"edge":      "add_custom_target(v ALL" + call + ")",
		"generator": "execute_process(COMMAND" + call + " COMMAND_ERROR_IS_FATAL ANY)",
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Need(t, "/usr/bin/make")
			w := suiteCase{cmake: cmake, files: names{"v/Makefile": needsAnAbsentTool, "v/in": "1", "v/out": "2"}}.write(t)
			initAfter := func(command string) {
				w.Shell("cd p; rm build.json; " + command)
				w.Quarry("init", "-C", "p").Expect(t, 0)
			}
			refusal := func() string {
				message := w.BuildFails("step_failed", "p/build.json").Failure.Message
				contains(t, "failure", message, offersAMark)
				return message
			}
			initAfter("touch -d yesterday v/out")
			refusal()
			initAfter("touch v/out")
			w.Build("p/build.json^build-directory")
			w.Write("p/v/in", "edited")
			_, advice, _ := strings.Cut(refusal(), `add "`)
			mark, _, _ := strings.Cut(advice, `"`)
			w.Shell(`sed -i 's/"env": {/&"QUARRY_UP_TO_DATE": "` + mark + `",/' p/build.json`)
			w.Build("p/build.json^build-directory")
		})
	}
}

func TestTranslatedCompileProbesALinkOutOfTheProject(t *testing.T) {
	suiteCase{
		prepare: "mkdir ../sdk; touch ../sdk/a.h; ln -s ../sdk",
		files:   names{"a.c": "#if __has_include(\"sdk/a.h\")\n#error found\n#endif\nint main() {}\n"},
	}.write(t).Quarry("build", "p/build.json^build-directory").Expect(t, 1)
}

func TestEarlierRecipeGlobsBehindALinkOutOfTheProject(t *testing.T) {
	suiteCase{
		prepare: "mkdir ../more; echo '#error found' >../more/b.c; ln -s ../more; " +
			"sed -i 's,./quarry --watch-links; ,,' build.json",
		cmake: "file(GLOB more more/*.c)\ntarget_sources(app PRIVATE ${more})",
	}.write(t).Quarry("build", "p/build.json^build-directory").Expect(t, 1)
}
