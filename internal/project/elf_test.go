package project

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestAProgramWithAppendedDataKeepsItsLengthOrIsRefused(t *testing.T) {
	testkit.Need(t, "cc")
	const tight = " -Wl,-z,noseparate-code,-z,norelro" // which leaves no padding
	for name, c := range map[string]struct {
		flags, libraries string
		want             error
	}{
		"in the padding":        {"-Wl,-z,separate-code", "b", nil},
		"at a fixed address":    {"-Wl,-z,separate-code -fno-pie -no-pie -s -Wl,--disable-new-dtags", "b", nil},
		"over the old path":     {tight, "build", nil},
		"with a longer path":    {tight, "b", errNoRoom},
		"with a name in it too": {tight + " -Df=ild", "build", errNoRoom},
	} {
		t.Run(name, func(t *testing.T) {
			copied := &Copy{root: t.TempDir()}
			shell := func(script string) {
				t.Helper()
				command := exec.CommandContext(t.Context(), "sh", "-ec", script)
				command.Dir, command.Env = copied.root, append(os.Environ(), "L="+c.libraries, "F="+c.flags)
				if output, err := command.CombinedOutput(); err != nil {
					t.Fatalf("%s: %v: %s", script, err, output)
				}
			}
			shell(`mkdir -p build $L
				echo 'int f(void) { return 0; } int ild(void) { return 0; }' | cc -shared -fPIC -xc - -o $L/libl.so
				echo 'int f(void); int main(void) { return f(); }' | cc $F -xc - -L$L -ll -Wl,-rpath,/build/$L -o build/app
				printf PAYLOAD >>build/app`)
			built, _ := os.ReadFile(copied.root + "/build/app")
			if err := copied.relocate("/build/build/app"); !errors.Is(err, c.want) {
				t.Fatalf("got %v, want %v", err, c.want)
			} else if err == nil {
				shell("build/app")
			}
			if now, _ := os.ReadFile(copied.root + "/build/app"); len(now) != len(built) || !bytes.HasSuffix(now, []byte("PAYLOAD")) {
				t.Errorf("it had %d bytes, and has %d", len(built), len(now))
			}
		})
	}
}
