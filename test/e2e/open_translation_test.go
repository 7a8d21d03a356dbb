package e2e_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// expectAnswerOrRefusal builds a project that writes a file. That must have the text, unless the build names .git.
func (p gitProject) expectAnswerOrRefusal(file, want string) {
	p.t.Helper()
	result := p.Quarry("build", "p/build.json^build-directory", "-o", "out")
	if result.Code != 0 {
		result.Expect(p.t, 1, ".git")
	} else if got := p.made(file); got != want {
		p.t.Errorf("the project got a false answer: %q for %q", got, want)
	}
}

func TestAProjectThatListsItsWholeTreeMissesNoBranch(t *testing.T) {
	testkit.KnownBug(t, "git-had-no-tags", `false answer: "main"`)
	p := newGitProject(t, lists("refs/heads")+"file(GLOB_RECURSE sources *.c)")
	p.initAndCommit()
	p.git("git branch other")
	p.expectAnswerOrRefusal("names", "main;other")
}

func TestGitHashesAFileThroughTheUsersFilter(t *testing.T) {
	testkit.KnownBug(t, "git-settings-passed-for-harmless", "false answer")
	p := newGitProject(t, `execute_process(COMMAND git hash-object notes
		WORKING_DIRECTORY ${CMAKE_SOURCE_DIR} OUTPUT_FILE ${CMAKE_BINARY_DIR}/hash)`)
	p.Write("p/notes", "small letters\n")
	p.Write("p/.gitattributes", "notes filter=capitals\n")
	p.initAndCommit()
	p.expectAnswerOrRefusal("hash", p.git("git config filter.capitals.clean 'tr a-z A-Z'; git hash-object notes"))
}

// The program has a second case, which fails, if it finds another target's file.
func TestAChosenProgramListsItsCasesOnTheWholeTree(t *testing.T) {
	testkit.KnownBug(t, "test-lacked-a-file", "passed without the case")
	w := suiteCase{
		cmake: "include(GoogleTest)\nadd_executable(unit g.c)\nadd_library(plugin MODULE a.c)\n" +
			"gtest_discover_tests(unit DISCOVERY_MODE PRE_TEST)",
		files: names{"g.c": `#include <stdio.h>
			#include <string.h>
			#include <unistd.h>
			int main(int c, char **v) {
				if (strcmp(v[1], "--gtest_list_tests")) return !!strstr(v[1], "plugin");
				return !printf("S.\n  alone\n%s", access("libplugin.so", R_OK) ? "" : "  plugin\n");
			}`},
	}.write(t)
	expectTests(t, w, 1, "S.alone S.plugin:failure")
	if result := w.Quarry("test", "p/build.json^unit"); result.Code == 0 {
		t.Errorf("the program has passed without the case that fails: %s", strings.TrimSpace(result.Stderr))
	}
}
