package ninja

// This file keeps the files that Quarry takes from their places, or that a command may overwrite.
//
// They lie in the build directory, where nothing is hidden from a project's patterns. So each is a plain file that
// cannot be run, and has a number for a name. Its path and its mode are only in a list.

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/layout"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

const (
	// replacedDir has a directory for each command that has kept files. Nothing removes them.
	replacedDir = state.Dir + "/replaced"
	// originsFile is the list in such a directory. A line has a file's number, its mode or "link", and its path.
	originsFile = "origins"
)

// A keeping is what one command has kept.
type keeping struct {
	dir    string // once there is one
	count  int
	copies map[string]keptCopy // the last of each file
}

type keptCopy struct {
	at       string
	original disk.Stat
}

func (c keptCopy) equals(name string) bool {
	if target, err := os.Readlink(name); c.original.IsLink() {
		return err == nil && target == readText(c.at)
	}
	return describeFile(name) == describeFile(c.at)
}

// placeToKeep lists a file that is at a path, and returns where it belongs.
func (p *Project) placeToKeep(at, origin string) (string, error) {
	k := &p.keeping
	for n := 1; k.dir == ""; n++ {
		dir := p.runner.Path(replacedDir) + "/" + time.Now().Format("20060102T150405_") + strconv.Itoa(n)
		if err := cmp.Or(os.MkdirAll(path.Dir(dir), 0o777), os.Mkdir(dir, 0o777)); err == nil {
			k.dir = dir
		} else if !disk.StatOf(dir).Exists() {
			return "", err
		}
	}
	stat := disk.StatOf(at)
	mode := fmt.Sprintf("%o", stat.Mode&0o7777)
	if stat.IsLink() {
		mode = "link"
	}
	if strings.Contains(origin, "\n") {
		origin = strconv.Quote(origin)
	}
	k.count++
	place := k.dir + "/" + strconv.Itoa(k.count)
	if err := os.MkdirAll(k.dir, 0o777); err != nil || stat.IsDir() { // an edge may have removed it
		return place, err
	}
	list, err := os.OpenFile(k.dir+"/"+originsFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return "", err
	}
	_, err = fmt.Fprintln(list, k.count, mode, origin)
	return place, errors.Join(err, list.Close())
}

// keepCopy copies a file or a link, unless it has done so since the file last changed, and says where to.
func (p *Project) keepCopy(name string) (string, error) {
	stat := disk.StatOf(name)
	if last := p.keeping.copies[name]; last.original == stat {
		return last.at, nil
	}
	at, err := p.placeToKeep(name, name)
	if target, notLink := os.Readlink(name); err == nil && notLink == nil {
		err = os.WriteFile(at, []byte(target), 0o666)
	} else if err == nil {
		err = copyFile(name, at, stat.Mode&0o666)
	}
	if err != nil {
		return "", fmt.Errorf("keep %s: %w", name, err)
	}
	p.keeping.copies[name] = keptCopy{at, stat}
	return at, nil
}

func (b *build) keepCopies(files []disk.ID) error {
	for _, id := range files {
		if _, err := b.keepCopy(b.files.Path(id)); err != nil {
			return err
		}
	}
	return nil
}

// keepMoved takes a file or a tree from a path. That is its origin, unless its directory has been moved.
func (p *Project) keepMoved(at, origin string) error {
	place, err := p.placeToKeep(at, origin)
	if err != nil {
		return err
	}
	if err = os.Rename(at, place); errors.Is(err, unix.EXDEV) {
		if err = move(at, place); err == nil {
			err = os.Remove(at)
		}
	}
	if err == nil {
		p.disguise(place, origin)
	}
	return err
}

// disguise makes plain files of what has been moved to its place. Where that fails, as in another user's directory,
// it is kept as it is.
func (p *Project) disguise(place, origin string) {
	switch stat := disk.StatOf(place); {
	case stat.IsDir():
		_ = os.Chmod(place, 0o700)
		names, _ := disk.ReadNames(place)
		for _, name := range names {
			if at := path.Join(place, name); disk.StatOf(at).IsDir() {
				p.disguise(at, path.Join(origin, name))
			} else {
				_ = p.keepMoved(at, path.Join(origin, name))
			}
		}
		_ = unix.Rmdir(place)
	case stat.IsLink():
		plain := p.temporaryName()
		if target, err := os.Readlink(place); err == nil && os.WriteFile(plain, []byte(target), 0o666) == nil {
			_ = os.Rename(plain, place)
		}
	case !stat.IsRegular() || stat.Mode&0o7111 == 0:
	case stat.Links == 1:
		_ = unix.Chmod(place, stat.Mode&0o666)
	default: // its other names keep their mode
		if plain := p.temporaryName(); copyFile(place, plain, stat.Mode&0o666) == nil {
			_ = os.Rename(plain, place)
		}
	}
}

// renumberOldKept takes over what earlier releases have kept under the files' own names. Their directories have dots.
func (p *Project) renumberOldKept() {
	names, _ := disk.ReadNames(p.runner.Path(replacedDir)) // as a rule there is none
	for _, name := range names {
		dir := p.runner.Path(replacedDir + "/" + name)
		if old, _ := path.Match("????-??-??T??.??.??-*", name); old && disk.StatOf(dir).IsDir() {
			p.disguise(dir, dir)
		}
	}
}

// dropCopies removes those of some files that are still as they were.
func (p *Project) dropCopies(names []string) {
	k := &p.keeping
	for _, name := range names {
		copied, exists := k.copies[name]
		if exists && (disk.StatOf(name) == copied.original ||
			!layout.IsGits(name) && copied.equals(name)) { // a repository is kept whole
			_ = os.Remove(copied.at) // it only takes room
			delete(k.copies, name)
		}
	}
	if len(names) == 0 {
		return
	}
	var rest strings.Builder
	for line := range strings.Lines(readText(k.dir + "/" + originsFile)) {
		if number, _, _ := strings.Cut(line, " "); disk.StatOf(k.dir + "/" + number).Exists() {
			rest.WriteString(line)
		}
	}
	if list := p.temporaryName(); os.WriteFile(list, []byte(rest.String()), 0o666) == nil {
		_ = os.Rename(list, k.dir+"/"+originsFile) // the old one only has more lines
	}
}
