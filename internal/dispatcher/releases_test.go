package dispatcher_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/step"
)

func TestHandlingOfALaterReleaseFailsOnlyTheBuildThatHasIt(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	later := wide("s", 1)
	later.Command = "\x80\x00\x04\x00\x00\x00\x01" + later.Command // a fourth field
	f.submit("later", "u", later)
	f.submit("plain", "u", withAttempts(2))
	f.wantAnswers("later", step.InvalidRecipe)
	f.wantAnswers("plain")
	if got := f.take(b).GetCommand(); string(got) != string(wide("s", 1).Command) {
		t.Errorf("the builder is sent %q", got)
	}
}
