package offline

// This file describes what a run of a command has changed, and undoes that. A step cannot get back an input that it has
// changed, so it has all its inputs a second time.

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/step"
)

// OriginalsDir is among the parts. It has the BuildMount once more, and no command changes it.
const OriginalsDir = "originals"

const stagedOriginals = PartsDir + "/" + OriginalsDir

// An outcome has each path that a run may have changed.
type outcome map[Path]remnant

type remnant struct {
	state  string // its mode and bytes; "" if it is gone
	isCopy bool   // it is a file with the time of a source
}

func (t *trial) outcomeOf(r *run) (outcome, error) {
	inTemp, err := listTemp(func(Path) bool { return false })
	if err != nil {
		return nil, err
	}
	after, err := r.before.again(append(inTemp, step.DefaultDir))
	if closed, found := errors.AsType[*fs.PathError](err); found && t.isTest && errors.Is(err, fs.ErrPermission) &&
		(os.Chmod(filepath.Dir(closed.Path), 0o755) == nil && os.Chmod(closed.Path, 0o755) == nil) {
		return t.outcomeOf(r) // only a test may leave a directory that cannot be listed
	} else if err != nil {
		return nil, err
	}
	left, given := outcome{}, r.givenTimes()
	for _, path := range after.differences(r.before) {
		if info := after[path].info; info != nil {
			isCopy := info.Mode().IsRegular() && given[info.ModTime().UnixNano()]
			left[path] = remnant{info.Mode().String() + contentOf(path), isCopy}
		} else if step.Within(string(path), step.DefaultDir) || lookAt(string(path)) == nil {
			left[path] = remnant{}
		}
	}
	return left, nil
}

// contentOf returns a file's digest or a link's target. A file that cannot be read is like no other.
func contentOf(path Path) string {
	if info := lookAt(string(path)); info == nil || !info.Mode().IsRegular() {
		target, _ := os.Readlink(string(path)) // other kinds have none
		return target
	}
	file, err := os.Open(string(path))
	if err != nil {
		return rand.Text()
	}
	defer file.Close()
	sum := sha256.New()
	if _, err := io.Copy(sum, file); err != nil {
		return rand.Text()
	}
	return fmt.Sprintf("%x", sum.Sum(nil))
}

// originalState is that of a path which a run has not changed.
func (t *trial) originalState(path Path) string {
	was, existed := t.start[path]
	if !existed {
		return ""
	}
	original, info := moved(string(path), t.originals), was.info
	if info == nil {
		info = lookAt(original)
	}
	if info == nil || !step.Within(string(path), step.DefaultDir) {
		return "unknown"
	}
	return info.Mode().String() + contentOf(Path(original))
}

// agree reports whether two runs have left the same at a path.
func (t *trial) agree(a, b *run, path Path) bool {
	stateAfter := func(r *run) string {
		if left, wasChanged := r.left[path]; wasChanged {
			return left.state
		}
		return t.originalState(path)
	}
	_, inOne := a.left[path]
	_, inOther := b.left[path]
	return !inOne && !inOther || stateAfter(a) == stateAfter(b)
}

// isByProduct reports whether a file is a log, a backup or Autoconf's cache. A rule leaves those even if it fires to
// no effect.
func isByProduct(path Path) bool {
	name := string(path)
	return strings.HasSuffix(name, ".log") || strings.HasSuffix(name, "~") ||
		strings.Contains(name+"/", "/autom4te.cache/") || unrepeatable().MatchString(name)
}

// undo removes what the last run has added, and makes what it has changed in the BuildMount as that was staged. A file with no
// original stays as it is. The next attempt brings back the modes, times and links of earlier edges.
func (t *trial) undo() (err error) {
	r := t.last
	if r.isUndone {
		return nil
	}
	r.isUndone = true
	// A file that is made anew shows by its time of access whether the next run reads it too. An input's never moves.
	paths, dirs := slices.AppendSeq(slices.Clone(r.firstRead), maps.Keys(r.left)), map[Path]bool{}
	slices.Sort(paths)
	for _, path := range paths {
		for _, dir := range []Path{Path(filepath.Dir(string(path))), path} {
			if info, _ := peek(dir); info != nil && info.IsDir() && info.Mode()&0o700 != 0o700 { // nil says that it is gone
				err = errors.Join(err, os.Chmod(string(dir), 0o755))
			}
			dirs[dir] = r.before[dir].kind.IsDir() && dir != temp // which need not be the step's own
		}
	}
	for _, path := range paths {
		if _, existed := r.before[path]; !existed && lookAt(string(path)) != nil {
			err = errors.Join(err, os.RemoveAll(string(path)))
		} else if existed && step.Within(string(path), step.DefaultDir) {
			err = errors.Join(err, restore(string(path), moved(string(path), t.originals)))
			t.restored[path] = true
		}
	}
	for _, dir := range slices.Backward(slices.Sorted(maps.Keys(dirs))) {
		if was := r.before[dir].info; dirs[dir] && lookAt(string(dir)) != nil {
			err = errors.Join(err, os.Chtimes(string(dir), time.Time{}, was.ModTime()), os.Chmod(string(dir), was.Mode()))
		}
	}
	return err
}

// restore gives a path the kind, bytes and mode of another, and the sources' time.
func restore(name, original string) error {
	info := lookAt(original)
	if info == nil {
		return nil
	} else if err := (Change{Mode: info.Mode()}).carry(original, name); err != nil {
		return err
	} else if info.Mode().IsRegular() {
		if err := os.Chmod(name, info.Mode()); err != nil {
			return err
		}
	}
	return setTime(Path(name), stagedTime)
}

// emptyTemp makes /tmp as it was before the first attempt.
func (a attempt) emptyTemp() error {
	if a.isFirst {
		return nil
	}
	return eachEntry(temp, func(entry string) error {
		if entry == answers.TrapDir { // the generator's, which has any refusal so far
			return nil
		}
		_ = filepath.WalkDir(entry, func(name string, found fs.DirEntry, _ error) error { // removing reports any error
			if found != nil && found.IsDir() {
				_ = os.Chmod(name, 0o700)
			}
			return nil
		})
		return os.RemoveAll(entry)
	})
}
