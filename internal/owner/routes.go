package owner

import "github.com/quarrylabs/quarry/internal/route"

// Reroute takes another division of the farm, which ends the streams to all cells. Connect must follow for each cell of
// the new one.
func (o *Owner) Reroute(routes route.Table) {
	for number := range o.cells {
		o.Disconnect(number)
	}
	cells := make([]cell, routes.Cells())
	gone := o.cells[copy(cells, o.cells):]
	o.cells, o.config.Routes, o.groupCells = cells, routes, nil
	o.divisions++
	for _, b := range o.builds {
		b.inCells = nil
	}
	for _, in := range o.invocations.byID {
		for _, a := range in.actions {
			a.cell = routes.Cell(a.task)
		}
	}
	for i := range gone {
		gone[i].questions.Abandon()
	}
}
