package execute

import (
	"os"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestAStepSeesOnDiskWhatItSeesInMemory(t *testing.T) {
	testkit.Need(t, "python3", "setfacl")
	const list = "; find . -printf '%p %y %m %n %U:%G\n'"
	for _, m := range []mode{guarded, unguarded} {
		t.Run(string(m), func(t *testing.T) {
			r := m.newRig(t, 1<<30)
			for name, script := range map[string]string{
				"the order":  "touch e f g h; rm f b; touch i; mv e j; mv h g; ln g k; echo >>c; mv shallow s" + list,
				"in /tmp":    "cd /tmp; mkdir -p d/e; touch $(seq 500); rm 1?; stat -c %s . d" + list,
				"times":      "touch -d 2500-01-01 f; touch -d 1960-01-01 g; stat -c %y f g",
				"a set time": "exec 3>f; echo x >&3; touch -d @5 f; exec 3>&-; sync f; cp -p f g; stat -c %Y f g",
				"buffers":    "echo >f; mkdir e; stat -c %o f e",
				"special":    "mkfifo p; mkdir -m 2755 s; mkdir s/t; touch x; chmod 6755 x; echo >>x" + list,
				"an ACL":     "touch f; setfacl -m u:1000:rwx f; getfacl f; chmod 640 f; getfacl f; setfacl -b f" + list,
				"a default":  "mkdir e; setfacl -dm u:1000:rwx,o::rwx e; mkdir e/f; touch e/g; getfacl -R e" + list,
				"no name":    python(`f = os.open(".", os.O_TMPFILE | 2); os.write(f, b"x"); print(os.pread(f, 9, 0))`),
				"a hole":     python(dirtyHole),
				"attributes": python(oddAttributes),
			} {
				for _, inputs := range []files{thresholdInputs(), overlaid(thresholdInputs())} {
					r.onDisk = false
					want := r.text(printing("("+script+"); "), r.mounts(inputs)...)
					r.onDisk = true
					if attempt, err := r.try(printing("("+script+"); "), r.mounts(inputs)...); err != nil {
						t.Errorf("%s: %v", name, err)
					} else if got := string(r.bytes(attempt.Outputs[0].Ref)); got != want {
						for got != "" && want != "" && got[0] == want[0] {
							got, want = got[1:], want[1:]
						}
						t.Errorf("%s: from their first difference, got %.80q, want %.80q", name, got, want)
					}
				}
			}
		})
	}
}

const oddAttributes = `for name in b"system.nfs4_acl", b"other.x", b"user", b"security.x":
 for call in libc.getxattr, libc.removexattr: call(b".", name, 0, 0); libc.dprintf(1, b"%m, ")`

// dirtyHole asks for the data of a file whose only bytes are still in a mapping.
const dirtyHole = `f = os.open("f", os.O_CREAT | 2); os.truncate(f, 1 << 23); m = mmap.mmap(f, 0); m[70000] = 1
print(os.lseek(f, 0, os.SEEK_DATA) <= 70000 < os.lseek(f, 70000, os.SEEK_HOLE) < 1 << 23, m[70000])`

func TestDeepInputsThatAreTooLargeForMemoryNeedNoTools(t *testing.T) {
	r := guarded.openRig(t, Config{CacheBytes: 1 << 30, Limits: sandbox.Limits{MemoryBytes: 64 << 20}})
	tools := t.TempDir()
	if err := os.Symlink("/bin/false", tools+"/mkfs.ext4"); err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", tools)
	inputs := r.mounts(files{deepDirectory + "/f": strings.Repeat("x", 20e6), "shallow/g": ""})
	command := shell("mv "+deepDirectory+" moved; mv shallow other; wc -c <moved/f >out; ls other >>out", "out")
	if got := r.text(command, inputs...); got != "20000000\ng\n" {
		t.Errorf("got %q", got)
	}
}

// truncations prints whether each kind moves the time of each kind of file.
const truncations = `for text, size in (b"", 0), (b"", 5), (b"x", 1), (b"x", 1 << 20), (b"x" * 8192, 8192):
 for cut in (lambda: os.truncate("f", size), lambda: os.truncate(f, size), lambda: os.truncate("f", size + 1),
   lambda: open("f", "w").close()):
  f = os.open("f", os.O_CREAT | 2); os.write(f, text); os.truncate(f, size); os.utime(f, (5, 5))
  cut(); print(os.stat(f).st_mtime == 5, os.stat(f).st_size); os.remove("f")
os.truncate("a", 3); print(os.stat("a").st_mtime == os.stat("b").st_mtime)
f = os.open("f", os.O_CREAT | 2); os.write(f, b"x"); os.utime(f, (5, 5))
m = mmap.mmap(f, 0); m[0] = 1; m.close(); print(os.stat(f).st_mtime == 5)`

func TestTruncatingToTheSameSizeMovesTheTimeOnDiskToo(t *testing.T) {
	testkit.Need(t, "python3")
	for _, m := range []mode{guarded, unguarded} {
		t.Run(string(m), func(t *testing.T) {
			r, command := m.newRig(t, 1<<30), shell(python(truncations)+" >out", "out")
			for _, inputs := range []files{thresholdInputs(), overlaid(thresholdInputs())} {
				r.onDisk = false
				want := r.text(command, r.mounts(inputs)...)
				r.onDisk = true
				if got := r.text(command, r.mounts(inputs)...); got != want {
					t.Errorf("got %q, want %q", got, want)
				}
			}
		})
	}
}

func TestOrdinaryTruncationsAndLinksOnDiskTakeOneRun(t *testing.T) {
	r := guarded.newRig(t, 1<<30)
	r.useDisk()
	const script = `echo >>a; : >e; : >e; echo >f; truncate -s1 f; perl -e 'truncate "f", 2; truncate "e", 0'
		ln f g; rm f; cat g; rm a other; : >a; : >other`
	for _, observed := range []bool{false, true} {
		if runs := r.runsOf(script, observed); runs != 1 {
			t.Errorf("observed %v: it ran %d times", observed, runs)
		}
	}
}

func TestAFileOnDiskOutlivesItsFirstName(t *testing.T) {
	for _, m := range []mode{guarded, unguarded} {
		t.Run(string(m), func(t *testing.T) {
			r := m.newRig(t, 1<<30)
			for _, script := range []string{
				"echo 1 >f; ln f g; cat g; rm f",
				"echo 1 >f; ln f g; cat g; mv c f",
				"mkdir e; echo 1 >e/f; ln e/f g; cat g; rm -r e",
				"ln a g; cat g; rm a",
			} {
				script += "; cat g >out || true"
				run := func(onDisk bool) (string, content.Node) {
					r.onDisk = onDisk
					attempt, _ := r.observed(inWorkspace(script), files{"b/a": "old", "b/c": "", "b/x": "", "s": "/"})
					return r.text(shell(script, "out"), r.mounts(overlaid(thresholdInputs()))...), attempt.Outputs[0].Node
				}
				want, wantChanges := run(false)
				if got, changes := run(true); got != want || changes != wantChanges {
					t.Errorf("%s: got %q and %v, want %q and %v", script, got, changes, want, wantChanges)
				}
			}
		})
	}
}
