package execute

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/semaphore"

	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/step"
)

// Generators that run at once need a view each, and filling a new one costs a brief generator several times its work.
// So on a busy machine those stand in line, and each takes over the view of one before it. Generators that are long,
// or whose time is unknown, never wait. See journal/warm-storm.md.
const (
	briefRun     = 2 * time.Second // the only run so far may have filled a view
	largeEntries = 4 << 10
	// The usual time is only a guess, so neither a place nor the wait for one lasts.
	longestPlace, longestLineWait = 3 * time.Second, 10 * time.Second
	// lookAgain is how often the first in line looks at the machine, and so how long it can miss a calm one.
	lookAgain = 25 * time.Millisecond
)

// machineIsBusy reports whether half of the processors have other work at this instant. An average would miss a burst.
func machineIsBusy() bool {
	text, _ := os.ReadFile("/proc/loadavg") // without it, nobody waits
	var average float64
	var runnable int
	_, err := fmt.Sscanf(string(text), "%f %f %f %d", &average, &average, &average, &runnable)
	return err == nil && 2*(runnable-1) >= machineProcessors()
}

var machineProcessors = sync.OnceValue(func() int {
	proc, _ := procfs.NewDefaultFS()
	stat, _ := proc.Stat()
	return max(len(stat.CPU), runtime.NumCPU())
})

func isBriefGenerator(task *step.Task, command *step.Command, inputs *trees.Tree) bool {
	return task.Usual > 0 && task.Usual < briefRun && inputs.Weight > largeEntries && isGenerator(command)
}

func isGenerator(command *step.Command) bool {
	return slices.ContainsFunc(command.Outputs, func(o step.Output) bool { return o.Recipe })
}

type line struct{ places, head *semaphore.Weighted }

func newLine(places int) line {
	return line{semaphore.NewWeighted(int64(places)), semaphore.NewWeighted(1)}
}

// enter takes a place. It waits for one only while isBusy, and then not for long, nor past the end of ctx.
func (l line) enter(ctx context.Context, isBusy func() bool) (leave func()) {
	if !l.places.TryAcquire(1) && (!isBusy() || !l.await(ctx, isBusy)) {
		return func() {}
	}
	leave = sync.OnceFunc(func() { l.places.Release(1) })
	time.AfterFunc(longestPlace, leave)
	return leave
}

// await reports whether it got a place. Only the first in line looks at the machine, so one calm instant lets one pass.
func (l line) await(ctx context.Context, isBusy func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, longestLineWait)
	defer cancel()
	if l.head.Acquire(ctx, 1) != nil {
		return false
	}
	defer l.head.Release(1)
	for {
		moment, cancel := context.WithTimeout(ctx, lookAgain)
		err := l.places.Acquire(moment, 1)
		if cancel(); err == nil || ctx.Err() != nil || !isBusy() {
			return err == nil
		}
	}
}
