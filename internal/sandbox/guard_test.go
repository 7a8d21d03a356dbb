package sandbox

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func init() { roles["can guard"] = func(string) { fmt.Println(CanGuard()) } }

func TestABuilderSaysWhatItLacksForGuarding(t *testing.T) {
	onlyIf(t, true)
	for wrapper, want := range map[string]string{
		"unshare -U --map-user=5 --map-group=5":                     "needs to run as root\n",
		"unshare -r":                                                "needs to be root on the machine",
		"setpriv --bounding-set -sys_admin,-setuid":                 "needs CAP_SETUID, CAP_SYS_ADMIN\n",
		`unshare -m sh -c 'mount -t tmpfs none /dev; exec "$@"' sh`: "needs FUSE (open /dev/fuse",
	} {
		if got := under(t, "set -- "+wrapper+` "$@"`, "can guard"); !strings.Contains(got, want) {
			t.Errorf("under %s: %s", wrapper, got)
		}
	}
}

func TestNoOtherProcessorThanX86CanBeGuarded(t *testing.T) {
	if err := canGuardOn("arm64"); err == nil || !strings.Contains(err.Error(), "it needs an x86-64 processor") {
		t.Errorf("got %v", err)
	}
}

func TestAGuardedStepIsNeitherRootNorTheBuildersUser(t *testing.T) {
	onlyIf(t, true)
	f := start(t, Config{})
	f.meddled(waitingVictim, func(pid int) {
		status, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/status"))
		ids := strings.Repeat(fmt.Sprint("\t", hostID), 4)
		if !strings.Contains(string(status), "Uid:"+ids+"\nGid:"+ids) || field(status, "Groups") != 0 {
			t.Errorf("%s", status)
		}
	})
	// A place makes the directories that its tree lacks.
	f.expect(f.placed("stat -c %U / /usr . new new/deep", "/p", "/p/new/deep"), "root\nroot\nbuild\nbuild\nbuild")
}
