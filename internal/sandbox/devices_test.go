package sandbox

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// expectOwnLocks tries those of /dev while another step holds them.
func (f fixture) expectOwnLocks() {
	const each = "for file in /dev /dev/null /dev/zero /dev/full /dev/random /dev/urandom; do "
	f.delayOf(f.shell(each+`locks="$locks flock -s $file"; done; $locks `+awaitNews), func(string) {
		defer signalAll(descendants(f.supervisor.Pid, "perl"), unix.SIGURG)
		f.expect(f.shell(each+"flock -n $file true || echo $file is taken; done"), "")
	})
}

func TestAGuardedStepsLockOnADeviceIsItsOwn(t *testing.T) {
	onlyIf(t, true)
	start(t, Config{}).expectOwnLocks()
}

func TestAnUnguardedStepsLockOnADeviceIsItsOwn(t *testing.T) {
	onlyIf(t, false)
	testkit.KnownBug(t, "locks-on-devices", "/dev/null is taken")
	start(t, Config{}).expectOwnLocks()
}
