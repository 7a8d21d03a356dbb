package sandbox

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// expectOwnLocks tries some while another step holds them.
func (f fixture) expectOwnLocks(files string) {
	each := "for file in " + files + "; do "
	f.delayOf(f.shell(each+`locks="$locks flock -s $file"; done; $locks `+awaitNews), func(string) {
		defer signalAll(descendants(f.supervisor.Pid, "perl"), unix.SIGURG)
		f.expect(f.shell(each+"flock -n $file true || echo $file is taken; done"), "")
	})
}

func TestAGuardedStepsLockOnADeviceIsItsOwn(t *testing.T) {
	onlyIf(t, true)
	start(t, Config{}).expectOwnLocks("/dev /dev/null /dev/zero /dev/full /dev/random /dev/urandom")
}

func TestAnUnguardedStepsLockOnADeviceIsItsOwn(t *testing.T) {
	onlyIf(t, false)
	testkit.KnownBug(t, "locks-on-devices", "/dev/full is taken")
	start(t, Config{}).expectOwnLocks("/dev/full") // which is the machine's, and which no other program locks
}
