package dispatcher

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/route"
)

// All steps with one command belong to one cell. Loans keep other cells' slots busy with them, but each costs that
// cell's loop more than a run of its own. So the cell names the commands that fill much of it, and the leader
// spreads them.
const (
	// heatWindow is long enough that one build's burst makes no command hot, since spreading one pauses all cells.
	heatWindow = 10 * time.Second
	// A command is hot if, in one window, at least hotRuns of its runs have taken hotPart of the cell's slots,
	// or of its loop.
	hotPart, hotRuns = 0.25, 64
	// loopRuns fill a loop for one window.
	loopRuns = 40_000
)

// A heat finds the heaviest commands in constant space, as Misra and Gries do. It counts too little by at most a ninth
// of the whole.
type heat struct {
	counters [8]heatCounter
	hot      []route.Key // in the last window
}

type heatCounter struct {
	key  route.Key
	part float64 // of the cell that its runs have filled in this window, at least
	runs int
}

func (h *heat) add(key route.Key, part float64) {
	least := &h.counters[0]
	for i := range h.counters {
		c := &h.counters[i]
		if c.key == key {
			c.part, c.runs = c.part+part, c.runs+1
			return
		} else if c.part < least.part {
			least = c
		}
	}
	spent := min(least.part, part)
	for i := range h.counters {
		h.counters[i].part -= spent
	}
	if part > spent {
		*least = heatCounter{key, part - spent, 1}
	}
}

// noteHeat takes a run that has succeeded. t may be nil.
func (d *Dispatcher) noteHeat(t *task, took time.Duration) {
	if t != nil && t.spec != nil && t.pool.Slots > 0 && len(t.pool.Elsewhere) > 0 {
		slotsPart := float64(took) * float64(t.need.Slots) / (float64(heatWindow) * float64(t.pool.Slots))
		d.heat.add(d.routeOf(t), max(slotsPart, 1.0/loopRuns))
	}
}

func (d *Dispatcher) endHeatWindow() {
	var hot []route.Key
	for _, c := range d.heat.counters {
		if c.part >= hotPart && c.runs >= hotRuns {
			hot = append(hot, c.key)
		}
	}
	d.heat = heat{hot: slices.DeleteFunc(hot, d.config.Routes.Spreads)}
}

// Hot returns the commands that have lately filled much of the cell, and are not spread.
func (d *Dispatcher) Hot() []route.Key { return d.heat.hot }
