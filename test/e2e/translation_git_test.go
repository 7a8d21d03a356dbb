package e2e_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// A gitProject is a CMake project in the directory p, which is a checkout once the test has run "git init" there.
type gitProject struct {
	*harness.Workspace
	t *testing.T
}

func newGitProject(t *testing.T, lines string) gitProject {
	testkit.Need(t, "/usr/bin/git", "/usr/bin/ninja", "/usr/bin/cmake")
	p := gitProject{onShared(t), t}
	p.Write("p/CMakeLists.txt", "cmake_minimum_required(VERSION 3.20)\nproject(p NONE) # "+p.Salt+"\n"+lines+"\n")
	return p
}

func (p gitProject) git(script string) string {
	p.t.Helper()
	return testkit.GitScriptIn(p.t, p.Path("p"), script)
}

func (p gitProject) initAndCommit(options ...string) {
	p.t.Helper()
	p.Quarry(append([]string{"init", "-C", "p"}, options...)...).Expect(p.t, 0)
	p.git("git init -q; git add .; git commit -qm first")
}

// build returns the names of the steps that ran.
func (p gitProject) build(dir string) string {
	p.t.Helper()
	return ranOf(p.Workspace, p.Build(dir+"/build.json^build-directory", "-o", "out"), "")
}

func (p gitProject) made(name string) string {
	return strings.TrimSpace(p.Read("out/build-directory/" + name))
}

const asksInAnEdge = `add_custom_target(described ALL git describe --always --dirty > described)
	add_custom_target(unasking ALL cmake -E touch unasking)
`

func TestGeneratorsAndEdgesGetGitsAnswers(t *testing.T) {
	p := newGitProject(t, asksInAnEdge+`if(IS_DIRECTORY ${CMAKE_SOURCE_DIR}/.git)
		find_package(Git REQUIRED)
		execute_process(COMMAND ${GIT_EXECUTABLE} rev-parse HEAD
			WORKING_DIRECTORY ${CMAKE_SOURCE_DIR} OUTPUT_FILE ${CMAKE_BINARY_DIR}/commit)
		set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS .git/index .git/logs/HEAD)
	endif()
	add_custom_target(head ALL sh -c "cat $0/$(cut -c 6- $0/HEAD) >head" ${CMAKE_SOURCE_DIR}/.git
		DEPENDS .git/index VERBATIM)`)
	p.Write("p/notes", "one")
	p.initAndCommit()
	for _, change := range []string{":", "git tag -am release v1", "echo two >notes", "git commit -qam second",
		"git checkout -qb old v1"} {
		p.git(change)
		p.build("p")
		equal(t, "the generator's commit after "+change, p.made("commit"), p.git("git rev-parse HEAD"))
		equal(t, "the commit in .git", p.made("head"), p.git("git rev-parse HEAD"))
		equal(t, "the edge's description", p.made("described"), p.git("git describe --always --dirty"))
	}
	p.git("git clone -q . ../clone")
	equal(t, "steps for a second clone", p.build("clone"), "")
	p.git("echo three >notes")
	p.build("p")
	p.git("echo four >notes")
	equal(t, "steps for an edit to a dirty checkout", p.build("p"), "|tree")
}

func TestOnlyWhatAsksGitRunsForANewCommit(t *testing.T) {
	p := newGitProject(t, asksInAnEdge+`file(GLOB_RECURSE sources *.c)
		if(EXISTS ${CMAKE_SOURCE_DIR}/.git)
		endif()`)
	p.initAndCommit()
	p.build("p")
	p.git("git commit -qm second --allow-empty")
	equal(t, "steps", p.build("p"), "CMakeFiles/described, |tree")
}

func TestAProjectThatNeverAsksGitDoesNotRunForANewCommit(t *testing.T) {
	p := newGitProject(t, `add_custom_target(unasking ALL cmake -E touch unasking)`)
	p.initAndCommit()
	p.build("p")
	p.git("git checkout -qb topic; git commit -qm second --allow-empty; git tag v1")
	equal(t, "steps", p.build("p"), "")
}

