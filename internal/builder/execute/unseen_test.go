package execute

import (
	"fmt"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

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
	testkit.KnownLimit(t, "unseen-refusals", "a result that a limit on open files decided")
	const script = `perl -e '$SIG{URG} = sub { $go = 1 }; warn "ready\n"; sleep 1 until $go; print 0 + grep { open $f[$_], "/dev/null" } 1..100' >out`
	got := newRig(t, 1<<30).meddled(script, func() {
		pid := process("perl")
		_ = unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 32, Max: 32}, nil) // as if it had the builder's
		_ = syscall.Kill(pid, syscall.SIGURG)
	})
	if got != "" && got != "100" {
		t.Error("a result that a limit on open files decided was taken")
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
