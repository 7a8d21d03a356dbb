package tracer

import (
	"bytes"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// maxLinks is how many links the kernel follows in one look-up.
const maxLinks = 40

// An ending is where a path leads, as far as the system decides that.
type ending struct {
	where       region
	path        string
	follow      bool
	throughProc bool // it may lead elsewhere next time
}

type region uint8

const (
	nowhere  region = iota // the system lacks it, or it is no file
	nameless               // an open file that has been deleted
	inSystem
	beyond
)

// walk follows an absolute path for as long as it stays in the system, whose links may lead out of it.
func (t *trace) walk(rest string, follow bool) ending {
	end := ending{follow: follow || strings.HasSuffix(rest, "/")}
	at := "" // holds no link
	for links := 0; rest != "" && links <= maxLinks; {
		name, after := rest[1:], ""
		if slash := strings.IndexByte(name, '/'); slash >= 0 {
			name, after = name[:slash], name[slash:]
		}
		rest = after
		inProc := strings.HasPrefix(at, "/proc/")
		if name == ".." {
			if inProc {
				t.doubt("it climbed out of a directory of /proc")
			}
			at = at[:max(strings.LastIndexByte(at, '/'), 0)]
			continue
		} else if name == "" || name == "." {
			continue
		}
		next := at + "/" + name
		var target string
		switch last := rest == "" && !end.follow; {
		case slices.Contains(t.Own, next) || t.Bare && at == "" && name != "dev" && name != "proc":
			end.where, end.path = beyond, next+rest
			return end
		case t.leadsToOwn(next) || at == "/proc":
		case inProc && !last && isProcLink(at, name):
			if end.throughProc = true; t.late { // where the link led is no longer known
				if rest != "" { // or else to a file that was looked at when it was opened
					t.hinder()
				}
				return end
			}
			found, where := t.procLink(t.procPath(next), rest != "")
			if target = string(found); where != beyond {
				end.where = where
				return end
			}
		case inProc:
		default:
			found := t.entry(next)
			if t.Bare && at == "/dev" && !found.exists { // the user's machine has more there
				end.where, end.path = beyond, next
				return end
			}
			t.conduct.Terminal = t.conduct.Terminal || next == "/dev/pts/ptmx"
			if next == SharedMemory {
				t.record(Access{Kind: Look, Path: next})
			}
			// The image decides what its own directories lack, but not what these do.
			if !found.exists && (at == "" || at == "/etc" || t.leadsToOwn(at)) {
				end.where, end.path = beyond, next+rest
			}
			if !found.exists {
				return end
			} else if !last {
				target = found.target
			}
		}
		if target == "" {
			at = next
			continue
		}
		if links++; target[0] == '/' {
			at, rest = "", target+rest
		} else {
			rest = "/" + target + rest
		}
	}
	switch {
	case rest != "": // too many links
	case at == "":
		end.where, end.path = beyond, "/"
	case t.leadsToOwn(at) || at == Processors || t.Bare && at != "/dev/null":
		end.where, end.path = beyond, at
	default:
		end.where, end.path = inSystem, at
		if !strings.HasPrefix(at, "/proc/") {
			t.find(at)
		}
	}
	return end
}

// leadsToOwn reports whether one of the step's own directories lies below dir.
func (t *trace) leadsToOwn(dir string) bool {
	for _, own := range t.Own {
		if len(own) > len(dir) && own[len(dir)] == '/' && own[:len(dir)] == dir {
			return true
		}
	}
	return false
}

// isProcLink tells the entries of /proc that lead out of it.
func isProcLink(dir, name string) bool {
	parent := path.Base(dir)
	return name == "cwd" || name == "root" || name == "exe" || parent == "fd" || parent == "map_files"
}

// procPath turns a path of the step's /proc into one of ours.
func (t *trace) procPath(name string) string {
	caller := t.caller()
	process, rest, _ := strings.Cut(strings.TrimPrefix(name, "/proc/"), "/")
	if process != "self" && process != "thread-self" {
		return caller + "/root" + name
	}
	if task, ok := strings.CutPrefix(rest, "task/"); ok {
		return caller + "/root/proc/" + task
	}
	return caller + "/" + rest
}

func (t *trace) caller() string { return "/proc/" + strconv.Itoa(int(t.now.thread)) }

// procLink reads a link of our /proc. If the region is beyond, the result is a path of the step's, valid until the next link is read.
func (t *trace) procLink(link string, asDirectory bool) ([]byte, region) {
	n, err := unix.Readlink(link, t.target[:])
	if err == unix.ENOENT || err == nil && t.target[0] != '/' { // no such descriptor, or a pipe or the like
		return nil, nowhere
	} else if err != nil {
		t.doubt("a descriptor or a working directory could not be examined: " + err.Error())
		return nil, nowhere
	}
	target, inside := bytes.CutPrefix(t.target[:n], []byte(t.Root))
	deleted := bytes.HasSuffix(target, []byte(" (deleted)")) && !t.isNamed(link, string(target))
	switch {
	case deleted && !asDirectory:
		return nil, nameless
	case deleted || !inside:
		t.doubt("it looked into a directory that has no name")
		return nil, nowhere
	case len(target) == 0:
		return []byte("/"), beyond
	default:
		return target, beyond
	}
}

// isNamed reports whether a link of our /proc leads to what the step has at a path. A real name can end as a deleted file's does.
func (t *trace) isNamed(link, name string) bool {
	var open, named unix.Stat_t
	err := unix.Stat(link, &open)
	if err == nil {
		err = unix.Lstat(t.caller()+"/root"+name, &named)
	}
	if err != nil && err != unix.ENOENT && err != unix.ENOTDIR {
		t.doubt("a file that may have been deleted could not be examined: " + err.Error())
	}
	return err == nil && open.Dev == named.Dev && open.Ino == named.Ino
}

// appendAbsolute appends name, after the path of the caller's directory dir if it is relative.
func (t *trace) appendAbsolute(to []byte, dir int32, name []byte) ([]byte, bool) {
	if len(name) > 0 && name[0] == '/' {
		return append(to, name...), true
	}
	if dir == unix.AT_FDCWD && t.streak.dir != nil {
		return appendBelow(to, t.streak.dir, name), true
	}
	link := "/cwd"
	if dir != unix.AT_FDCWD {
		link = "/fd/" + strconv.Itoa(int(dir))
	}
	start, where := t.procLink(t.caller()+link, len(name) > 0)
	switch {
	case where == nameless:
		return append(to, "/proc/self"+link...), true
	case where != beyond:
		return to, false
	case dir == unix.AT_FDCWD:
		t.streak.rememberDir(start)
	}
	return appendBelow(to, start, name), true
}

func appendBelow(to, dir, name []byte) []byte {
	if to = append(to, dir...); len(name) > 0 && len(dir) > 1 {
		to = append(to, '/')
	}
	return append(to, name...)
}