func TestAQuestionWithNoAnswerFailsTheBuild(t *testing.T) {
	const inSource = " WORKING_DIRECTORY ${CMAKE_SOURCE_DIR}"
	for name, c := range map[string]struct{ lines, output, says string }{
		"remote, by the generator": {`execute_process(COMMAND git remote -v ERROR_QUIET` + inSource + `)`,
			"build-directory", "'git remote -v' from .git"},
		"which stops the generator": {
			`execute_process(COMMAND git config a.b ERROR_QUIET COMMAND_ERROR_IS_FATAL ANY` + inSource + `)`,
			"build-directory", "'git config a.b' from .git",
		},
		"settings, read": {`file(READ .git/config settings)`, "build-directory", ".git/config"},
		"a tag's file": {
			`execute_process(COMMAND cat .git/refs/tags/v1.0 ERROR_QUIET` + inSource + `)`,
			"build-directory", ".git/refs/tags/v1.0",
		},
		"another branch's file, by an edge": {
			`add_custom_target(a ALL sh -c "! test -e .git/refs/heads/other"` + inSource + ` VERBATIM)`,
			"build-directory", ".git/refs/heads/other",
		},
		"history, by an edge": {
			`add_custom_target(a ALL sh -c "git log -- CMakeLists.txt 2>/dev/null || true"` + inSource + ` VERBATIM)`,
			"build-directory", "from .git",
		},
		"another git, by an edge": {`add_custom_target(a ALL sh -c "/usr/bin/git describe || true"` + inSource +
			` VERBATIM)`, "build-directory", ".git/config"},
		"branches, by a test": {"enable_testing()\n" + `add_test(NAME a COMMAND sh -c "git branch; true"` + inSource +
			`)`, "tests", "'git branch' from .git"},
	} {
		t.Run(name, func(t *testing.T) {
			p := newGitProject(t, c.lines)
			p.initAndCommit()
			contains(t, "the failure", p.BuildFails("step_failed", "p/build.json^"+c.output).Failure.Message, c.says)
		})
	}
}

func TestWorkThatAsksTheCheckoutNothingPasses(t *testing.T) {
	p := newGitProject(t, `add_custom_target(copy ALL cmake -E copy_directory ${CMAKE_SOURCE_DIR} copied)
		add_custom_target(o ALL sh -ec "git --version; git init -q $0; cd $0; git remote add a b; git remote >../remotes"
			${CMAKE_BINARY_DIR}/own WORKING_DIRECTORY ${CMAKE_SOURCE_DIR} VERBATIM)`)
	p.initAndCommit()
	p.build("p")
	equal(t, "the remotes of an edge's own repository", p.made("remotes"), "a")
}

func TestGitThatIsNotOnThePathGetsAnswers(t *testing.T) {
	p := newGitProject(t, `add_custom_target(commit ALL /usr/bin/git -C ${CMAKE_SOURCE_DIR} rev-parse HEAD > commit.txt)`)
	testkit.KnownBug(t, "git-past-its-stand-in", "has read .git/config")
	p.initAndCommit()
	p.build("p")
	equal(t, "the commit", p.made("commit.txt"), p.git("git rev-parse HEAD"))
}

func TestASourceThatTheBuildChangesMakesTheCheckoutDirty(t *testing.T) {
	const (
		inSource  = " WORKING_DIRECTORY ${CMAKE_SOURCE_DIR}"
		describe  = "git describe --always --dirty >${CMAKE_BINARY_DIR}/described"
		disguised = "cp -p other notes" // which keeps the size, the mode and the time
	)
	edge := func(name, script string) string {
		return "add_custom_target(" + name + ` ALL sh -c "` + script + `"` + inSource + " VERBATIM)\n"
	}
	configure := func(script string) string { return `execute_process(COMMAND sh -c "` + script + `"` + inSource + ")\n" }
	afterAnEdge := func(script string) string { return edge("a", script) + edge("b", describe) + "add_dependencies(b a)" }
	for name, c := range map[string]struct {
		lines   string
		isDirty bool
	}{
		"by the generator":           {asksInAnEdge + `file(APPEND notes more)`, true},
		"disguised by the generator": {asksInAnEdge + configure(disguised), true},
		"removed by the generator":   {asksInAnEdge + configure("rm notes"), true},
		"in the generator":           {configure(disguised + "; " + describe), true},
		"by the same edge":           {edge("a", "echo >>notes; "+describe), true},
		"disguised by an edge":       {afterAnEdge(disguised), true},
		"written as it was":          {afterAnEdge("printf one >notes; touch new"), false},
	} {
		t.Run(name, func(t *testing.T) {
			p := newGitProject(t, c.lines)
			p.Write("p/notes", "one")
			p.Write("p/other", "two")
			p.initAndCommit()
			p.build("p")
			equal(t, "whether it is dirty", strings.HasSuffix(p.made("described"), "-dirty"), c.isDirty)
		})
	}
}

