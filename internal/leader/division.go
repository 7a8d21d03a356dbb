package leader

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/cell/layout"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file divides the farm into cells, and gives builders theirs.
//
// A division is a failover of all cells at once: their epochs end, the fact is applied, and new ones begin. Builders
// restate their leases, owners their wants, and each goes to the cell that the new table names. So no step starts
// again, and no step is ever known to two cells that can record.

const (
	// busyDivisionAfter is how long a division that no admin has asked for waits for the farm to be idle.
	// A division holds up every step for a moment, but a large farm may never be idle.
	busyDivisionAfter = 30 * time.Second
	// spreadRest is the least time from one division to the next that only spreads commands, which any user can cause.
	spreadRest = 5 * time.Minute
	// Builders move once cells have been uneven at two looks in a row, and at most one in movingPart, or one, at a time.
	moveInterval = 10 * time.Second
	movingPart   = 50
	// seatLasts is how long a new builder keeps its cell without a row in the ledger. The row usually comes within a
	// second, so this only forgets one that never reached its cell.
	seatLasts = time.Minute
)

type division struct {
	farm        layout.Farm   // the cell of each builder
	fixed       int           // the number of cells that an admin has set, or 0
	ordered     bool          // an admin waits for the next division
	underWay    bool          // its fact is on the way into the ledger
	dueFor      time.Duration // for which the table has not suited the farm
	hot         []uint64      // the commands to spread at the next
	spreadAfter time.Duration // before which no more are taken
	uneven      bool          // at the last look

	arrivals   []arrival                // whose cells are between epochs
	unrecorded map[string]time.Duration // when each new builder got its cell, for seatLasts at most
}

// An arrival is a builder that waits to hear where its cell is.
type arrival struct {
	name  string
	state *wire.BuilderState
	reply func(Appointment)
}

// newDivision takes the setting of this scheduler, which counts until the ledger has one.
func newDivision(ledger *state.State, configured int) division {
	d := division{unrecorded: map[string]time.Duration{}}
	if table := ledger.Cells(); table == nil {
		d.fixed, d.ordered = configured, configured > 0
	} else if table.GetFixed() {
		d.fixed = int(table.GetCells())
	}
	for _, seen := range ledger.Builders() {
		d.farm.Note(seen)
	}
	return d
}

// Seat replies with the epoch to which a builder should speak.
func (l *Leader) Seat(name string, state *wire.BuilderState, reply func(Appointment)) {
	l.division.arrivals = append(l.division.arrivals, arrival{name, state, reply})
}

func (l *Leader) seatWaiting() {
	d := &l.division
	newcomers := false
	for _, a := range d.arrivals {
		if _, known := d.farm.CellOf(a.name); !known {
			d.farm.Seat(l.cells.routes.Wire(), a.name, a.state)
			d.unrecorded[a.name], newcomers = l.now, true
		}
	}
	if newcomers { // so that they need not connect twice
		l.considerDividing(0)
	}
	d.arrivals = slices.DeleteFunc(d.arrivals, func(a arrival) bool {
		number, _ := d.farm.CellOf(a.name)
		c := l.cells.all[number]
		if c.stream != nil {
			a.reply(c.Appointment)
		}
		return c.stream != nil
	})
}

func (l *Leader) builderSeen(seen *wire.BuilderSeen) {
	delete(l.division.unrecorded, seen.GetName())
	l.division.farm.Note(seen)
}

func (l *Leader) tickDivision() {
	d := &l.division
	maps.DeleteFunc(d.unrecorded, func(name string, since time.Duration) bool {
		if l.now-since >= seatLasts {
			d.farm.Remove(name)
		}
		return l.now-since >= seatLasts
	})
	for _, c := range l.cells.all {
		for _, key := range c.summary.Hot {
			if l.now >= d.spreadAfter && !slices.Contains(d.hot, uint64(key)) {
				d.hot = append(d.hot, uint64(key))
			}
		}
	}
	if l.considerDividing(TickInterval); l.now%moveInterval == 0 {
		l.evenOut()
	}
}

// evenOut has builders move between the cells that there are.
func (l *Leader) evenOut() {
	d := &l.division
	var moves []*wire.BuilderMove
	if len(l.cells.all) > 1 && d.dueFor == 0 && l.isSteady() {
		moves = d.farm.Moves(l.cells.routes.Wire())
	}
	for i := 0; d.uneven && i < min(len(moves), max(d.farm.Builders()/movingPart, 1)); i++ {
		from, _ := d.farm.CellOf(moves[i].GetName())
		l.cells.all[from].moves = append(l.cells.all[from].moves, moves[i])
	}
	d.uneven = len(moves) > 0
}

// isSteady reports whether every cell is in an epoch, and has its builders back.
func (l *Leader) isSteady() bool {
	return !slices.ContainsFunc(l.cells.all, func(c *cell) bool { return !c.spoken || !c.summary.Ready })
}

// isIdle reports whether no build or action would notice a pause of the cells.
func (l *Leader) isIdle() bool {
	return len(l.builds) == 0 && l.allCells(func(s *message.Summary) bool { return s.Steps+s.Running == 0 })
}

// FixedCells returns the number of cells that was last set, or 0 if that follows the farm's size.
func (l *Leader) FixedCells() int { return l.division.fixed }

// SetCells fixes the number of cells, or with 0 lets it follow the farm's size. It returns what that still waits for,
// or "". The caller repeats it until then, since a later leader knows only what the ledger has.
func (l *Leader) SetCells(cells int) (waitingFor string) {
	d, table := &l.division, l.cells.routes.Wire()
	d.fixed = cells
	d.ordered = table.GetFixed() != (cells > 0) || cells > 0 && int(table.GetCells()) != cells
	switch l.considerDividing(0); {
	case d.underWay:
		return "the ledger to record the change"
	case !l.isSteady():
		return "the builders to join their cells"
	}
	return ""
}

func (l *Leader) considerDividing(elapsed time.Duration) {
	d, present := &l.division, l.cells.routes.Wire()
	if d.underWay {
		return
	}
	next := d.farm.Plan(present, d.fixed, d.hot)
	if d.dueFor += elapsed; next == nil {
		d.dueFor, d.ordered, d.hot = 0, false, nil
		return
	}
	if l.isIdle() || d.ordered || d.dueFor >= busyDivisionAfter {
		l.divide(next)
	}
}

func (l *Leader) divide(table *wire.CellTable) {
	d := &l.division
	slog.Info("dividing the farm", "cells", table.GetCells(), "spread commands", len(table.GetSpread()))
	for number := range l.cells.all {
		l.endEpoch(number)
	}
	if d.underWay, d.ordered, d.dueFor = true, false, 0; d.hot != nil {
		d.hot, d.spreadAfter = nil, l.now+spreadRest
	}
	divided := &wire.FarmDivided{Table: table, Moves: d.farm.Moves(table)}
	l.host.Propose(&wire.Fact{Kind: &wire.Fact_FarmDivided{FarmDivided: divided}})
}

func (l *Leader) divided(fact *wire.FarmDivided) {
	l.division.underWay = false
	l.division.farm.Divided(fact)
	l.beginCells(fact.GetTable())
}
