package tracer

import "github.com/quarrylabs/quarry/internal/step/traced"

// MaxAccesses and MaxBytes, of their paths, bound a Report. Past either it is Unsure.
const (
	MaxAccesses = 200_000
	MaxBytes    = 32 << 20
)

// The terms of a report are in package traced, which needs no Linux.
type (
	Report = traced.Report
	Access = traced.Access
	Glance = traced.Glance
	Kind   = traced.Kind
)

// See package traced.
const (
	Processors   = traced.Processors
	SharedMemory = traced.SharedMemory

	NoGlance = traced.NoGlance
	AtKind   = traced.AtKind
	AtStatus = traced.AtStatus

	Look     = traced.Look
	List     = traced.List
	Execute  = traced.Execute
	Create   = traced.Create
	Remove   = traced.Remove
	Symlink  = traced.Symlink
	Rename   = traced.Rename
	HardLink = traced.HardLink
)

// A Use tells apart the accesses of the kind Look.
type Use uint8

// The uses.
const (
	Examine Use = iota // asked whether it is there, or where it leads
	Stat               // asked for its size and times
	Read
	Write // may change its bytes, mode, times, owner or extended attributes
	Connect
	Overwrite // a Write that keeps none of its bytes
	Update    // a Write that may read them too
	Network   // names an address that is no path. Only Watch tells of it, as a Look at /
	// AnySocket may let it reach a socket by a path that Watch has not named. Only Watch tells of it, as a Look at /
	AnySocket
)