func TestATestSeesTheSourceThatAnEdgeHasChanged(t *testing.T) {
	p := newGitProject(t, `enable_testing()
		add_custom_target(a ALL sh -c "echo >>notes" WORKING_DIRECTORY ${CMAKE_SOURCE_DIR} VERBATIM)
		add_test(NAME dirty COMMAND sh -c "git status --porcelain | grep -x ' M notes'")`)
	p.Write("p/notes", "one")
	p.initAndCommit()
	p.Build("p/build.json^tests")
}

func TestAFileOfGitsIsAbsentOnlyIfTheCheckoutLacksIt(t *testing.T) {
	p := newGitProject(t, `execute_process(COMMAND cat ${CMAKE_SOURCE_DIR}/.git/ORIG_HEAD ERROR_QUIET)`)
	p.initAndCommit()
	p.build("p")
	p.git("git reset -q HEAD")
	contains(t, "the failure", p.BuildFails("step_failed", "p/build.json^build-directory").Failure.Message,
		".git/ORIG_HEAD")
}

const notesGit = `set(found archive)
	if(EXISTS ${CMAKE_SOURCE_DIR}/.git)
		set(found checkout)
	endif()
	file(WRITE ${CMAKE_BINARY_DIR}/found ${found})`

func TestWithoutGitAProjectIsAnArchive(t *testing.T) {
	p := newGitProject(t, notesGit)
	p.Quarry("init", "-C", "p").Expect(t, 0)
	p.build("p")
	equal(t, "outside a checkout", p.made("found"), "archive")
	p.git("git init -q")
	p.build("p")
	equal(t, "in a checkout", p.made("found"), "checkout")
	p.git("rm build.json")
	p.initAndCommit("--no-git")
	p.build("p")
	equal(t, "with --no-git", p.made("found"), "archive")
}

// earlierInit is a recipe of "quarry init" from release 0.9.
const earlierInit = `{"outputs": {"build-directory": "configure^build^build-directory"}, "steps": {"configure": {
		"inputs": {"project": "./", "quarry": "quarry:program"},
		"recipes": {"build": "generated.json"}, "reproducible": false, "workspace": {},
		"run": ["sh", "-ec", "./quarry --watch-links; cmake -G Ninja -S project -B build; ` +
	`./quarry ninja -C build --recipe generated.json all"]}}}`

func TestARecipeOfAnEarlierInitFailsIfItLooksForGit(t *testing.T) {
	p := newGitProject(t, notesGit)
	p.Write("p/build.json", earlierInit)
	p.build("p") // outside a checkout, it is right that there is no .git
	p.git("git init -q")
	const line = `"project": "./", ".": "quarry:git:./",`
	contains(t, "the failure", p.BuildFails("step_failed", "p/build.json").Failure.Message, line)
	half := strings.Replace(earlierInit, `"project": "./",`, line, 1)
	p.Write("p/build.json", half)
	contains(t, "the failure", p.BuildFails("step_failed", "p/build.json").Failure.Message, "--with-git")
	p.Write("p/build.json", strings.Replace(half, `["sh"`, `["./quarry", "--with-git", "sh"`, 1))
	p.build("p")
	equal(t, "after the change", p.made("found"), "checkout")
}

func TestARecipeOfAnEarlierInitThatStopsForWantOfGitGetsTheLineToo(t *testing.T) {
	p := newGitProject(t, "configure_file(.git/HEAD head COPYONLY)")
	p.Write("p/build.json", earlierInit)
	p.git("git init -q")
	p.Quarry("build", "p/build.json").Expect(t, 1, `".": "quarry:git:./"`)
	p.Write("p/build.json", strings.Replace(earlierInit, `"./",`, `"./", "project/.git": "./.git",`, 1))
	p.build("p") // it has its own way to a .git
}

// Meson gets no second run that could clear it, so Quarry's own look at .git would fail it.
func TestAMesonRecipeOfAnEarlierInitWorksInACheckout(t *testing.T) {
	testkit.Need(t, "/usr/bin/meson")
	p := newGitProject(t, "")
	p.Write("p/meson.build", "project('p') # "+p.Salt+"\n")
	p.Write("p/build.json", strings.Replace(earlierInit, "--watch-links; cmake -G Ninja -S project -B build",
		"meson -- setup build project", 1))
	p.git("git init -q")
	p.build("p")
}

func TestARecipeOfAnEarlierInitWorksIfItNeverLooksForGit(t *testing.T) {
	p := newGitProject(t, `file(GLOB_RECURSE sources *.c)
		add_custom_target(unasking ALL cmake -E touch unasking)`)
	p.Write("p/build.json", earlierInit)
	p.git("git init -q")
	p.build("p")
}
