package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestRunKeepsWhatABuildAppendedToAProgram(t *testing.T) {
	w := suiteCase{cmake: `add_library(l SHARED l.c)
		add_executable(b b.c)
		target_link_libraries(b l)
		add_custom_command(TARGET b POST_BUILD COMMAND printf PAYLOAD >> $<TARGET_FILE:b>)`, files: names{
		"l.c": "int f(void) { return 0; }",
		"b.c": `#include <link.h>
			#include <stdio.h>
			int f(void);
			int main(void) {
				ElfW(Ehdr) h;
				char last[8] = "", rest[99] = "";
				FILE *self = fopen("/proc/self/exe", "r");
				fread(&h, sizeof h, 1, self);
				fseek(self, -7, SEEK_END), fread(last, 1, 7, self);
				fseek(self, h.e_shoff + h.e_shnum * h.e_shentsize, SEEK_SET);
				printf("%s %zu ", last, fread(rest, 1, 98, self)), printf("%s ", rest);
				rewind(self);
				int run = 0, c, after = 0;
				while (run < 7 && (c = getc(self)) != EOF) run = c == last[run] ? run + 1 : 0;
				while (getc(self) != EOF) after++;
				printf("%d\n", after);
				return f();
			}`,
	}}.write(t)
	const want = "PAYLOAD 7 PAYLOAD 0\n" // from the end, from the headers, and nothing after its first place
	equal(t, "the program", w.Quarry("run", "p/build.json^b").Expect(t, 0).Stdout, want)
	elsewhere := w.Quarry("run", "p/build.json^b", "--under", `sh -c 'cp "$0" elsewhere; ./elsewhere'`)
	equal(t, "its copy", elsewhere.Expect(t, 0).Stdout, want)
}

func TestRunKeepsTheSumOfAProgram(t *testing.T) {
	const cmake = `add_library(l SHARED l.c)
		add_executable(b b.c)
		target_link_libraries(b l)
		add_custom_command(TARGET b POST_BUILD COMMAND cksum <b >b.sum)`
	files := names{"l.c": "int f(void) { return 0; }", "b.c": "int f(void); int main(void) { return f(); }"}
	differs := func(t *testing.T, options ...string) bool {
		return suiteCase{cmake: cmake, files: files, options: options}.write(t).
			Quarry("run", "p/build.json^b", "--under", `sh -c '"$0" && cksum <"$0" | cmp - "$0.sum"'`).Code != 0
	}
	t.Run("with a relative run path", func(t *testing.T) {
		equal(t, "a difference", differs(t, "-DCMAKE_BUILD_RPATH_USE_ORIGIN=ON"), false)
	})
	t.Run("with an absolute one", func(t *testing.T) {
		testkit.KnownBug(t, "run-and-appended-data", "another sum")
		if differs(t) {
			t.Error("the program has another sum")
		}
	})
}
