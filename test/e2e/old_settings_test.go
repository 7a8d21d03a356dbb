package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestAnOptionThatAnEditUsesAboveItsDeclarationIsUnsetThere(t *testing.T) {
	testkit.KnownBug(t, "generators-keep-old-settings", "a fresh directory's program prints")
	t.Parallel()
	w := harness.Shared(t).Workspace(t)
	const head = "cmake_minimum_required(VERSION 3.16)\nproject(p C)\n"
	const tail = "option(OPT \"\" ON)\nadd_executable(app main.c)\n"
	w.Write("p/main.c", "#include <stdio.h>\n#ifndef N\n#define N 0\n#endif\nint main() { printf(\"%d\", N); }\n")
	w.Write("p/CMakeLists.txt", head+tail)
	w.Shell("cmake -G Ninja -S p -B p/build")
	w.Quarry("ninja", "-C", "p/build", "--strict").Expect(t, 0)
	w.Write("p/CMakeLists.txt", head+"if(OPT)\nadd_compile_definitions(N=1)\nendif()\n"+tail)
	if w.Quarry("ninja", "-C", "p/build", "--strict").Code == 0 && w.Shell("p/build/app") == "1" {
		t.Error("it exited with 0 and gave 1, where a fresh directory's program prints 0")
	}
}
