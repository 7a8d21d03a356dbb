package evaluator_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

// collectedDice builds a step that does not repeat, collects a file of its output, and submits it again.
// restore stores that file, as another build might.
func collectedDice(t *testing.T) (f *farm, b *build, restore func()) {
	text := "first"
	dice := &model.Program{Number: 1, Run: func(content.Digest) map[string]*model.Value {
		return map[string]*model.Value{"out": model.Directory(map[string]*model.Value{"file": model.File(text)})}
	}}
	f = newFarm(t, 1, dice)
	commit, file := seal(map[string]*model.Step{"dice": {Program: dice}}, from("dice")), model.File(text)
	f.build(commit, inPeriod(1))
	f.store.Delete(file.Digest)
	text, f.retained, f.wants = "second", nil, 0
	return f, f.submit(commit, inPeriod(9)), func() { f.put(file) }
}

func TestAHitIsNotRerunForAMissThatIsOutOfDate(t *testing.T) {
	f, b, restore := collectedDice(t)
	for len(f.retained) == 0 && f.move() { // until it has been told of the miss
	}
	restore()
	if f.finish(); b.result.Failure != nil || f.wants != 0 {
		t.Errorf("it wanted %d reruns (%v)", f.wants, b.result.Failure)
	}
}

func TestARerunThatDiffersFailsTheBuildOnlyIfTheOutputIsStillGone(t *testing.T) {
	for _, back := range []bool{true, false} {
		f, b, restore := collectedDice(t)
		for f.wants == 0 && f.move() {
		}
		if back {
			restore()
		}
		if f.finish(); !back {
			wantFailure(t, *b.result, step.Nondeterministic, "")
		} else if b.result.Failure != nil || f.wants != 1 {
			t.Errorf("it wanted %d reruns (%v)", f.wants, b.result.Failure)
		}
	}
}
