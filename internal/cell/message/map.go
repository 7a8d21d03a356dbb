package message

import "github.com/quarrylabs/quarry/internal/cell/route"

// A Map says where the cells are, and which steps each takes. Routes change only together with the epoch of every cell.
// So whoever has a stream to an epoch has that epoch's routes.
type Map struct {
	Routes route.Table
	Cells  []Post // by their numbers
}

// A Post is one epoch of a cell, and the scheduler that hosts it. Between two epochs it is zero.
type Post struct {
	Host  string
	Epoch Epoch
}
