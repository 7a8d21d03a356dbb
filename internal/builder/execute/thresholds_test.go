package execute

import (
	"maps"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

var deepDirectory = "d" + strings.Repeat("/"+strings.Repeat("n", 50), 6)

func thresholdInputs() files {
	return files{"a": "old", "b": "old", "c": "old", "shallow/f": "text", deepDirectory + "/f": "text"}
}

// python returns a script that prints what a program does.
func python(program string) string {
	return `python3 -c 'import ctypes, fcntl, mmap, os, subprocess
libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
def mapping(file):
    at = libc.mmap(None, 3, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0)); file.close()
    return lambda: ctypes.string_at(at, 3).decode()
def write(name): subprocess.run("printf new 1<>" + name, shell=True, check=True)
` + program + `'`
}

func TestLargeInputsGiveTheResultOfSmallOnes(t *testing.T) {
	testkit.Need(t, "python3")
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		for name, program := range map[string]string{
			"a mapping":           `m = mapping(open("a")); write("a"); print(m())`,
			"mapped afterwards":   `f = open("a"); write("a"); print(mapping(f)())`,
			"mapped, and removed": `m = mapping(open("a")); write("a"); os.remove("a"); print(m())`,
			"mapped, and moved":   `m = mapping(open("a")); os.rename("a", "z"); write("z"); print(m())`,
			"one after another":   "for n in \"abc\":\n m = mapping(open(n)); write(n); assert m() == \"new\"",
			"a lock": `f = open("a"); fcntl.flock(f, fcntl.LOCK_EX); write("a")
print(subprocess.run(["flock", "-n", "a", "true"]).returncode)`,
			"a deep directory": `os.rename("` + deepDirectory + `", "moved"); print(os.listdir("moved"))`,
			"a directory":      `os.rename("shallow", "d/moved"); print(os.listdir("d/moved"))`,
			"attributes":       `print(os.listxattr("a"))`,
			"a range":          `f = open("a"); os.copy_file_range(f.fileno(), 1, 3)`,
			"a range, written": `f = open("a"); write("b"); os.copy_file_range(f.fileno(), os.open("b", 1), 2)
print(*open("b"))`,
		} {
			command := shell(python(program)+" >out", "out")
			want := r.text(command, r.mounts(thresholdInputs())...)
			attempt, err := r.try(command, r.mounts(overlaid(thresholdInputs()))...)
			if err != nil {
				t.Errorf("%s: %v", name, err)
			} else if got := string(r.bytes(attempt.Outputs[0].Ref)); got != want {
				t.Errorf("%s: got %q, want %q", name, got, want)
			}
		}
	})
}

func TestAWorkspaceStepsMappingFollowsItsWrite(t *testing.T) {
	testkit.Need(t, "python3")
	inEachMode(t, func(t *testing.T, m mode) {
		script := python(`m = mapping(open("a")); write("a"); assert m() == "new"`)
		m.newRig(t, 1<<30).observed(inWorkspace(script), files{"b/a": "old", "s": "/"})
	})
}

func TestAWriteToAnInputThatIsNoLongerOpenTakesOneRun(t *testing.T) {
	r := guarded.newRig(t, 1<<30)
	for _, observed := range []bool{false, true} {
		if runs := r.runsOf("exec 3<other; cat a; echo >>a; cat a", observed); runs != 1 {
			t.Errorf("observed %v: it ran %d times", observed, runs)
		}
	}
}

// passedOver returns what a step makes of a call whose error it keeps to itself, with small inputs and with large.
func (r *rig) passedOver(call string) (small, large string) {
	command := shell(python("try: "+call+"\nexcept OSError: print(\"refused\")")+" >out", "out")
	inputs := thresholdInputs()
	return r.text(command, r.mounts(inputs)...), r.text(command, r.mounts(overlaid(maps.Clone(inputs)))...)
}

func TestASilentRenameOfADeepDirectoryWorksWithLargeInputs(t *testing.T) {
	testkit.Need(t, "python3")
	if small, large := guarded.newRig(t, 1<<30).passedOver(`os.rename("` + deepDirectory + `", "moved")`); small != large {
		t.Errorf("got %q, want %q", large, small)
	}
}

func TestASilentCopyOfARangeWorksWithLargeInputs(t *testing.T) {
	testkit.Need(t, "python3")
	if small, large := guarded.newRig(t, 1<<30).passedOver(`os.copy_file_range(os.open("a", 0), 1, 3)`); small != large {
		t.Errorf("got %q, want %q", large, small)
	}
}

func TestDirectoriesHaveOneOrderInMemoryAndOnDisk(t *testing.T) {
	r := guarded.newRig(t, 1<<30)
	command := shell("mkdir d; (cd d; touch $(seq 20)); find d >out", "out")
	inMemory := r.text(command)
	if r.useDisk(); r.text(command) != inMemory {
		t.Error("on disk, the step found its files in another order")
	}
}

func TestAStepThatChangesAnOpenInputRunsOnce(t *testing.T) {
	if runs := guarded.newRig(t, 1<<30).runsOf("exec 3<a; echo >>a", false); runs != 1 {
		t.Errorf("it ran %d times", runs)
	}
}

func TestAWorkspaceStepsMappingFollowsAWriteThatLeavesNoSign(t *testing.T) {
	testkit.Need(t, "python3")
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		for _, change := range []string{
			`write("a"); os.remove("a")`,
			`write("a"); os.utime("a", (time, time))`,
			`os.write(libc.creat(b"a", 0o644), b"new"); os.remove("a")`,
			`os.write(os.open("/dev/fd/%d" % os.open("a", 0), 1), b"new"); os.remove("a")`,
		} {
			program := `time = os.stat("a").st_mtime; m = mapping(open("a")); ` + change + `; assert m() == "new"`
			r.observed(inWorkspace(python(program)), files{"b/a": "old", "s": "/"})
		}
	})
}
