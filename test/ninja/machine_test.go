package ninja_test

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ninja/view"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// Many tests skip without these, so CI must not pass without them.
func TestTheMachineHasViewsGuardingAndFuse(t *testing.T) {
	for what, err := range map[string]error{
		"views":    view.Available(t.TempDir() + "/views"),
		"guarding": sandbox.CanGuard(),
		"FUSE":     unix.Access("/dev/fuse", unix.R_OK|unix.W_OK),
	} {
		t.Run(what, func(t *testing.T) {
			if err != nil {
				testkit.Lacks(t, fmt.Sprintf("support for %s (%v)", what, err))
			}
		})
	}
}
