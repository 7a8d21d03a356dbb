package staging

// Rot stays, so a file that is right after a run was right during it. Nothing that a run
// reports counts until each input that it may have read has been read again. That waits for
// the end of the run, since the kernel may tell late of a close.

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/builder/guard"
	"github.com/quarrylabs/quarry/internal/content"
)

// inlineBytes is the size of copies up to which reading them costs less than waking a thread.
const inlineBytes = 128 << 10

// Verify starts to check a run whose processes have all ended. readable lists the files that it may have
// read, and is called only if the kernel has not told which it opened. The function that Verify returns
// must be called. It gives guard.ErrDamaged or ErrCopyChanged if the run may have seen anything but its inputs.
func (st *Stage) Verify(readable func() []blobs.Key) (wait func() error) {
	ended, done := time.Now(), make(chan error, 1)
	switch copies := st.workDir.copies; {
	case len(st.Layers) > 0:
		go func() { done <- st.verifyLayers(ended, readable) }()
	case room(copies) > inlineBytes:
		go func() { done <- st.verifyCopies() }()
	default:
		done <- st.verifyCopies()
	}
	return func() error {
		found := <-done
		_, damage := st.stager.guard.Check()
		if _, err := os.Lstat(st.Upper); err != nil {
			found = fmt.Errorf("%w: %s", guard.ErrDamaged, st.Upper)
		}
		if found == nil && st.changedDuringVisit() {
			found = ErrCopyChanged
		} else if found == nil && st.hasVisitorsFile() {
			found = fmt.Errorf("%w, or another user added a file", ErrCopyChanged)
		}
		if found != nil {
			st.found = nil
		}
		return cmp.Or(damage, st.workDir.checkSentinel(), found)
	}
}

// contents returns the layers that hold the inputs, top first.
func (st *Stage) contents() (all []*fileTree) {
	if st.delta != nil {
		all = append(all, st.delta)
	}
	for _, l := range st.cached {
		for ; l != nil; l = l.base {
			all = append(all, l.files)
		}
	}
	return all
}

func (st *Stage) fileTrees() []*fileTree {
	all := st.contents()
	for _, l := range []*layer{st.skeleton, st.index} {
		if l != nil {
			all = append(all, l.files)
		}
	}
	return all
}

func (st *Stage) verifyLayers(ended time.Time, readable func() []blobs.Key) error {
	s := st.stager
	coverage, err := s.guard.Check()
	if err != nil {
		return err
	}
	overflows, hears := s.opens.Drain()
	mayHaveRead := st.mayHaveOpened
	if !hears || overflows != st.overflows {
		keys := map[blobs.Key]bool{}
		for _, key := range readable() {
			keys[key] = true
		}
		mayHaveRead = func(f *inputFile) bool { return keys[f.Key] }
	}
	var files []*blobs.File
	for _, t := range st.fileTrees() {
		if err := t.audit(coverage, ended); err != nil {
			return err
		}
		files = append(files, t.filesThat(mayHaveRead)...)
	}
	return s.blobs.Verify(st.ctx, files, ended)
}

func (st *Stage) mayHaveOpened(f *inputFile) bool { return !f.opened.Before(st.began) }

func (t *fileTree) filesThat(qualify func(*inputFile) bool) (files []*blobs.File) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, f := range t.files {
		if qualify(f) {
			files = append(files, f.File)
		}
	}
	return files
}

// HeardOpen reports whether the kernel has told that the stage's run opened a file of its delta.
func (st *Stage) HeardOpen() bool {
	st.stager.opens.Drain()
	return len(st.delta.filesThat(st.mayHaveOpened)) > 0
}

// audit looks at every entry if the guard has missed events since the last look. Runs that end together share one.
func (t *fileTree) audit(now guard.Coverage, ended time.Time) error {
	t.auditing.Lock()
	defer t.auditing.Unlock()
	if now.Unbroken(t.audited) || t.auditBegan.After(ended) {
		return nil
	}
	began := time.Now()
	if err := inspect(t.root, t.changes); err != nil {
		return err
	}
	t.audited, t.auditBegan = now, began
	return nil
}

// inspect relies on the fixed times: a write moves a file's, by whichever link,
// and a new or lost entry moves its directory's.
func inspect(dir string, changes []change) error {
	for i := range changes {
		c, path := &changes[i], dir+"/"+changes[i].Name
		var stat unix.Stat_t
		intact := unix.Lstat(path, &stat) == nil
		if c.Kind == content.KindFile {
			intact = intact && blobs.KeyOf(c.Node).Matches(&stat)
		} else if c.Kind != 0 {
			intact = intact && stat.Mtim == unix.Timespec{Sec: blobs.FixedTime}
		}
		if !intact {
			return fmt.Errorf("%w: %s", guard.ErrDamaged, path)
		}
		if err := inspect(path, c.below); err != nil {
			return err
		}
	}
	return nil
}
