package sim

import (
	"fmt"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

const tallyGuesses = "steps guessed under the last leader"

// speculationStorm builds one edit after another through a generator that speculates. At times it writes other steps
// than it did last, so that guesses are wrong, and some of those fail.
func speculationStorm(c *cluster) {
	n, w := foundFarm(c, 1+c.Random.IntN(3), 2), c.workload
	w.spread = 400 * time.Millisecond
	written := map[content.Digest]*model.Value{}
	generator := w.defineWith(step.Handling{Speculate: true}, func(tree content.Digest) map[string]*model.Value {
		return map[string]*model.Value{"out": written[tree]}
	})
	length := 4*time.Second + c.Within(6*time.Second)
	for i := range 6 + c.Random.IntN(6) {
		edit := model.Input{Path: "source", Reference: model.Reference{Local: model.File(fmt.Sprint("edit ", i))}}
		program := kernel.Pick(c.Kernel, []*model.Program{w.steady, w.steady, w.steady, w.steady, w.dice, w.failing})
		written[model.At(edit.Path, edit.Local).Digest] = w.around(program, edit.Reference)
		recipe := model.Recipe{
			Steps:   map[string]*model.Step{"configure": {Program: generator, Inputs: []model.Input{edit}}},
			Outputs: map[string]model.Reference{"out": {Step: "configure", Output: "out", Selections: []string{"^read"}}},
		}
		o := &order{user: "user", key: fmt.Sprint(i), recipe: recipe.Seal(1), priority: kernel.Pick(c.Kernel, priorities)}
		c.Schedule(c.Within(length), func() { c.users.build(o) })
	}
	if c.Chance(2) {
		n.planFaults(length, nil)
	}
	c.wait(length)
	n.over = true
	if leader := c.leader(); leader != nil {
		t := leader.life.term
		t.post(func() {
			t.leader.AskCells(message.FarmQuestion{Topic: message.Snapshot}, func(reply message.FarmReply) {
				c.checker.tally[tallyGuesses] += int(reply.Snapshot.GetGuessed())
			})
		})
	}
	n.connectMajority()
	c.awaitBuilds(2 * time.Minute)
	c.conclude()
}
