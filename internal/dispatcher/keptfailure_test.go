package dispatcher_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestABuildThatCameAfterAKeptFailureGetsARunOfItsOwn(t *testing.T) {
	testkit.KnownBug(t, "second-epoch-forgets-a-failure", `build later got ["step_failed"]`)
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("slow to ask", "u", wants("s")...)
	report := failure(f.take(b))
	f.elect()
	f.SetWantsPending(true)
	f.submit("slow to ask", "u")
	f.connect(b, report)
	f.pass(time.Minute)
	f.wantCount("acknowledgements", len(b.acks), 0)
	f.AddBuild("later", "u", wire.Normal, false)

	f.elect()
	f.SetWantsPending(true)
	f.submit("slow to ask", "u")
	f.submit("later", "u", wants("s")...)
	f.connect(b, report)
	f.pass(time.Minute)
	f.wantAnswers("later")
	f.wantStarted("s", "s")
}
