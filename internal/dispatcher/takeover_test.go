package dispatcher_test

import (
	"testing"
	"time"
)

func TestAdoptedStepsWaitForEveryBuildsSay(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 2)
	f.submit("first", "user", wants("shared", "never wanted again")...)
	f.elect()
	f.SetUnheard(true)
	f.connect(b)
	f.submit("first", "user", wants("shared")...)
	f.DropBuild("first")
	f.pass(time.Minute)
	if len(b.aborted) > 0 {
		t.Fatal("a step was stopped while a build was unheard")
	}
	f.SetUnheard(false)
	if f.pass(time.Second); len(b.aborted) != 2 {
		t.Fatalf("%d steps were stopped, and no build wants either", len(b.aborted))
	}
}
