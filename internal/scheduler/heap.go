package scheduler

import (
	"context"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/ledger/state"
)

const (
	// maxDefaultHeap is enough for one build at every other limit.
	maxDefaultHeap = 12 << 30
	// The parts of the heap, as divisors. One evaluation may run past the builds'
	// part by as much again, which leaves a sixth for the ledger and for garbage.
	memoDivisor   = 6
	buildsDivisor = 3
	blocksDivisor = 8 // the ledger's cache
)

// limitHeap sets Go's memory limit, and returns it without the trace's extra. A setting of 0 means three
// quarters of the machine's or the cgroup's memory, up to maxDefaultHeap.
func limitHeap(setting, forTrace int64) int64 {
	limit := uint64(setting)
	if setting == 0 {
		limit = maxDefaultHeap
		for _, available := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
			if bytes, err := available(); err == nil { // an error means that there is no such bound
				limit = min(limit, bytes/4*3)
			}
		}
	}
	debug.SetMemoryLimit(int64(limit) + forTrace)
	boundGarbage()
	slog.Info("limiting memory", "memory_bytes", limit, "trace_cache_bytes", forTrace)
	return int64(limit)
}

// Go lets a heap double between collections. A middling one may grow only by garbageBytes. That would keep the
// collector of a large one at work all the time, so it may grow by two thirds of what it has beyond largeHeapBytes.
const garbageBytes, largeHeapBytes = 384 << 20, 1 << 30

// Garbage comes with the farm's steps, and a large farm's schedulers have machines of their own.
const largeFarm, garbagePerBuilder = 200, 5 << 20

// farmSize counts the builders that are up.
var farmSize atomic.Int64

// watchFarmSize goes by the ledger, since no builder calls a scheduler that neither votes nor hosts a cell.
func watchFarmSize(ctx context.Context, ledger *state.State) {
	for due := beat.After(time.Second); ; due = beat.After(time.Second) {
		if _, err := receive(ctx, due); err != nil {
			return
		}
		farmSize.Store(int64(ledger.BuildersUp()))
	}
}

func isLargeFarm() bool { return farmSize.Load() >= largeFarm }

// Go begins a collection so late that a burst makes all who allocate help, or wait: the leader's loop too.
// One that begins with two fifths of the room left needs no help. See journal/leaders-memory.md.
var startCollectingAhead = sync.OnceFunc(func() {
	go func() {
		heap := []metrics.Sample{
			{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"},
		}
		for range time.Tick(time.Second / 4) {
			metrics.Read(heap)
			live, used, goal := heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64()
			if isLargeFarm() && goal > live+largeHeapBytes && used > live+(goal-live)*3/5 {
				runtime.GC()
			}
		}
	}()
})

func memoryLimit() int64 { return debug.SetMemoryLimit(-1) }

// boundGarbage sets the collector's pace now and after each collection, unless GOGC does.
var boundGarbage = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		setGrowth(100)
	}
})

func setGrowth(percent int) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	bytes := max(int(live[0].Value.Uint64()), 1)
	growth := min(max(garbageBytes, (bytes-largeHeapBytes)*2/3), bytes)
	if isLargeFarm() {
		growth = max(growth, int(min(farmSize.Load()*garbagePerBuilder, memoryLimit()/2)))
		startCollectingAhead()
	}
	wanted := 100 * growth / bytes
	if wanted != percent { // setting it stops the world
		debug.SetGCPercent(wanted)
	}
	runtime.AddCleanup(new([64]byte), setGrowth, wanted)
}
