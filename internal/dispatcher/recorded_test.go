package dispatcher_test

import (
	"errors"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
)

func TestAGuessedStepThatIsRecordedWhileItWaitsDoesNotRun(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("build", "u", wants("busy")...)
	guessed := wants("guessed")
	f.guess("guess", guessed...)
	f.trace[guessed[0].ID] = &step.Entry{ID: guessed[0].ID}
	f.succeed(b)
	f.pass(time.Second)
	f.wantAnswers("guess", "entry")
	f.wantStarted("busy")
}

func TestNoStepStartsWhileTheTraceCannotBeRead(t *testing.T) {
	f := newFarm(t)
	f.addBuilder("b", 2)
	f.unreadable = errors.New("the disk has failed")
	f.guess("guess", wants("guessed")...)
	f.submit("build", "u", wants("s")...)
	f.wantAnswers("build", "missing") // an empty answer
	f.wantStarted()
	f.unreadable = nil
	f.Want("build", wants("s"))
	f.flush()
	f.wantStarted("s")
}
