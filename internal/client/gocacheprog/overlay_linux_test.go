package gocacheprog

import (
	"errors"
	"os"
	"os/exec"
	"testing"
)

func TestAFirstWriteBesideAModuleOnAnOverlayIsNoEdit(t *testing.T) {
	if os.Getenv("ON_AN_OVERLAY") == "" {
		const script = `mount -t tmpfs none "$PWD" && cd "$PWD" && mkdir -p lower/go/bin lower/go/m upper work root &&
			echo module m >lower/go/m/go.mod && touch -d yesterday lower/go &&
			mount -t overlay -o userxattr,lowerdir=lower,upperdir=upper,workdir=work none root && cd root/go/m && "$@"`
		inside := exec.Command("unshare", "-rm", "sh", "-c", script, "sh", os.Args[0], "-test.run="+t.Name())
		inside.Dir = t.TempDir()
		inside.Env = append(inside.Environ(), "ON_AN_OVERLAY=1", "GOWORK=off", "GOROOT=/absent")
		if said, err := inside.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, said)
		}
		return
	}
	w := beginWatch()
	if err := errors.Join(os.WriteFile("../bin/m", nil, 0o644), w.check(w.since)); err != nil {
		t.Error(err)
	}
}
