package shortage

import (
	"errors"
	"math"
	"os"
	"testing"
)

func TestAKillForMemorySpoilsOnlyTheRunsThatItOverlaps(t *testing.T) {
	for name, c := range map[string]struct{ memberships, dir, file string }{
		"version 1": {"4:memory:/quarry\n0::/\n", "/memory/quarry", "/memory.oom_control"},
		"version 2": {"0::/system/quarry\n", "/system", "/memory.events"},
	} {
		root := t.TempDir()
		write := func(kills string) {
			if err := errors.Join(os.MkdirAll(root+c.dir, 0o700), os.WriteFile(root+c.dir+c.file, []byte("oom_kill_disable 0\noom_kill "+kills+"\n"), 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		write("3")
		m := NewMeter()
		m.kills, m.refusals = memoryKills(root, c.memberships), counter{}
		overlapping := m.Begin()
		write("4")
		later := m.Begin()
		if first, second := overlapping().Shortage, later().Shortage; !errors.Is(first, ErrNoMemory) || second != nil {
			t.Errorf("%s: got %v, and then %v", name, first, second)
		}
	}
}

func TestALimitOnProcessesCountsAfterTheShortageHasPassed(t *testing.T) {
	for name, limits := range map[string]processLimits{"machine": {1, math.MaxInt64}, "user": {math.MaxInt64, 1}} {
		m := NewMeter()
		m.kills, m.refusals = counter{}, counter{}
		usual, end := m.limits, m.Begin()
		m.mu.Lock()
		m.limits = limits
		_ = m.measure()
		m.limits = usual
		m.mu.Unlock()
		if got := end().Shortage; !errors.Is(got, ErrNoProcesses) {
			t.Errorf("the %s's limit: got %v", name, got)
		}
	}
}

func TestForksBetweenTwoSamplesCountIfTheyCouldHaveUsedUpTheRoom(t *testing.T) {
	if machineForks() == 0 {
		t.Error("the machine's forks are not counted")
	}
	for pace, want := range map[int64]bool{0: false, fewProcesses: true} {
		m, forks := NewMeter(), int64(1)
		m.limits = processLimits{fewProcesses, math.MaxInt64}
		m.forks = func() int64 { forks += pace; return forks }
		if found := m.Begin()(); found.Burst > 0 != want {
			t.Errorf("with %d forks between samples: %+v", pace, found)
		}
	}
}
