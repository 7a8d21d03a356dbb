package seal

import (
	"sort"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// Where pages are cut. Changing any of these changes the digests of recipes.
//
// The sorted steps are first cut into runs, before each name whose hash is a
// multiple of meanRunSteps. A run is one page unless it outweighs pageWeight. So
// a change to a step, or a new one, alters pages of its own run and no others.
const (
	meanRunSteps = 64
	pageWeight   = 256 << 10
	uncutSteps   = 256 // so few steps are one run, which saves their readers a round trip
)

func startsRun(name string) bool { return xxhash.Sum64String(name)%meanRunSteps == 0 }

// A run lists steps by their index in the draft, sorted by name.
type run []int32

func (d *draft) cutRuns() []run {
	sorted := d.sortSteps()
	var runs []run
	start := 0
	for i := 1; i < len(sorted) && len(sorted) > uncutSteps; i++ {
		if d.steps[sorted[i]].startsRun {
			runs, start = append(runs, sorted[start:i]), i
		}
	}
	return append(runs, sorted[start:])
}

// sortSteps merges the sections, each of which knows its own order.
func (d *draft) sortSteps() run {
	sorted, bounds := make(run, 0, len(d.steps)), []int{0}
	for i := range d.sections {
		s := &d.sections[i]
		for _, step := range s.byName {
			sorted = append(sorted, s.firstStep+step)
		}
		bounds = append(bounds, len(sorted))
	}
	d.mergeBetween(bounds, sorted, make(run, len(sorted)))
	return sorted
}

// mergeBetween sorts steps from the first bound to the last, given that they are sorted from each to the next.
func (d *draft) mergeBetween(bounds []int, steps, scratch run) {
	if len(bounds) <= 2 {
		return
	}
	half := len(bounds) / 2
	low, middle, high := bounds[0], bounds[half], bounds[len(bounds)-1]
	var left sync.WaitGroup
	if sortLeft := func() { d.mergeBetween(bounds[:half+1], steps, scratch) }; middle-low > 4*stepsPerWorker {
		left.Go(sortLeft)
	} else {
		sortLeft()
	}
	d.mergeBetween(bounds[half:], steps, scratch)
	left.Wait()
	d.merge(scratch[low:high], steps[low:middle], steps[middle:high])
	copy(steps[low:high], scratch[low:high])
}

// merge takes from a and b in turn, in strides that double: generators write similar names together.
func (d *draft) merge(into, a, b run) {
	for ; len(a) > 0 && len(b) > 0; a, b = b, a {
		name, reach := d.steps[b[0]].name, 1
		for reach <= len(a) && d.steps[a[reach-1]].name <= name {
			reach *= 2
		}
		n := reach / 2
		unsure := a[n:min(reach-1, len(a))]
		n += sort.Search(len(unsure), func(i int) bool { return d.steps[unsure[i]].name > name })
		into, a = into[copy(into, a[:n]):], a[n:]
	}
	copy(into[copy(into, a):], b)
}
