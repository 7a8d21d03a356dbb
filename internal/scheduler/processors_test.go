package scheduler

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestABuildWithNewsGetsAProcessorBeforeThoseThatGoOnWalking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const walkers, turns = 10, 3
		s, order := &scheduler{processors: newProcessors(1)}, make(chan string, walkers*turns+1)
		compute := func(each *task, name string) {
			if err := each.Compute(t.Context(), func() { order <- name; time.Sleep(time.Second) }); err != nil {
				t.Error(err)
			}
		}
		resting := s.newTask()
		compute(resting, "before")
		<-order
		var walking sync.WaitGroup
		for range walkers {
			walking.Go(func() {
				for each, turn := s.newTask(), 0; turn < turns; turn++ {
					compute(each, "walker")
				}
			})
		}
		time.Sleep(walkers*time.Second + time.Second/2) // each has had its first turn
		if resting.Wake(); resting.Wait(t.Context()) == nil {
			compute(resting, "news")
		}
		walking.Wait()
		close(order)
		var names []string
		for name := range order {
			names = append(names, name)
		}
		if at := slices.Index(names, "news"); at != walkers+1 || len(names) != walkers*turns+1 {
			t.Errorf("the build with news had turn %d of %d", at, len(names))
		}
	})
}
