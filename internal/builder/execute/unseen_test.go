package execute

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/shortage"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestASilentlyRefusedReservationSpoilsTheRun(t *testing.T) {
	r := newRig(t, 1<<30)
	r.useDisk()
	var disk syscall.Statfs_t
	if err := syscall.Statfs(r.config.Dir, &disk); err != nil {
		t.Fatal(err)
	}
	script := fmt.Sprintf(
		"fallocate -l %d part 2>/dev/null || true; wc -c <part >out; rm part",
		int64(disk.Blocks)*disk.Bsize,
	)
	if got := r.meddled(script, func() {}); got == "0\n" {
		t.Error("a result that the builder's bound decided was taken")
	}
}

func TestARefusedDescriptorSpoilsTheRun(t *testing.T) {
	const script = `perl -e '$SIG{URG} = sub { $go = 1 }; warn "ready\n"; sleep 1 until $go;
		print 0 + grep { open $f[$_], "/dev/null" } 1..100' >out`
	for _, m := range []mode{guarded, unguarded} {
		t.Run(string(m), func(t *testing.T) {
			if m == unguarded {
				testkit.KnownLimit(t, "unseen-refusals", "a result that a limit on open files decided")
			}
			got := m.newRig(t, 1<<30).meddled(script, func() {
				pid := process("perl")
				_ = unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 32, Max: 32}, nil)
				_ = syscall.Kill(pid, syscall.SIGURG)
			})
			if got != "" && got != "100" {
				t.Error("a result that a limit on open files decided was taken")
			}
		})
	}
}

// refusing returns a script that passes over an error. A filter of the step's own gives that error,
// since a real shortage would reach all of the machine.
func refusing(call int, errno syscall.Errno) string {
	return fmt.Sprintf(`perl -e '$filter = pack "(SCCL)*", %d,0,0,0, %d,0,1,%[3]d, %[4]d,0,0,%d, %[4]d,0,0,%[6]d;
		syscall(%d, %d, 0, $program = pack "S x6 P", 4, $filter) and die; syscall(%[3]d)' >out`,
		unix.BPF_LD|unix.BPF_ABS, unix.BPF_JMP|unix.BPF_JEQ, call, unix.BPF_RET, unix.SECCOMP_RET_ERRNO|int(errno),
		unix.SECCOMP_RET_ALLOW, unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER)
}

func TestTheBriefestShortageSpoilsAGuardedRun(t *testing.T) {
	r := guarded.newRig(t, 1<<30)
	for _, c := range []struct {
		call  int
		errno syscall.Errno
		want  error
	}{
		{unix.SYS_OPENAT, unix.ENFILE, shortage.ErrNoFiles},
		{unix.SYS_PIPE2, unix.ENFILE, shortage.ErrNoFiles},
		{unix.SYS_OPENAT, unix.ENOSPC, shortage.ErrNoTerminals},
		{unix.SYS_INOTIFY_INIT1, unix.EMFILE, shortage.ErrNoWatches},
		{253, unix.EMFILE, shortage.ErrNoWatches}, // inotify_init, which only x86-64 has
		{unix.SYS_INOTIFY_ADD_WATCH, unix.ENOSPC, shortage.ErrNoWatches},
		{unix.SYS_FANOTIFY_INIT, unix.EMFILE, shortage.ErrNoWatches},
		{unix.SYS_FANOTIFY_MARK, unix.ENOSPC, shortage.ErrNoWatches},
		{unix.SYS_INOTIFY_ADD_WATCH, unix.ENOENT, nil},
		{unix.SYS_WRITE, unix.ENOSPC, nil},  // as to /dev/full
		{unix.SYS_OPENAT, unix.EMFILE, nil}, // as at the usual limit
	} {
		if _, err := r.try(shell(refusing(c.call, c.errno), "out")); !errors.Is(err, c.want) {
			t.Errorf("%v from call %d: got %v, want %v", c.errno, c.call, err, c.want)
		}
	}
}

func TestAnUnguardedBuilderHearsOfAShortageOfInotify(t *testing.T) {
	testkit.KnownLimit(t, "unseen-refusals", "a result that the shortage decided")
	if _, err := unguarded.newRig(t, 1<<30).try(shell(refusing(unix.SYS_INOTIFY_INIT1, unix.EMFILE), "out")); err == nil {
		t.Error("a result that the shortage decided was taken")
	}
}

func TestAStepWithNoDescriptorLeftMayAskForInotify(t *testing.T) {
	script := fmt.Sprintf(`ulimit -n 32; perl -e 'open $f[$_], "/dev/null" for 1..100; syscall %d, 0; print $!' >out`,
		unix.SYS_INOTIFY_INIT1)
	if got := guarded.newRig(t, 1<<30).text(shell(script, "out")); got != "Too many open files" {
		t.Errorf("got %q", got)
	}
}

func TestAStepMayMeetALimitOnOpenFilesThatItChose(t *testing.T) {
	testkit.Need(t, "prlimit")
	r := newRig(t, 1<<30)
	const count = `perl -e 'print 0 + grep { open $f[$_], "/dev/null" } 1..100' >out`
	call := func(words string) string {
		return `perl -e '$l = pack "QQ", 32, 32; syscall ` + words + `; exec @ARGV' `
	}
	for _, choice := range []string{
		"ulimit -n 32; ", "ulimit -Sn 32; ", "prlimit --pid $$ --nofile=32; ",
		call(fmt.Sprintf("%d, %d, $l", unix.SYS_SETRLIMIT, unix.RLIMIT_NOFILE)),
		call(fmt.Sprintf("%d, 0, %d, $l, $l", unix.SYS_PRLIMIT64, unix.RLIMIT_NOFILE)),
	} {
		if got := r.text(shell(choice+count, "out")); got != "29" {
			t.Errorf("%s: got %q", choice, got)
		}
	}
}

func TestAStepCanHaveASeccompListenerOfItsOwn(t *testing.T) {
	r := newRig(t, 1<<30)
	r.useDisk() // where the builder has a listener
	script := fmt.Sprintf(
		`test ! -e mark; touch mark; perl -e '$allow = pack "SCCL", %d, 0, 0, %d; $program = pack "S x6 P", 1, $allow;
		print syscall(%d, %d, %d, $program) > 0 ? "listening" : $!' >out`,
		unix.BPF_RET,
		unix.SECCOMP_RET_ALLOW,
		unix.SYS_SECCOMP,
		unix.SECCOMP_SET_MODE_FILTER,
		unix.SECCOMP_FILTER_FLAG_NEW_LISTENER,
	)
	if got := r.bytes(r.output(shell(script, "out")).Ref); string(got) != "listening" {
		t.Errorf("got %q", got)
	}
}
