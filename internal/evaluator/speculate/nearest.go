package speculate

import (
	"cmp"
	"context"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/load"
)

// maxOpened is how many directories may differ before an earlier run is too far away to guess from.
const maxOpened = 4096

// A difference is that between the inputs of an earlier run and the present ones, as far as they have been compared.
type difference struct {
	Run
	replaced  map[content.Node]content.Node
	unmatched int            // paths that only one side has
	opened    int            // pairs of directories
	next      []content.Node // the pairs to open, each with the earlier first
}

// findNearest compares with all earlier runs a level at a time, so that it takes as many round trips as the tree is deep.
// A path that has come or gone is likely to change the recipe's steps, so those count first.
func findNearest(ctx context.Context, loader *load.Loader, o *Occasion) (*difference, error) {
	var all []*difference
	present := entriesOf(o.Generator.Inputs)
	for _, run := range o.Earlier {
		d := &difference{Run: run, replaced: map[content.Node]content.Node{}}
		d.compare(entriesOf(run.Task.Inputs), present)
		all = append(all, d)
	}
	for {
		var level []content.Node
		all = slices.DeleteFunc(all, func(d *difference) bool { return d.opened > maxOpened })
		for _, d := range all {
			level = append(level, d.next...)
		}
		if len(level) == 0 {
			break
		}
		if err := load.IgnoreMissing(loader.Blobs(ctx, level)); err != nil {
			return nil, err
		}
		all = slices.DeleteFunc(all, func(d *difference) bool { return !d.descend(loader.Directory) })
		loader.ReleaseDirectories()
	}
	if len(all) == 0 {
		return nil, ErrNoGuess
	}
	return slices.MinFunc(all, func(a, b *difference) int {
		return cmp.Or(cmp.Compare(a.unmatched, b.unmatched), cmp.Compare(len(a.replaced), len(b.replaced)))
	}), nil
}

func entriesOf(mounts []content.Mount) (entries []content.Entry) {
	for _, mount := range mounts {
		entries = append(entries, content.Entry{Name: mount.Path, Node: mount.Node})
	}
	return entries
}

// descend reports false if the cache has lost a directory.
func (d *difference) descend(open content.Directories) bool {
	pairs := d.next
	d.next = nil
	for pair := range slices.Chunk(pairs, 2) {
		earlier, present := open(pair[0].Ref), open(pair[1].Ref)
		if earlier == nil || present == nil {
			return false
		}
		d.compare(earlier.Entries, present.Entries)
	}
	return true
}

// compare pairs entries by their names. Several inputs may have one path, and those that changed are paired in order.
func (d *difference) compare(earlier, present []content.Entry) {
	left := make(map[string][]content.Node, len(earlier))
	for _, entry := range earlier {
		left[entry.Name] = append(left[entry.Name], entry.Node)
	}
	d.unmatched += len(earlier) + len(present)
	take := func(name string, matches func(content.Node) bool) (was content.Node, found bool) {
		at := slices.IndexFunc(left[name], matches)
		if at >= 0 {
			was = left[name][at]
			left[name], d.unmatched = slices.Delete(left[name], at, at+1), d.unmatched-2
		}
		return was, at >= 0
	}
	changed := slices.DeleteFunc(slices.Clone(present), func(entry content.Entry) bool {
		_, same := take(entry.Name, func(was content.Node) bool { return was == entry.Node })
		return same
	})
	for _, entry := range changed {
		was, found := take(entry.Name, func(was content.Node) bool { return was.Kind == entry.Kind })
		if _, again := d.replaced[was]; !found || again {
			continue
		}
		if d.replaced[was] = entry.Node; entry.Kind == content.KindDirectory {
			d.opened, d.next = d.opened+1, append(d.next, was, entry.Node)
		}
	}
}
