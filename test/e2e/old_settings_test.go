package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestAnOptionThatAnEditUsesAboveItsDeclarationIsUnsetThere(t *testing.T) {
	t.Parallel()
	w := harness.Shared(t).Workspace(t)
	const head = "cmake_minimum_required(VERSION 3.16)\nproject(p C)\n"
	const tail = "option(OPT \"\" ON)\nadd_executable(app main.c)\n"
	w.Write("p/main.c", "#include <stdio.h>\n#ifndef N\n#define N 0\n#endif\nint main() { printf(\"%d\", N); }\n")
	w.Write("p/CMakeLists.txt", head+tail)
	w.Shell("cmake -G Ninja -S p -B p/build")
	w.Quarry("ninja", "-C", "p/build", "--strict").Expect(t, 0)
	w.Write("p/CMakeLists.txt", head+"if(OPT)\nadd_compile_definitions(N=1)\nendif()\n"+tail)
	w.Quarry("ninja", "-C", "p/build", "--strict").Expect(t, 0)
	if got := w.Shell("p/build/app"); got != "0" {
		t.Errorf("it gave %s, where a fresh directory's program prints 0", got)
	}
}
