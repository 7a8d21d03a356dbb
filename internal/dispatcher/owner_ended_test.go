package dispatcher_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestASharedStepOutlivesAnOwnerThatEndsInAFailover(t *testing.T) {
	testkit.KnownBug(t, "owner-ends-in-a-failover", `started ["shared" "shared"]`)
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("ends with the leader", "u", wants("shared")...)
	f.submit("large", "u", wants("shared")...)
	f.inheritUnstated(b, "large", wire.Normal)
	f.obey(b)
	f.Want("large", wants("shared"))
	f.SetWantsHeldBack(false)
	f.pass(tick)
	f.succeed(b)
	f.wantAnswers("large", "entry")
	f.wantStarted("shared")
}
