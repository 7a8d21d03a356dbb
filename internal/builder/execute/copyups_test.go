package execute

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestAMappingFollowsItsWriteThoughItsDirectoryIsReplaced(t *testing.T) {
	testkit.Need(t, "python3")
	r := guarded.newRig(t, 1<<30)
	script := python(`m = mapping(open("data/a")); write("data/a"); print(m())`) + " >out; rm -r data; mv next data"
	if got := r.text(shell(script, "out"), r.mounts(overlaid(files{"data/a": "old", "next/b": ""}))...); got != "new\n" {
		t.Errorf("got %q", got)
	}
}

// To look at all these descriptors for each copy would take ten million reads.
func TestAStepWhoseCopiesTakeLongToWatchRunsAgainWithoutThem(t *testing.T) {
	testkit.Need(t, "python3")
	r, inputs := guarded.newRig(t, 1<<30), files{}
	for i := range 1100 {
		inputs[fmt.Sprint(i)] = ""
	}
	script := python(`held = [os.open("/dev/null", 0) for _ in range(900)]
for _ in range(10): subprocess.Popen(["sleep", "100"], pass_fds=held)
for name in os.listdir("p"): os.utime("p/" + name)`)
	attempt, err := r.try(shell(script+" >out", "out"), r.mount("p", inputs))
	if err != nil {
		t.Fatal(err)
	} else if raised := attempt.way.raised; raised == nil || raised.Files != int64(len(inputs)) {
		t.Error("the run that was held up counts")
	}
}
