package dispatcher_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/step"
)

// crowd has enough builds want one step.Task that the next is recognized by it.
func (f *farm) crowd(want step.Want) {
	f.submit("first", "u", want)
	f.submit("second", "u", want)
}

func TestASharedTaskIsRunAgainAfterItsEnd(t *testing.T) {
	f, shared := newFarm(t), wide("a", 1)
	b := f.addBuilder("b", 1)
	f.crowd(shared)
	f.send(b, failure(f.take(b)))
	f.submit("late", "u", shared)
	f.succeed(b)
	f.wantAnswers("late", "entry")
}

func TestARestatedSharedTaskIsAnsweredOnce(t *testing.T) {
	f, shared := newFarm(t), wide("a", 1)
	b := f.addBuilder("b", 1)
	f.crowd(shared)
	f.submit("third", "u")
	f.Want("third", []step.Want{shared, shared})
	f.DropBuild("first")
	f.DropBuild("second")
	f.succeed(b)
	f.wantAnswers("third", "entry")
}

func TestAnotherSpecOfASharedTaskAddsItsAttempts(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.crowd(withAttempts(1))
	f.submit("twice", "u", withAttempts(2))
	f.send(b, failure(f.take(b)))
	f.succeed(b)
	f.wantAnswers("twice", "entry")
}
