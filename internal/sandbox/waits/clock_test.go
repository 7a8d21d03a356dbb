package waits

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"
)

func TestTheClocksAreTheMachinesInATimeNamespace(t *testing.T) {
	if os.Getenv("QUARRY_TEST_TELL_TIME") != "" {
		fmt.Println(int64(Now()), int64(Uptime()))
		return
	}
	for _, offset := range []string{"3600", "-1"} {
		shift := []string{"-Ur", "--time", "--fork", "--monotonic=" + offset, "--boottime=" + offset}
		if output, err := exec.Command("unshare", append(shift, "true")...).CombinedOutput(); err != nil {
			t.Skipf("no time namespace can be made here: %v, %s", err, output)
		}
		child := exec.Command("unshare", append(shift, os.Args[0], "-test.run=^"+t.Name()+"$")...)
		child.Env = append(os.Environ(), "QUARRY_TEST_TELL_TIME=1")
		before, upBefore := Now(), Uptime()
		output, err := child.Output()
		var now, up time.Duration
		if _, unread := fmt.Sscan(string(output), &now, &up); err != nil || unread != nil {
			t.Fatal(err, unread)
		}
		if now < before || now > Now() || up < upBefore || up > Uptime() {
			t.Errorf("with an offset of %s s, it read %v and %v, just after %v and %v", offset, now, up, before, upBefore)
		}
	}
}
