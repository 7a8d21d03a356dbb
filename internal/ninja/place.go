package ninja

import (
	"errors"
	"os"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// place puts on the disk what a verified step made, and removes what its edge made before and does no longer.
func (v *verifier) place(o *offer, result *result, record *state.Record) error {
	t := o.task
	var ids []disk.ID
	for _, f := range result.files {
		if f.staged != "" {
			ids = append(ids, f.id)
		}
	}
	if t.here = v.obstacle(t, ids); t.here != "" {
		v.release(t)
		return nil
	}
	if v.isAsked(t) { // or else ninja may go on skipping it, since each file appears whole
		if err := v.forget(t, true); err != nil {
			return err
		}
	} else if err := v.noteStaged(t, result.files); err != nil {
		return err
	}
	products := v.products(t)
	record.Entry = result.entry.ID
	for _, id := range products {
		if !slices.ContainsFunc(result.files, func(f file) bool { return f.id == id }) {
			v.remove(id)
		}
	}
	for _, f := range result.files {
		w := state.Write{File: f.id}
		if !slices.Contains(products, f.id) && !v.isScratch(f.id) && !t.declares(f.id) {
			w.Before = v.files.Sign(f.id, disk.Bytes)
		}
		if err := v.put(t, f); err != nil {
			return err
		}
		w.After = v.files.Sign(f.id, disk.Bytes)
		record.Wrote, v.wrote[f.id] = append(record.Wrote, w), o
	}
	if t.Deps() == "" && t.Depfile() != "" {
		result.deps = v.readDepfile(t)
	}
	for _, name := range []string{o.Rspfile, o.Depfile} { // a run that failed leaves them
		if name != "" && v.files.Stat(v.locate(name)).IsRegular() {
			_, _ = v.take(v.locate(name), removed, asNinjaWould) // it only takes room
		}
	}
	record.Deps = v.spellDeps(result.deps)
	v.commit(t, record)
	for _, id := range products {
		if len(v.makersOf(id)) == 0 && v.files.Stat(id).Exists() {
			v.addMaker(id, &task{name: v.logLeftover(id)})
		}
	}
	if v.options.Submit.Check && v.declarationOf(t) != nil {
		v.claims[t] = map[disk.ID]content.Node{}
		for _, f := range result.files {
			v.claims[t][f.id] = f.node
		}
		t.here, t.forced = "--check tests the claim that it is hermetic", true
		v.release(t)
		return nil
	}
	if result.ran {
		v.explain(t, "ran on the cluster")
		return v.succeed(t, ranOnCluster, result.output)
	}
	v.explain(t, "is cached")
	return v.succeed(t, cached, result.output)
}

// readDepfile returns nothing for a missing or damaged depfile, which ninja will see for itself.
func (b *build) readDepfile(t *task) []string { return b.parseDepfile(t).Inputs }

func (b *build) parseDepfile(t *task) manifest.Depfile {
	text, _ := os.ReadFile(b.runner.Path(t.Depfile()))
	depfile, _ := manifest.ParseDepfile(text)
	return depfile
}

// obstacle says why a step's files may not take the places of those that are there, or is "". On this machine, the command can be stopped in time.
func (b *build) obstacle(t *task, ids []disk.ID) string {
	for _, id := range ids {
		if stat := b.files.Stat(id); stat.Exists() && !stat.IsDir() && b.rightTo(id) == leave && (!t.declares(id) || !b.isAsked(t)) {
			return b.files.Path(id) + " may be a source too"
		}
	}
	return ""
}

// put makes a file appear whole.
func (b *build) put(t *task, f file) (err error) {
	to, was := b.files.Path(f.id), b.files.Stat(f.id)
	if !t.declares(f.id) && (f.staged != "" || !b.files.Stat(f.id).Exists()) {
		err = b.logs.Announce(b.relative(to))
	}
	if err == nil && f.staged != "" && b.files.Stat(f.id).Exists() {
		if _, err = b.take(f.id, replaced, byItsOrigin); errors.Is(err, errMayBeUsers) && t.declares(f.id) && b.isAsked(t) {
			_, err = b.take(f.id, replaced, asNinjaWould)
		}
	}
	switch {
	case err != nil:
	case f.node.Kind == content.KindDirectory:
		err = os.MkdirAll(to, 0o777)
	case f.staged == "":
		return nil
	default:
		err = move(f.staged, to)
	}
	if err == nil {
		b.keepOwner(t, f.id, was, false)
		b.files.Wrote(f.id, f.node)
	}
	return err
}
