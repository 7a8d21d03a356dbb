package local

import (
	"cmp"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/step"
)

// An Observation is what one command looked at. Each call that takes a path waits until that has been noted.
type Observation struct {
	// Guard, if set, is called before each access is noted.
	Guard func(tracer.Access, tracer.Use)
	// Changing, if set, is called before the command first changes what is at a path.
	Changing func(at string)
	// Refusal, if set, is called last, and may have the access fail.
	Refusal func(tracer.Access) unix.Errno

	// Required keeps the command from starting where it cannot be observed. Unsure is then Unobservable.
	Required bool

	// Files go by absolute paths whose parents are no links.
	Files    map[string]*Seen
	Programs []string
	// Settings are the kernel's files that it looked at, but for those that tell of the moment or of its own processes.
	Settings map[string]disk.Signature
	// Unsure says what else the command may depend on, or is "".
	Unsure string

	abort func()
}

// Unobservable is what Unsure says if the kernel refuses.
const Unobservable = "this machine does not let it be observed"

// Seen is what became of one path.
type Seen struct {
	First   disk.Stat
	Timed   bool // the command could learn its time
	Opened  bool
	Names   []string // not nil if it was listed
	Changed bool     // perhaps
	// Replaced says that the command has emptied or removed it. Before that, it Asked about it in any way, or
	// Consulted it, which is to read or move it.
	Replaced, Asked, Consulted bool
	Removed                    bool // it was unlinked or moved, or another file was moved over it

	target string
}

func (o *Observation) doubt(reason string) { o.Unsure = cmp.Or(o.Unsure, reason) }

func (o *Observation) see(access tracer.Access, use tracer.Use) {
	if o.Guard != nil {
		o.Guard(access, use)
	}
	at, seen := o.walk(access.Path, access.Follow)
	if seen == nil {
		return
	}
	blind := access.Kind == tracer.Remove ||
		access.Kind == tracer.Look && (use == tracer.Overwrite || use == tracer.Write)
	seen.Asked = seen.Asked || !seen.Replaced && !blind
	switch seen.Timed = seen.Timed || use == tracer.Stat || use == tracer.Read; access.Kind {
	case tracer.Look:
		seen.Replaced = seen.Replaced || use == tracer.Overwrite
		seen.Consulted = seen.Consulted || (use == tracer.Read || use == tracer.Update) && !seen.Replaced
		if seen.Opened = seen.Opened || use == tracer.Read; use == tracer.Write || use == tracer.Overwrite || use == tracer.Update {
			o.change(at, seen)
		} else if use == tracer.Connect && seen.First.Exists() && !seen.Changed {
			o.doubt("it talks to " + at)
		}
	case tracer.Execute:
		if seen.Opened = true; seen.First.Exists() {
			o.Programs = append(o.Programs, at)
		}
	case tracer.List:
		o.list(at, seen)
	case tracer.Create, tracer.Symlink:
		seen.Changed = seen.Changed || !disk.StatOf(at).Exists()
	case tracer.Remove:
		o.change(at, seen)
		seen.Replaced, seen.Removed = true, true
	case tracer.HardLink:
		seen.Opened = true
		if to, other := o.walk(access.Other, false); other != nil {
			other.Changed = other.Changed || !disk.StatOf(to).Exists()
		}
	case tracer.Rename:
		if to, other := o.walk(access.Other, false); other != nil && disk.StatOf(at).Exists() {
			o.move(at, to)
		}
	}
}

func (o *Observation) change(at string, seen *Seen) {
	if !seen.Changed && o.Changing != nil {
		o.Changing(at)
	}
	seen.Changed = true
}

// GainsRights reports whether a program would get more than the user has, which it does not while it is observed.
func GainsRights(program string) bool {
	var file unix.Stat_t
	if os.Geteuid() == 0 || unix.Access(program, unix.X_OK) != nil || unix.Stat(program, &file) != nil ||
		file.Mode&unix.S_IFMT != unix.S_IFREG {
		return false
	}
	_, err := unix.Getxattr(program, "security.capability", nil)
	return file.Mode&(unix.S_ISUID|unix.S_ISGID) != 0 || err == nil
}

// walk notes each part of an absolute path, and returns where it ends. That is nil if it leads nowhere, or to what is no file.
func (o *Observation) walk(rest string, follow bool) (string, *Seen) {
	at, settled := "/", true // none of the parents has been changed, so what was found there still holds
	for links := 0; links <= disk.MaxLinks; {
		var name string
		if name, rest, _ = strings.Cut(strings.TrimLeft(rest, "/"), "/"); name == "" {
			return at, o.meet(at)
		}
		next := path.Join(at, name)
		if step.Within(next, "/proc") || step.Within(next, "/sys") || path.Dir(next) == "/dev" && !holdsData(next) {
			o.noteSetting(path.Join(next, rest))
			return "", nil
		}
		seen, last := o.meet(next), strings.Trim(rest, "/") == ""
		stat, target := seen.First, seen.target
		if settled = settled && !seen.Changed; !settled {
			stat, target = inspect(next)
		}
		switch {
		case stat.IsLink() && (follow || !last):
			if links, rest = links+1, target+"/"+rest; path.IsAbs(target) {
				at = "/"
			}
		case last:
			return next, seen
		case stat.IsDir():
			at = next
		default:
			return "", nil
		}
	}
	return "", nil
}

// holdsData reports whether an entry of /dev is a disk, or a directory with files or with links to disks.
func holdsData(at string) bool {
	return at == "/dev/shm" || at == "/dev/disk" || at == "/dev/mapper" || disk.StatOf(at).IsDisk()
}

func (o *Observation) noteSetting(at string) {
	if _, known := o.Settings[at]; known || !step.Within(at, "/sys") && !step.Within(at, "/proc/sys") || step.Within(at, "/proc/sys/kernel/random") {
		return
	}
	if o.Settings == nil {
		o.Settings = map[string]disk.Signature{}
	}
	o.Settings[at] = disk.SignSetting(at)
}

func inspect(at string) (stat disk.Stat, target string) {
	if stat = disk.StatOf(at); stat.IsLink() {
		target, _ = os.Readlink(at) // if it has gone, its stat will differ at the end
	}
	return stat, target
}

func (o *Observation) meet(at string) *Seen {
	seen := o.Files[at]
	if seen == nil {
		seen = new(Seen)
		seen.First, seen.target = inspect(at)
		if o.Files == nil {
			o.Files = map[string]*Seen{}
		}
		o.Files[at] = seen
	}
	return seen
}

func (o *Observation) list(dir string, seen *Seen) {
	if seen.Names != nil || !seen.First.IsDir() && !seen.Changed {
		return
	}
	names, _ := disk.ReadNames(dir) // the command will fail likewise
	seen.Names = append([]string{}, names...)
}

func (o *Observation) move(from, to string) {
	_ = filepath.WalkDir(from, func(below string, _ fs.DirEntry, _ error) error { // what cannot be read moves unseen
		for _, at := range []string{below, to + below[len(from):]} {
			seen := o.meet(at)
			seen.Consulted, seen.Replaced = seen.Consulted || at == below && !seen.Replaced, true
			o.change(at, seen)
			seen.Removed = true
		}
		return nil
	})
}
