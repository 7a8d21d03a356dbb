package explain

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/wire"
)

// maxOpened bounds the pairs of directories compared. Trees share subtrees, so a few blobs can stand for any number.
const maxOpened = 200_000

// directories holds those that have been fetched or merged.
type directories struct {
	store content.Store
	held  map[content.Ref]*content.Directory
}

func (d *directories) get(ref content.Ref) *content.Directory { return d.held[ref] }

func (d *directories) fetch(ctx context.Context, refs []content.Ref) error {
	refs = slices.DeleteFunc(refs, func(ref content.Ref) bool { return d.held[ref] != nil })
	var mu sync.Mutex
	return d.store.Fetch(ctx, refs, func(ref content.Ref, data []byte) error {
		directory, err := content.DecodeDirectory(data)
		mu.Lock()
		defer mu.Unlock()
		d.held[ref] = directory
		return err
	})
}

func (d *directories) merge(ctx context.Context, mounts []content.Mount) (content.Ref, error) {
	for {
		root, made, err := content.Merge(mounts, d.get)
		missing, lacks := errors.AsType[*content.MissingError](err)
		if !lacks {
			for _, directory := range made {
				d.held[directory.Ref] = directory
			}
			return root.Ref, err
		}
		if err := d.fetch(ctx, missing.Refs); err != nil {
			return content.Ref{}, err
		}
	}
}

// A pair is two directories at one path that differ.
type pair struct {
	path          string
	before, after content.Ref
	whole         bool // an observed run depended on all below it
}

type comparison struct {
	directories
	looks map[string]observe.Sight // with their parents; nil unless the earlier run was observed
	found []Difference
}

// compareInputs opens only directories that differ, a level in each round trip.
func (e *Explanation) compareInputs(ctx context.Context, store content.Store, before, after *wire.ResolvedStep, record *observe.Record) error {
	c := comparison{directories: directories{store, map[content.Ref]*content.Directory{content.Empty: content.NewDirectory(nil)}}, looks: looksOf(record)}
	mounts := wire.ToMounts(after.GetInputs())
	was, errBefore := c.merge(ctx, wire.ToMounts(before.GetInputs()))
	now, errAfter := c.merge(ctx, mounts)
	if err := errors.Join(errBefore, errAfter); err != nil {
		return err
	}
	level := []pair{{".", was, now, c.looks["."] == observe.Whole}}
	for opened := 0; len(level) > 0 && len(c.found) <= MaxInputs && opened <= maxOpened; {
		var refs []content.Ref
		for _, p := range level {
			refs = append(refs, p.before, p.after)
		}
		if err := c.fetch(ctx, refs); err != nil {
			return err
		}
		var next []pair
		for _, p := range level {
			if len(c.found) <= MaxInputs && len(next) <= maxOpened {
				next = c.compare(p, next)
			}
		}
		level, opened = next, opened+len(next)
	}
	e.More = len(level) > 0 || len(c.found) > MaxInputs
	c.found = c.found[:min(len(c.found), MaxInputs)]
	slices.SortFunc(c.found, func(a, b Difference) int { return strings.Compare(a.Name, b.Name) })
	sources := wire.ToNames(after.GetSources())
	for i := range c.found {
		c.found[i].Source = sourceOf(c.found[i].Name, mounts, sources)
	}
	e.Differences = append(e.Differences, c.found...)
	return nil
}

func looksOf(record *observe.Record) map[string]observe.Sight {
	if record == nil {
		return nil
	}
	looks := map[string]observe.Sight{}
	for _, look := range record.Looks {
		looks[look.Path] = look.Sight
		for parent := path.Dir(look.Path); looks[parent] == 0; parent = path.Dir(parent) {
			looks[parent] = observe.Node
		}
	}
	return looks
}

// compare appends to below the directories that differ in turn.
func (c *comparison) compare(p pair, below []pair) []pair {
	was, now := c.get(p.before).Entries, c.get(p.after).Entries
	visit := func(name string, before, after *content.Node) {
		at := path.Join(p.path, name)
		sameKind := before != nil && after != nil && before.Kind == after.Kind
		switch seen := c.seen(p, at, before, sameKind); {
		case c.looks != nil && seen == "":
		case sameKind && !p.whole && !c.looks[at].Tells(*before, *after):
		case sameKind && after.Kind == content.KindDirectory:
			below = append(below, pair{at, before.Ref, after.Ref, p.whole || c.looks[at] == observe.Whole})
		default:
			d := difference(Input, at, describe(before), describe(after))
			if seen != "" {
				d.Kind, d.Seen = Observation, seen
			}
			c.found = append(c.found, d)
		}
	}
	for i := range now {
		if before := content.Find(was, now[i].Name); before == nil || *before != now[i].Node {
			visit(now[i].Name, before, &now[i].Node)
		}
	}
	for i := range was {
		if content.Find(now, was[i].Name) == nil {
			visit(was[i].Name, &was[i].Node, nil)
		}
	}
	return below
}

// seen says how the earlier run depended on an entry of p, or is "" if it did not.
func (c *comparison) seen(p pair, at string, before *content.Node, sameKind bool) string {
	switch {
	case c.looks[at] != 0 && before == nil:
		return "looked for it and found nothing"
	case c.looks[at] != 0:
		return "looked at it"
	case c.looks[p.path] == observe.Names && !sameKind:
		return "listed its directory"
	case p.whole:
		return "depended on a whole directory above it"
	}
	return ""
}

// sourceOf names the step whose output lies at a path, if just one mount can have put it there.
func sourceOf(at string, mounts []content.Mount, sources []string) (source string) {
	candidates := 0
	for i, mount := range mounts[:min(len(mounts), len(sources))] {
		if mount.Path == at {
			return sources[i]
		}
		if mount.Path == "." || mount.Path == content.LayerPath || strings.HasPrefix(at, mount.Path+"/") {
			source, candidates = sources[i], candidates+1
		}
	}
	if candidates > 1 {
		return ""
	}
	return source
}
