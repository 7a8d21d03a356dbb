package message

import (
	"github.com/quarrylabs/quarry/internal/content"
)

// A Census describes one cell's builders to the others, so that each can judge for the whole farm whether a step lacks
// a builder, which image a platform has, and which builder is an outlier.
type Census struct {
	Groups  []BuilderGroup
	Changes []SystemChange
}

// A BuilderGroup is the builders of one kind.
type BuilderGroup struct {
	BuilderKind
	Count int
}

// A BuilderKind is all that other cells know of a builder that has not long been away.
type BuilderKind struct {
	Platform     string
	Image        content.Digest // zero while it is away, or is reading its system
	Slots        int
	Memory, Disk int64 // the most that one step may have

	Working    bool // it is in its pool
	Troubles   Troubles
	Slowness   int8 // the half doublings by which its steps are late
	Unsettling bool // it has lately begun to read its system
	Rereading  bool // it will work once it has read that
	Finishing  bool // it takes no work only because it will exit after its present steps

	// Both are in bytes a second, and mostly 0. While a builder's uploads are slow, the other cells measure a link to
	// compare with.
	SlowTraffic, MeasuredRate int64
}

// Troubles are the reasons to prefer other builders to one, as a set of bits.
type Troubles uint32

const (
	// Impaired means that it says that it is slow, or cannot reach the cache.
	Impaired Troubles = 1 << iota
	// Suspect means that it has faulted since its last good run.
	Suspect
	// Starved means that it has lately been silent while its machine was not.
	Starved
	// Outlier means that its steps take far longer than on the others.
	Outlier
	// Sidelined means that it is kept from work for longer than a step should wait.
	Sidelined
)

// A SystemChange is the latest change to the system of one of a platform's builders.
type SystemChange struct {
	Platform    string
	Description string
	File        string
}

// An Offer says how much of a pool a cell could lend at once. It is out of date as soon as it is sent.
type Offer struct {
	Platform string
	Image    content.Digest
	Spare    int // slots for which no step waits
	// Stoppable are the slots of batch steps that a higher priority could have.
	Stoppable int
	// Turnover says how fast its line moves. Each run that ends adds 16, which then fades within seconds.
	Turnover int
	// Of the builder with the most room:
	Slots  int
	Memory int64
}

// Offers replace all that a cell has made before.
type Offers struct{ Pools []Offer }
