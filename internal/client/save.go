package client

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
)

// A Disk decides what one command may replace of a user's files.
//
// That is only what is known to be no source of the build, or what an earlier command wrote there and nobody has
// changed. It is never what this command has written.
type Disk struct {
	Sealed *Sealed // what Seal returned for the build. Without it, anything may be a source

	own []string // the paths that this command has written
}

func (d *Disk) knowsSources() bool { return d.Sealed != nil && d.Sealed.paths != nil }

// A placeGuard judges the places below one directory.
type placeGuard struct {
	flag, dir    string
	sources, own overlap
	record       func() (map[string]bool, error)
	notes        []string // for the record
}

// guard takes a real path, and the paths below it that will be asked about.
func (d *Disk) guard(flag, dir string, names []string) *placeGuard {
	g := &placeGuard{flag: flag, dir: dir, record: sync.OnceValues(writtenRecord.read)}
	g.own, g.sources = findOverlap(dir, names, d.own, nil), overlap{unknown: true}
	if d.knowsSources() {
		g.sources = findOverlap(dir, names, d.Sealed.paths, d.Sealed.directories)
	}
	return g
}

// check refuses a place whatever it holds.
func (g *placeGuard) check(name string) error {
	path := filepath.Join(g.dir, name)
	for above := filepath.Dir(name); above != "."; above = filepath.Dir(above) {
		if link := filepath.Join(g.dir, above); isLink(link) {
			return inputErrorf("%s would replace %s through the link %s; write elsewhere", g.flag, path, link)
		}
	}
	if g.sources.holds[name] {
		return inputErrorf("%s would replace %s, which is, leads to or holds sources of this build; write elsewhere",
			g.flag, path)
	} else if g.own.touches(name) {
		return inputErrorf("%s would write %s, which clashes with what another flag of this command writes", g.flag, path)
	}
	return nil
}

// permit returns the move that puts node at a place, or with nil removes what is there. It returns none for what is
// there already, so that a source which equals its output does not pass for one from then on.
func (g *placeGuard) permit(ctx context.Context, name string, node *content.Node) ([]filetree.Move, error) {
	if err := g.check(name); err != nil {
		return nil, err
	}
	path, move := filepath.Join(g.dir, name), filetree.Move{Name: name, OverAnything: !g.sources.touches(name)}
	if _, err := os.Lstat(path); !move.OverAnything && !errors.Is(err, fs.ErrNotExist) {
		present, err := filetree.NodeAt(ctx, path)
		written, unread := g.record()
		switch line := filetree.Fingerprint(path, present); {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case err != nil:
			return nil, inputErrorf("%s cannot tell whether %s is an earlier output: %w", g.flag, path, err)
		case written[line]:
			move.Over = append(move.Over, present)
		case node != nil && line == filetree.Fingerprint(path, *node):
			return nil, nil
		default:
			why := "it is not what an earlier " + g.flag + " of yours left there"
			if unread != nil {
				why = "there is no record of earlier outputs (" + unread.Error() + ")"
			}
			return nil, inputErrorf("%s would replace %s, which may be or hold sources of this build: %s; "+
				"remove it, or write the outputs elsewhere", g.flag, path, why)
		}
	}
	if node != nil {
		move = g.bring(move, *node)
	}
	return []filetree.Move{move}, nil
}

// bring has a move write node.
func (g *placeGuard) bring(move filetree.Move, node content.Node) filetree.Move {
	move.Over = append(move.Over, node)
	g.notes = append(g.notes, filetree.Fingerprint(filepath.Join(g.dir, move.Name), node))
	return move
}

// CheckOutputs refuses, before a build, places that Save is sure to. It needs d.Sealed.
func (d *Disk) CheckOutputs(dir string) error {
	g := d.guard("-o", realPath(dir), d.Sealed.Outputs)
	for _, name := range d.Sealed.Outputs {
		if err := g.check(name); err != nil {
			return err
		}
	}
	return nil
}

// Save writes each output to dir/NAME.
func (c *Client) Save(ctx context.Context, outputs []content.Entry, dir string, disk *Disk) error {
	// This is asked last, so that an edit during the download counts.
	guard := func() (moves []filetree.Move, _ error) {
		g := disk.guard("-o", realPath(dir), namesOf(outputs))
		for _, output := range outputs {
			move, err := g.permit(ctx, output.Name, &output.Node)
			if err != nil {
				return nil, err
			}
			moves, disk.own = append(moves, move...), append(disk.own, filepath.Join(g.dir, output.Name))
		}
		writtenRecord.note(g.notes)
		return moves, nil
	}
	return c.confirmed(ctx, filetree.WriteGuarded(ctx, withPresentFiles(c.store, outputs, dir), outputs, dir, guard))
}

func namesOf(entries []content.Entry) []string {
	names := make([]string, len(entries))
	for i := range entries {
		names[i] = entries[i].Name
	}
	return names
}
