package e2e_test

import "testing"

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
				printf("%s %zu ", last, fread(rest, 1, 98, self)), puts(rest);
				return f();
			}`,
	}}.write(t)
	const want = "PAYLOAD 7 PAYLOAD\n"
	equal(t, "the program", w.Quarry("run", "p/build.json^b").Expect(t, 0).Stdout, want)
	elsewhere := w.Quarry("run", "p/build.json^b", "--under", `sh -c 'cp "$0" elsewhere; ./elsewhere'`)
	equal(t, "its copy", elsewhere.Expect(t, 0).Stdout, want)
}
