package message

import (
	"github.com/quarrylabs/quarry/internal/route"
	"github.com/quarrylabs/quarry/internal/wire"
)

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

// Wire returns the map as it is sent.
func (m Map) Wire() *wire.CellMap {
	encoded := &wire.CellMap{Routes: m.Routes.Wire()}
	for _, post := range m.Cells {
		at := &wire.CellPost{Host: post.Host, Term: post.Epoch.Term, Number: post.Epoch.Number}
		encoded.Posts = append(encoded.Posts, at)
	}
	return encoded
}

// ToMap undoes Wire.
func ToMap(encoded *wire.CellMap) Map {
	m := Map{Routes: route.FromWire(encoded.GetRoutes())}
	for _, post := range encoded.GetPosts() {
		m.Cells = append(m.Cells, Post{post.GetHost(), Epoch{post.GetTerm(), post.GetNumber()}})
	}
	return m
}
