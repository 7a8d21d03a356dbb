package ninja

import (
	"errors"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// place puts on the disk what a verified step made, and removes what its edge made before and does no longer.
func (v *verifier) place(o *offer, result *result, record *state.Record) error {
	t := o.task
	products := v.products(t)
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
		if err := v.put(f); err != nil {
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
			v.remove(v.locate(name))
		}
	}
	record.Deps = v.spellDeps(result.deps)
	v.commit(t, record)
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
func (b *build) readDepfile(t *task) []string {
	text, _ := os.ReadFile(b.runner.Path(t.Depfile()))
	depfile, _ := manifest.ParseDepfile(text)
	return depfile.Inputs
}

// put makes a file appear whole.
func (b *build) put(f file) (err error) {
	to := b.files.Path(f.id)
	switch {
	case f.node.Kind == content.KindDirectory:
		err = os.MkdirAll(to, 0o777)
	case f.staged == "":
		return nil
	default:
		if err = unix.Rename(f.staged, to); errors.Is(err, unix.EXDEV) {
			err = moveAcross(f, to)
		} else if err != nil {
			err = &os.PathError{Op: "write", Path: to, Err: err}
		}
	}
	if err == nil {
		b.files.Wrote(f.id, f.node)
	}
	return err
}

// moveAcross moves a staged file to another disk.
func moveAcross(f file, to string) error {
	beside := path.Join(path.Dir(to), state.Dir+"-"+path.Base(f.staged))
	if f.node.Kind == content.KindLink {
		return errors.Join(os.Symlink(f.node.Target, beside), os.Rename(beside, to))
	}
	return copyFile(f.staged, beside, to)
}
