package bpf

// A program on a tracepoint runs for every task of the machine, so each builder's own would slow all others.
// Builders therefore share one copy, which they find by the kernel's ids and keep attached by their descriptors.
// It goes with the last of them, and needs no mount or path that containers would have to share.
// See journal/one-program-a-machine.md.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

// A Design describes some programs and their maps.
type Design struct {
	// Maps begin with the table of steps, which each program must use before any other.
	// Its keys name PID namespaces, and each of its rows begins with the Owner that has put it there.
	Maps []ebpf.MapSpec
	// Assemble returns the code for each tracepoint.
	Assemble func(maps []*ebpf.Map) map[string]asm.Instructions
}

// Shared is this process's hold on the programs of a Design. They run for as long as it is reachable.
type Shared struct {
	Table    *ebpf.Map
	Programs []*ebpf.Program
	// Owner is the id of a map that goes with this process.
	Owner uint32

	links  []link.Link
	newest link.ID
	token  *ebpf.Map
}

// Share returns the machine's copy of the programs, or attaches the first. Where the kernel does not let this process
// look for others, it has its own.
func Share(d Design) (*Shared, error) {
	own, points, err := d.load()
	if err != nil {
		return nil, err
	}
	s := own.findEqual()
	if s == nil {
		if err := own.attach(points); err != nil {
			own.Close()
			return nil, err
		}
		s = own.findEqual() // another builder may have been quicker
	}
	if s == nil {
		s = own
	} else {
		own.Close()
	}
	if err := s.register(); err != nil {
		s.Close()
		return nil, err
	}
	s.sweep()
	return s, nil
}

// load returns programs that are not yet attached, and the tracepoint of each.
func (d Design) load() (_ *Shared, points []string, err error) {
	s, tables := new(Shared), make([]*ebpf.Map, len(d.Maps))
	for i := range d.Maps {
		if tables[i], err = ebpf.NewMap(&d.Maps[i]); err != nil {
			return nil, nil, fmt.Errorf("create a BPF map: %w", err)
		}
		defer tables[i].Close() // the programs hold it
	}
	// The kernel's tag of a program covers its code, and this name the shapes of its maps.
	var shapes []byte
	for _, m := range d.Maps {
		shapes = fmt.Append(shapes, m.Type, m.KeySize, m.ValueSize, m.MaxEntries, m.Flags, "\n")
	}
	name := fmt.Sprintf("quarry%08x", crc32.ChecksumIEEE(shapes))
	for point, code := range d.Assemble(tables) {
		program, err := load(name, code)
		if err != nil {
			s.Close()
			return nil, nil, fmt.Errorf("load a BPF program for the tracepoint %s: %w", point, err)
		}
		s.Programs, points = append(s.Programs, program), append(points, point)
	}
	s.Table, err = tables[0].Clone()
	return s, points, err
}

func (s *Shared) attach(points []string) error {
	for i, point := range points {
		attached, err := link.AttachRawTracepoint(link.RawTracepointOptions{Name: point, Program: s.Programs[i]})
		if err != nil {
			return fmt.Errorf("attach a BPF program to the tracepoint %s: %w", point, err)
		}
		s.links = append(s.links, attached)
	}
	return nil
}

// identify returns what equal programs have in common, and the id of the program's first map.
func identify(program *ebpf.Program) (kind string, table ebpf.MapID) {
	info, err := program.Info()
	if err != nil {
		return "", 0
	}
	if ids, _ := info.MapIDs(); len(ids) > 0 {
		return info.Name + " " + info.Tag, ids[0]
	}
	return "", 0
}

// findEqual returns the copy of these programs that was whole first, or nil. Each copy has maps of its own.
func (s *Shared) findEqual() (first *Shared) {
	kinds, copies := map[string]bool{}, map[ebpf.MapID]*Shared{}
	for _, program := range s.Programs {
		kind, _ := identify(program)
		kinds[kind] = kind != ""
	}
	eachTracepointLink(func(l link.Link, info *link.Info) (keep bool) {
		program, err := ebpf.NewProgramFromID(info.Program)
		if err != nil {
			return false
		}
		kind, table := identify(program)
		if !kinds[kind] {
			_ = program.Close()
			return false
		}
		if copies[table] == nil {
			copies[table] = new(Shared)
		}
		c := copies[table]
		c.Programs, c.links, c.newest = append(c.Programs, program), append(c.links, l), info.ID
		return true
	})
	byAge := func(a, b ebpf.MapID) int { return int(copies[a].newest) - int(copies[b].newest) }
	for _, table := range slices.SortedFunc(maps.Keys(copies), byAge) {
		c := copies[table]
		if first == nil && len(c.links) == len(s.Programs) {
			if c.Table, _ = ebpf.NewMapFromID(table); c.Table != nil {
				first = c
				continue
			}
		}
		c.Close()
	}
	return first
}

// eachTracepointLink goes by the order of their ids, for as far as the kernel allows.
func eachTracepointLink(visit func(link.Link, *link.Info) (keep bool)) {
	const mostWaits = 1000
	for last, waits := link.ID(0), 0; waits < mostWaits; waits++ {
		links := link.Iterator{ID: last}
		for links.Next() {
			if info, err := links.Link.Info(); err == nil && info.Type == link.RawTracepointType && visit(links.Link, info) {
				links.Take()
			}
		}
		if last = links.ID; !errors.Is(links.Err(), unix.EAGAIN) { // which is for a link that is being attached
			return
		}
		time.Sleep(time.Millisecond)
	}
}

func (s *Shared) register() (err error) {
	if s.token, err = ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.Array, KeySize: 4, ValueSize: 4, MaxEntries: 1}); err != nil {
		return fmt.Errorf("create a BPF map: %w", err)
	}
	info, err := s.token.Info()
	if err != nil {
		return err
	}
	id, _ := info.ID() // every kernel that can guard has one
	s.Owner = uint32(id)
	return nil
}

// Add puts a step's row into the table.
func (s *Shared) Add(namespace uint32, row any) error {
	return outlastShortage(func() error { return s.Table.Put(namespace, row) })
}

// outlastShortage repeats a call that finds no memory. The kernel takes rows from a small stock for each processor,
// which it refills afterwards and without reclaiming pages. So a few calls in a million fail on a sound machine.
func outlastShortage(put func() error) error {
	const firstPause, longestPause = 100 * time.Microsecond, 5 * time.Second
	err := put()
	for pause := firstPause; errors.Is(err, unix.ENOMEM) && pause < longestPause; pause *= 2 {
		time.Sleep(pause)
		err = put()
	}
	return err
}

// sweep removes the rows of builders that were killed, which would otherwise fill the table one day.
func (s *Shared) sweep() {
	var left []uint32
	var namespace uint32
	var row []byte
	for rows := s.Table.Iterate(); rows.Next(&namespace, &row); {
		if token, err := ebpf.NewMapFromID(ebpf.MapID(binary.NativeEndian.Uint32(row))); errors.Is(err, os.ErrNotExist) {
			left = append(left, namespace)
		} else if err == nil {
			_ = token.Close()
		}
	}
	for _, namespace := range left {
		_ = s.Table.Delete(namespace) // a run that has taken that number meanwhile finds no row, and is void
	}
}

// Close gives the hold up. It only closes descriptors, which cannot fail.
func (s *Shared) Close() {
	for _, l := range s.links {
		_ = l.Close()
	}
	for _, program := range s.Programs {
		_ = program.Close()
	}
	_, _ = s.Table.Close(), s.token.Close() // each may be nil
}
