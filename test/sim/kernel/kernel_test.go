package kernel_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/test/sim/kernel"
)

func pair(seed uint64) (k *kernel.Kernel, a, b *kernel.Process) {
	k = kernel.New(seed)
	return k, k.NewMachine("a").Spawn(), k.NewMachine("b").Spawn()
}

func pass(k *kernel.Kernel) { k.RunUntil(time.Minute, func() bool { return false }) }

func TestUnrulyNetworkLosesRepeatsAndReorders(t *testing.T) {
	k, a, b := pair(1)
	k.Unruly = true
	arrivals, latest, overtaken := make([]int, 1000), 0, false
	for i := range arrivals {
		a.After(time.Duration(i)*10*time.Millisecond, func() {
			a.Send(b, func() { arrivals[i], overtaken, latest = arrivals[i]+1, overtaken || i < latest, max(latest, i) })
		})
	}
	pass(k)
	counts := map[int]bool{}
	for _, count := range arrivals {
		counts[count] = true
	}
	if !counts[0] || !counts[1] || !counts[2] || !overtaken {
		t.Fatalf("messages arrived %v times; overtaken: %t", counts, overtaken)
	}
}

func TestStreamKeepsItsOrderUntilItBreaks(t *testing.T) {
	for seed := range uint64(20) {
		k, a, b := pair(seed)
		k.Unruly = true
		near, far := kernel.Connect(a, b)
		next, closed := 0, 0
		near.OnClose, far.OnClose = func() { closed++ }, func() { closed++ }
		for i := range 5000 {
			a.After(time.Duration(i)*10*time.Millisecond, func() {
				near.Send(func() {
					if next++; next != i+1 {
						t.Fatalf("seed %d: message %d came in place %d", seed, i, next-1)
					}
				})
			})
		}
		if pass(k); closed != 2 {
			t.Fatalf("seed %d: %d ends heard of the break", seed, closed)
		}
	}
}

func TestProcessSendsNothingAfterItsFuseKillsIt(t *testing.T) {
	k, a, b := pair(1)
	arrived, unwound := 0, false
	a.Fuse(3, func() { a.Kill(true) })
	a.Go(func(task *kernel.Task) {
		defer func() { unwound = true }()
		for range 5 {
			a.Send(b, func() { arrived++ })
		}
		task.Sleep(time.Second)
		t.Error("a dead process woke")
	})
	b.Pause()
	if pass(k); arrived != 0 {
		t.Fatal("a paused process ran")
	}
	b.Resume()
	if pass(k); arrived != 3 || !unwound {
		t.Fatalf("%d messages arrived; the task was unwound: %t", arrived, unwound)
	}
}
