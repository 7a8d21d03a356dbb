package dispatcher_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestEveryMixOfSizesAndPrioritiesEnds(t *testing.T) {
	for seed := range uint64(300) {
		f, random, wanted := newFarm(t), rand.New(rand.NewPCG(seed, 0)), map[string]int{}
		for i := range 1 + random.IntN(3) {
			f.addWithMemory(fmt.Sprint(i), 8*gib)
		}
		work := func() {
			for _, b := range f.builders {
				if f.obey(b); len(b.running) > 0 {
					f.succeed(b)
				}
			}
			f.pass(time.Duration(random.IntN(10)) * tick)
		}
		for i := range 8 {
			id, cpus, memory := fmt.Sprint("build", i), 1+random.IntN(8), random.Int64N(3)*3*gib
			var all []step.Want
			for n := range 1 + random.IntN(8) {
				want := wide(fmt.Sprint(id, "/", n), cpus)
				command, _ := want.Command.Decode()
				command.Memory = memory
				want.Command = command.Encode()
				all = append(all, want)
			}
			wanted[id] = len(all)
			f.submitAt([]wire.Priority{wire.Batch, wire.Batch, wire.Normal, wire.Urgent}[random.IntN(4)], id, all...)
			if cancelled := fmt.Sprint("build", random.IntN(16)); wanted[cancelled] > 0 {
				f.DropBuild(cancelled)
				delete(wanted, cancelled)
			}
			work()
		}
		for range 100 {
			work()
		}
		for id, steps := range wanted {
			f.wantCount(fmt.Sprintf("seed %d: answers of %s", seed, id), len(f.answers[id]), steps)
		}
	}
}
