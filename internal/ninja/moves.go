package ninja

// This file keeps a result to its checkout where a tool treats paths as plain text. No output shows that it has.

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/predict"
	"github.com/quarrylabs/quarry/internal/ninja/snapshot"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// pinMapped ties to this checkout each offer whose map of /x/w could also rewrite /x/w-sdk. It then neither gives
// a result to another checkout nor takes one. A step can look only at what base has.
func (b *build) pinMapped(offers []*offer, base *snapshot.Snapshot) {
	hasNamesake := slices.ContainsFunc(b.mounts, func(mount disk.ID) bool {
		return slices.ContainsFunc(base.Children(b.files.Parent(mount)), func(id disk.ID) bool {
			return id != mount && strings.HasPrefix(b.files.Name(id), b.files.Name(mount))
		})
	})
	spellings := b.translator.Workspace.Spellings()
	namesNamesake := func(word string) bool { return spellings.HeldBy([]byte(spellings.Generalise(word))) }
	for _, o := range offers {
		if slices.ContainsFunc(o.job.Calls, func(call command.Call) bool {
			return call.MapsPaths() && (hasNamesake || slices.ContainsFunc(call.Compiler.Words, namesNamesake))
		}) {
			o.Portability = command.Portability{}
		}
	}
}

// verifyMove judges a result that may have been made in another checkout.
func (v *verifier) verifyMove(o *offer, r *state.Record) error {
	maps, links := slices.ContainsFunc(o.job.Calls, command.Call.MapsPaths), o.job.Links()
	spellings := v.translator.Workspace.Spellings()
	for _, look := range r.Found {
		if links && v.placesSections(look.File) {
			return fmt.Errorf("%s is a linker script, whose patterns may match the checkout's path", v.files.Path(look.File))
		}
		// As in #line. A step that had met that here would have been tied to this checkout.
		if maps && v.textHas(look.File, v.naming, spellings.HeldBy) {
			return fmt.Errorf("%s names a path that is mapped only in this checkout", v.files.Path(look.File))
		}
	}
	return nil
}

// placesSections finds the scripts that a link meets without -T, among its inputs.
// It spares the linker's own, whose patterns match only the ends of names.
func (v *verifier) placesSections(id disk.ID) bool {
	node := v.files.Node(id)
	places, known := v.scripts[node.Digest]
	if known || node.Kind != content.KindFile {
		return places
	}
	name := v.files.Path(id)
	if !v.inProject(id) && path.Base(path.Dir(name)) == "ldscripts" {
		return false
	}
	places = predict.PlacesSections(name)
	v.scripts[node.Digest] = places
	return places
}
