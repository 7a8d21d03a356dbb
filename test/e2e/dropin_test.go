package e2e_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// askCMake returns its answers about a sound project and a broken one, with Quarry as its ninja, no cluster, and some variables.
func askCMake(t *testing.T, variables string) string {
	t.Helper()
	testkit.Need(t, "/usr/bin/cmake", "/usr/bin/ninja", "/usr/bin/cc")
	takeTurn(t)
	w := harness.NewWorkspace(t)
	w.Write("p/sound/t.c", "int main(void) { return 0; }\n")
	w.Write("p/broken/t.c", "#error\n")
	const start = "cmake_minimum_required(VERSION 3.20)\nproject(p C)\n"
	project := start
	for _, probe := range []string{"sound", "broken"} {
		w.Write("p/"+probe+"/CMakeLists.txt", start+"add_executable(t t.c)\n")
		project += fmt.Sprintf("try_compile(%s ${CMAKE_BINARY_DIR}/%[1]s ${CMAKE_SOURCE_DIR}/%[1]s p)\n", probe)
	}
	w.Write("p/CMakeLists.txt", project+`file(WRITE ${CMAKE_BINARY_DIR}/answers "${sound} ${broken}")`+"\n")
	w.Shell("unset QUARRY_CONFIG XDG_CACHE_HOME; export HOME='" + w.Home() + "'; " +
		"mkdir bin tools; ln -s /usr/bin/* tools; rm -f tools/ninja*; ln -s '" + harness.Program(t) + "' bin/ninja; cmake -GNinja -Sp -Bbuild; " +
		"rm -r build/sound build/broken build/answers; " + variables + " cmake -DCMAKE_MAKE_PROGRAM=$PWD/bin/ninja build")
	return w.Read("build/answers")
}

func TestCMakesChecksNeedNoCluster(t *testing.T) {
	for name, variables := range map[string]string{"with ninja": "", "without ninja": "PATH=$PWD/tools"} {
		t.Run(name, func(t *testing.T) { equal(t, "the answers", askCMake(t, variables), "TRUE FALSE") })
	}
}

func TestCMakesChecksNeedNoBuilder(t *testing.T) {
	if answers := askCMake(t, "PATH=$PWD/tools XDG_CACHE_HOME=/dev/null"); answers != "TRUE FALSE" {
		t.Errorf("CMake answered %s", answers)
	}
}

func TestALocalCommandInsideAnotherSharesItsCluster(t *testing.T) {
	takeTurn(t)
	w := harness.NewWorkspace(t)
	w.WriteRecipe("inner.json", only(shell("echo made >out", nil)))
	w.Write("build.ninja", "rule inner\n  command = '"+harness.Program(t)+"' build --local inner.json -o got\nbuild got/out: inner\n")
	w.Quarry("ninja", "--local").Expect(t, 0)
	equal(t, "the output", w.Read("got/out"), "made\n")
}
