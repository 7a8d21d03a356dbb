package execute

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestWhatAnOverlayRefusesInSilenceWorksWithLargeInputs(t *testing.T) {
	testkit.Need(t, "python3")
	r := guarded.newRig(t, 1<<30)
	for name, call := range map[string]string{
		"an attribute": `libc.getxattr(b"a", b"user.x", 0, 0); libc.printf(b"%m"); libc.fflush(None)`,
		"another file under the descriptor": `
 f = os.open("a", 0)
 try: os.copy_file_range(f, 1, 3)
 finally: os.close(f); os.read(os.open("b", 0), 1)`,
		"the removal of one":    `libc.removexattr(b"a", b"user.x"); libc.printf(b"%m"); libc.fflush(None)`,
		"a label":               `libc.lgetxattr(b"a", b"security.selinux", 0, 0); libc.printf(b"%m"); libc.fflush(None)`,
		"capabilities":          `libc.getxattr(b"a", b"security.capability", 0, 0); libc.printf(b"%m"); libc.fflush(None)`,
		"the removal of an ACL": `os.removexattr("a", "system.posix_acl_access")`,
		"a removed input":       `f = os.open("a", 0); os.remove("a"); os.open("/proc/self/fd/%d" % f, 1)`,
		"a read that makes no copy": `
 f, g = os.open("a", 0), os.open("z", os.O_CREAT | 1)
 try: os.copy_file_range(f, g, 3)
 finally: os.pread(f, 3, 0)`,
		"a read by another process": `
 try: os.copy_file_range(os.open("a", 0), 1, 3)
 finally: subprocess.run(["cp", "a", "z"])`,
	} {
		if small, large := r.passedOver(call); small != large {
			t.Errorf("%s: got %q, want %q", name, large, small)
		}
	}
}

func TestARefusalThatChangesNothingCostsNoRun(t *testing.T) {
	testkit.Need(t, "python3")
	r := guarded.newRig(t, 1<<30)
	refused := func(from, to, then string) string {
		return python(`f, g = os.open("` + from + `", 0), os.open("` + to + `", os.O_CREAT | 1)
try: os.copy_file_range(f, g, 1)
except OSError: ` + then)
	}
	for _, script := range []string{
		"cp a b; cat a other >c; cp -a d e; install a f; ls -l a",
		"ls -lZ . a; cp -p a b; sed -i s/1/2/ a; tar --xattrs --acls -cf t other; mv other /tmp",
		refused("a", "b", "os.pread(f, 1, 1)"), // as for an empty file
		refused("a", "b", "os.sendfile(g, f, 0, 1)"),
		refused("a", "/tmp/b", "pass"), // as with small inputs
		refused("/etc/passwd", "b", "pass"),
	} {
		if runs := r.runsOf(script, false); runs != 1 {
			t.Errorf("it ran %d times: %s", runs, script)
		}
	}
}

func TestAWorkspaceStepThatChangesAnOpenInputRunsOnce(t *testing.T) {
	if runs := guarded.newRig(t, 1<<30).runsOf("exec 3<a; echo 2 >>a; test $(cat <&3) = 12", true); runs != 1 {
		t.Errorf("it ran %d times", runs)
	}
}

func TestAnUnguardedBuilderHearsOfASilentRefusal(t *testing.T) {
	testkit.Need(t, "python3")
	testkit.KnownBug(t, "silent-cross-device", `got "refused`)
	if small, large := unguarded.newRig(t, 1<<30).passedOver(`os.rename("shallow", "moved")`); small != large {
		t.Errorf("got %q, want %q", large, small)
	}
}

func TestAStepCannotTellHowItHadToCopyALargeInput(t *testing.T) {
	testkit.Need(t, "python3")
	testkit.KnownBug(t, "silent-cross-device", `got "the slow way`)
	const call = `
 f = os.open("a", 0)
 try: os.copy_file_range(f, 1, 1 << 30)
 except OSError: os.write(1, b"the slow way: " + os.read(f, 3))`
	if small, large := guarded.newRig(t, 1<<30).passedOver(call); small != large {
		t.Errorf("got %q, want %q", large, small)
	}
}

func TestAnUnguardedStepThatChangesAnOpenInputRunsOnce(t *testing.T) {
	testkit.KnownBug(t, "mapped-inputs", "it ran 2 times")
	if runs := unguarded.newRig(t, 1<<30).runsOf("exec 3<a; echo >>a", false); runs != 1 {
		t.Errorf("it ran %d times", runs)
	}
}
