package execute

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// lateMapping opens an input just as another process first changes it, and reads it through a mapping once that
// process has ended. The file server has looked at this process by then, and is still going through the
// many descriptors of the others.
const lateMapping = `import time
while subprocess.Popen(["true"]).pid < 40: pass # processes are listed in the order of their ids as text
idle, gate = os.pipe(); gate = os.fdopen(gate, "w")
others = [subprocess.Popen(["cat"], stdin=idle, pass_fds=fds) for fds in [[os.dup(idle) for _ in range(900)]] * 20]
os.closerange(gate.fileno() + 1, 1000)
began = time.time(); os.open("b", os.O_WRONLY); look = time.time() - began
writer = os.fork()
if not writer: %s; os._exit(0)
time.sleep(look / 2)
try: seen = mapping(open("a"))
except FileNotFoundError: seen = mapping(open("z"))
os.waitpid(writer, 0)
print(seen())
gate.close()
for other in others: other.wait()`

func TestAMappingThatIsMadeDuringACopyFollowsTheWrite(t *testing.T) {
	testkit.Need(t, "python3")
	for _, m := range []mode{guarded, unguarded} {
		t.Run(string(m), func(t *testing.T) {
			r := m.newRig(t, 1<<30)
			const write = `os.write(os.open("a", os.O_WRONLY), b"new")`
			for _, change := range []string{
				write, write, write, write, write,
				`os.chmod("a", 0o600); ` + write,
				`os.rename("a", "z"); os.write(os.open("z", os.O_WRONLY), b"new")`,
				// A busy thread does not show that its call has ended.
				`f = os.open("a", os.O_WRONLY); sum(range(20_000_000)); os.write(f, b"new")`,
			} {
				program := python(fmt.Sprintf(lateMapping, change))
				attempt, _ := r.observed(inWorkspace(program), files{"b/a": "old", "b/b": "old", "s": "/"})
				if got := string(r.bytes(attempt.Log)); got != "new\n" {
					t.Errorf("the mapping showed %q after %s", got, change)
				}
			}
		})
	}
}

func TestAMappingBeforeOrAfterACopyCostsNoRun(t *testing.T) {
	testkit.Need(t, "python3")
	r := guarded.newRig(t, 1<<30)
	for _, program := range []string{
		`write("a"); assert mapping(open("a"))() == "new"`,
		`mmap.mmap(f := os.open("a", 0), 0, prot=mmap.PROT_READ).close(); os.close(f); os.system("sleep 0.1"); write("a")`,
	} {
		if runs := r.runsOf(python(program), false); runs != 1 {
			t.Errorf("it ran %d times: %s", runs, program)
		}
	}
}
