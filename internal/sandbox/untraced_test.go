package sandbox

import (
	"os"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// GLib counts on that, and takes a child that it cannot reap for a success.
func TestAChildCanBeReapedOnceItsPidfdIsReadable(t *testing.T) {
	testkit.Need(t, "python3")
	const program = `
import os, select
missed = 0
for i in range(200):
    pid = os.posix_spawn("/bin/sh", ["sh", "-c", "exit 1"], {})
    fd = os.pidfd_open(pid)
    select.select([fd], [], [])
    missed += os.waitpid(pid, os.WNOHANG) != (pid, 256)
    os.close(fd)
print(missed)`
	bothWays(t, start(t, Config{}), "", func(_ *testing.T, f fixture, spec Spec) {
		spec.Argv = []string{"python3", "-c", program}
		f.expect(spec, "0")
	})
}

func TestDebuggersAndSanitizersWorkInAStep(t *testing.T) {
	f := start(t, Config{})
	const leak = `echo '#include <pthread.h>
		#include <stdlib.h>
		#include <unistd.h>
		void *idle(void *p) { pause(); return p; }
		int main() { pthread_t t; for (int i = 0; i < 9; i++) pthread_create(&t, 0, idle, 0), malloc(7); }' >leak.c && `
	for _, c := range []struct{ tool, script, want string }{
		{"gcc", leak + "gcc -w -fsanitize=leak leak.c && ./a.out", "detected memory leaks"},
		{"gdb", "gdb -nx -batch -ex run --args sh -c 'exit 7'", "exited with code 07"},
		{"gdb", "sleep 100 & gdb -nx -batch -p $! -ex kill", ") killed]"},
		{"strace", "strace -f -e trace=mkdir,mkdirat sh -c 'mkdir one; true'", `"one", 0777`},
	} {
		bothWays(t, f, c.script, func(t *testing.T, f fixture, spec Spec) {
			testkit.Need(t, c.tool)
			if scope, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope"); len(scope) > 0 && scope[0] != '0' && strings.Contains(c.script, "-p $!") {
				t.Skip("Yama lets no process attach to its sibling")
			}
			if exit, output := f.run(spec); !strings.Contains(output, c.want) || exit.Intruder != 0 || exit.Paused {
				t.Errorf("%s: %#v\n%s", c.script, exit, output)
			}
		})
	}
}
