package execute

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func keptTree() files {
	return files{
		"tool": "*" + strings.Repeat("t", 100<<10), "d/a": "one", "d/b": "two", "d/e/c": "three", "d/e/g": "four",
		"d/link":  "->a",
		"d/zeros": strings.Repeat("\x00", 16<<10), "d/hollow": "/",
		"d/p/same": "p", "d/q/same": "q",
	}
}

// inspect prints all that a step can learn of keptTree, but for inode numbers and times of change.
// A mapping shows a file's last page whole.
var inspect = fmt.Sprintf(`{ find tool d -printf '%%p %%y %%m %%U:%%G %%n %%s %%b %%A@ %%T@ %%l\n'
	find tool d -type f | xargs cksum
	find tool d ! -type l | perl -lne 'open F, "<", $_; $flags = $hint = "0" x 8;
		ioctl F, %d, $flags; fcntl F, %d, $hint;
		print unpack("H8", $flags), unpack("H8", $hint), " ", syscall(%d, $_, 0, 0), " ", -f && sysseek F, 0, %d'
	perl -e 'open F, "<", "d/a";
		print unpack "P4096", pack "Q", syscall(%d, 0, 4096, 1, 1, fileno F, 0)' | cksum; } >out`,
	unix.FS_IOC_GETFLAGS, unix.F_GET_RW_HINT, unix.SYS_LISTXATTR, unix.SEEK_HOLE, unix.SYS_MMAP)

func TestNoChangeToACopyReachesTheNextStep(t *testing.T) {
	const hide = "; find d tool -exec touch -h -d @946684800 {} + || true"
	attribute := fmt.Sprintf(`perl -e 'syscall(%d, $ARGV[0], $n = "user.x", $v = "v", 1, 0)' `, unix.SYS_SETXATTR)
	flag := fmt.Sprintf(`perl -e 'open F, "<", shift; ioctl F, %d, $f = pack "L", 64' `, unix.FS_IOC_SETFLAGS)
	// A tmpfs moves no time for a write to a mapped page that was read first.
	mapped := fmt.Sprintf(`echo o | perl -e 'open F, "+<", shift or die; $n = 0 + shift;
		$at = syscall(%d, 0, $n, 3, 1, fileno F, 0); $x = unpack "P$n", pack "Q", $at;
		syscall(%d, 0, $at + $n - 1, 1) == 1 or die' `, unix.SYS_MMAP, unix.SYS_READ)
	hint := fmt.Sprintf(`perl -e 'open F, "<", "d/a"; fcntl F, %d, $h = pack "Q", 3'`, unix.F_SET_RW_HINT)
	const swap = "mv d/p d/x; mv d/q d/p; mv d/x d/q"
	// The kernel heeds only the lower half of a call's number.
	opening := func(call string) string {
		return strings.Replace(mapped, `open F, "+<", shift or die`,
			`$p = shift; $how = pack "Q3", 2, 0, 0; open F, "+<&=", syscall(`+call+`) or die`, 1) + "d/a 3"
	}
	const punch = "fallocate -p -l 8192 d/zeros"
	changes := []string{
		"cat d/a", "touch -a d/a", "touch -m d/a", "touch -a d/e", "touch -m d/e", "touch -h d/link",
		"printf eno 1<>d/a" + hide, "echo >>d/a" + hide, ": >d/a" + hide, "chmod +x d/a", "chmod 0 d/a", "chmod 0 d/e",
		"chmod g+s d", "ln d/a d/e/other" + hide, "ln -f d/a d/b" + hide, "rm d/e/c" + hide, ": >d/hollow/f" + hide,
		"mv d/e/g x; mv x d/e/g" + hide, "mv d/a d/x; mv d/b d/a; mv d/x d/b" + hide, "ln -sfn b d/link" + hide,
		"mv d/e d/f; ln -s f d/e" + hide, "mv d/e/c d/c; ln -s ../c d/e/c" + hide, "rm d/a; mkfifo d/a" + hide,
		"rm d/link; printf a >d/link" + hide, "rm -r d; ln -s / d", "rm tool; mkdir tool" + hide,
		attribute + "d/a", attribute + "d/e", flag + "d/a", flag + "d/e", hint, mapped + "tool 102400", mapped + "d/a 4",
		swap + hide, swap + "; touch -d @946684800 d d/p d/q",
		"mv d x; mkdir d; mv x/* d; " + swap + "; touch -d @946684800 d d/?",
		"printf eno 1<>d/a; touch -d @946684800 d/a", opening(fmt.Sprint(unix.SYS_OPENAT2, ", -100, $p, $how, 24")),
		opening(fmt.Sprint(math.MinInt64+unix.SYS_OPENAT, ", -100, $p, 2")),
		punch + hide, punch + "; fallocate -l 8192 d/zeros" + hide, punch + "; fallocate -n -o 16K -l 8K d/zeros" + hide,
	}
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		inputs := r.mounts(keptTree())
		want := r.text(shell(inspect, "out"), inputs...)
		for _, change := range changes {
			r.output(shell(change+"; : >out", "out"), inputs...)
			if got := r.text(shell(inspect, "out"), inputs...); got != want {
				t.Errorf("after %s, a step saw\n%swant\n%s", change, got, want)
			}
		}
		r.output(shell(": >d/e/made/out", "d/e/made/out"), inputs...)
		if got := r.text(shell(inspect, "out"), inputs...); got != want {
			t.Errorf("after a directory was made for an output, a step saw\n%swant\n%s", got, want)
		}
	})
}

func TestACopyThatWasOnlyReadServesAgain(t *testing.T) {
	if unix.Access("/proc/sys/kernel/ns_last_pid", unix.F_OK) != nil {
		t.Skip("on this kernel a jail serves one step")
	}
	r, tree := newRig(t, 1<<30), keptTree()
	numbers := shell("cat tool d/a d/e/c >d/made; stat -c %i tool d/a d/e/c >out", "out")
	first := r.text(numbers, r.mounts(tree)...)
	r.output(shell(": >out", "out"))
	tree["d/new"] = "new"
	if second := r.text(numbers, r.mounts(tree)...); first != second {
		t.Errorf("the inodes were\n%sand then\n%s", first, second)
	}
}

// Comparing a copy moves its time of change.
func TestACopyThatIsKnownToBeUntouchedIsNotCompared(t *testing.T) {
	r := guarded.newRig(t, 1<<30)
	if !r.sandbox.StampsChanges() || unix.Access("/proc/sys/kernel/ns_last_pid", unix.F_OK) != nil {
		t.Skip("this kernel cannot tell")
	}
	// Where times are coarse, it stays in doubt until the clock happens to tick between a comparison and the step.
	times := func() string {
		return r.text(shell("cat d/a d/e/c >d/e/made; stat -c %z d/p/same >out", "out"), r.mounts(keptTree())...)
	}
	for last, tries := times(), 0; ; tries++ {
		next := times()
		if next == last {
			return
		} else if last = next; tries == 1000 {
			t.Fatal("it is compared before each step")
		}
	}
}
