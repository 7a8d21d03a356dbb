// Package disk remembers what is at the paths that a build's edges have looked at.
//
// A Table answers from memory until [Table.Rescan], and then asks the disk again, once for each
// path that is wanted. It hashes a file again only if its inode, size or times have changed, and
// looks for an absent file again only if its directory has. What it saves for a later build keeps
// the invariant of [filetree.StatCache].
package disk

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/ninja/parallel"
)

// An ID stands for an absolute path whose parents are no links.
type ID uint32

// Root is the ID of /.
const Root ID = 0

// MaxLinks is how many links Linux follows in one look-up.
const MaxLinks = 40

// missesPerListing is how many names are sought in a directory before reading it all is cheaper.
const missesPerListing = 16

// filesPerBatch lets the processors share a large directory.
const filesPerBatch = 128

// Effort is counted in bytes hashed. Some files change in every build, and a little work is quicker done again than saved.
const lookEffort, effortWorthSaving = 2 << 10, 16 << 20

// A Table is not safe for concurrent use.
type Table struct {
	files    []file
	children map[child]ID
	epoch    uint32 // counts the rescans
	effort   int64
	versions uint32 // counts the states in which directories have been

	ahead    []answer        // by ID, during ExamineAll
	resolved map[child]ID    // the directories that paths led to, since anything may have changed
	trusted  map[uint64]bool // by mount: its files' times tell of every change
}

type child struct {
	parent ID
	name   string
}

type file struct {
	child
	epoch    uint32 // in which it was last examined
	absentIn uint32 // the version of its parent that lacked it
	refused  bool   // it counts as absent only because the look at it failed, as in a directory that the user may not enter
	*found          // nil if it is absent
}

type found struct {
	stat    Stat
	mount   uint64
	racy    bool // it may change again and keep its stat
	lasting bool // a later build may go by its stat
	hashed  bool
	node    content.Node // no Kind if it is no content, or cannot be read
	bytes   Signature    // once it is wanted
	version uint32

	attributes    int64 // a hash of the extended ones
	hasAttributes bool

	sought int
	names  map[string]bool // of a directory, in lower case, since a file system may ignore case
}

// New returns an empty Table.
func New() *Table {
	return &Table{files: make([]file, 1), children: map[child]ID{}, epoch: 1, versions: 1, trusted: map[uint64]bool{}}
}

// Len returns a number that is above every ID.
func (t *Table) Len() int { return len(t.files) }

// WorthSaving reports whether it has learnt much since it was loaded or saved.
func (t *Table) WorthSaving() bool { return t.effort >= effortWorthSaving }

// Rescan has every later answer come from the disk as it is by then.
func (t *Table) Rescan() { t.epoch, t.resolved = t.epoch+1, nil }

// Child returns the ID of a name in a directory.
func (t *Table) Child(dir ID, name string) ID {
	id, known := t.children[child{dir, name}]
	if !known {
		c := child{dir, strings.Clone(name)}
		id = ID(len(t.files))
		t.files, t.children[c] = append(t.files, file{child: c}), id
	}
	return id
}

// Below returns the ID of a clean path that leads down from dir through no link.
func (t *Table) Below(dir ID, path string) ID {
	for name := range strings.SplitSeq(path, "/") {
		if name != "" {
			dir = t.Child(dir, name)
		}
	}
	return dir
}

// Parent returns the directory that holds id. The root is its own.
func (t *Table) Parent(id ID) ID { return t.files[id].parent }

// Name returns the last part of the path.
func (t *Table) Name(id ID) string { return t.files[id].name }

// Path returns what id stands for.
func (t *Table) Path(id ID) string {
	if id == Root {
		return "/"
	}
	return string(t.appendPath(make([]byte, 0, 256), id))
}

func (t *Table) appendPath(path []byte, id ID) []byte {
	if id == Root {
		return path
	}
	return append(append(t.appendPath(path, t.Parent(id)), '/'), t.Name(id)...)
}

// Within reports whether id is dir or lies below it.
func (t *Table) Within(id, dir ID) bool {
	for id > dir { // a parent is always older
		id = t.Parent(id)
	}
	return id == dir
}

// Stat returns what is at id, without following a link.
func (t *Table) Stat(id ID) Stat {
	if f := t.examine(id); f != nil {
		return f.stat
	}
	return Stat{}
}

// Refused reports whether nobody can tell if there is a file at id. Its Stat is then that of no file.
func (t *Table) Refused(id ID) bool { return t.examine(id) == nil && t.files[id].refused }

// Refresh is Rescan for one file that the caller has just changed.
func (t *Table) Refresh(id ID) {
	t.files[id].epoch, t.resolved = t.epoch, nil
	t.update(id)
	if parent := t.files[t.Parent(id)].found; parent != nil {
		parent.names, parent.sought = nil, 0
	}
}

func (t *Table) examine(id ID) *found {
	f := &t.files[id]
	if f.epoch == t.epoch {
		return f.found
	}
	if f.epoch = t.epoch; id == Root {
		return t.update(id)
	}
	switch parent := t.examine(f.parent); {
	case parent == nil || !parent.stat.IsDir():
		f.found, f.absentIn, f.refused = nil, 0, parent == nil && t.files[f.parent].refused
	case f.found == nil && f.absentIn == parent.version:
	case f.found == nil && !f.refused && t.lacks(f.parent, f.name) || t.update(id) == nil && !f.refused:
		if f.absentIn = parent.version; parent.lasting {
			t.effort += lookEffort
		}
	}
	return f.found
}

// lacks reports whether the names of a directory show that it has no such entry.
func (t *Table) lacks(dir ID, name string) bool {
	f := t.files[dir].found
	if f.sought++; f.sought == missesPerListing {
		if names, err := ReadNames(t.Path(dir)); err == nil {
			f.names = make(map[string]bool, len(names))
			for _, name := range names {
				f.names[strings.ToLower(name)] = true
			}
		}
	}
	return f.names != nil && !f.names[strings.ToLower(name)]
}

// An answer is what the disk said of a path, at some time after it was asked.
type answer struct {
	asked int64
	stat  Stat
	mount uint64
	err   error
}

func (t *Table) ask(id ID) answer {
	a := answer{asked: CoarseNow()}
	a.stat, a.mount, a.err = statOnMount(unix.AT_FDCWD, t.Path(id))
	return a
}

// ExamineAll asks on all processors about the wanted files, by ID, that were there when they were last seen.
func (t *Table) ExamineAll(wanted []bool) {
	var ids []ID
	for id := range wanted {
		if f := &t.files[id]; wanted[id] && f.epoch != t.epoch && f.found != nil {
			ids = append(ids, ID(id))
		}
	}
	if ids == nil {
		return
	}
	t.ahead = make([]answer, len(t.files))
	siblings := map[ID][]ID{}
	for _, id := range ids {
		siblings[t.Parent(id)] = append(siblings[t.Parent(id)], id)
	}
	var batches [][]ID
	for _, all := range siblings {
		batches = slices.AppendSeq(batches, slices.Chunk(all, filesPerBatch))
	}
	parallel.For(len(batches), func(i int) { t.askAhead(batches[i]) })
	for _, id := range ids {
		t.examine(id)
	}
	t.ahead = nil
}

// askAhead takes files of one directory, and has the kernel follow the path to that only once.
func (t *Table) askAhead(ids []ID) {
	asked := CoarseNow()
	dir, err := unix.Open(t.Path(t.Parent(ids[0])), unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil { // each is then asked about by itself
		return
	}
	defer unix.Close(dir)
	for _, id := range ids {
		a := &t.ahead[id]
		a.stat, a.mount, a.err = statOnMount(dir, cmp.Or(t.Name(id), "."))
		a.asked = asked
	}
}

func (t *Table) update(id ID) *found {
	var a answer
	if int(id) < len(t.ahead) {
		a = t.ahead[id]
	}
	if a.asked == 0 {
		a = t.ask(id)
	}
	f, stat, mount, now, err := &t.files[id], a.stat, a.mount, a.asked, a.err
	f.refused = err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENOTDIR) && !errors.Is(err, unix.ENAMETOOLONG)
	switch {
	case !stat.Exists():
		f.found, f.absentIn = nil, 0
	case f.found == nil || f.stat != stat || f.mount != mount || f.racy:
		t.versions++
		f.found = &found{stat: stat, mount: mount, racy: stat.isRacy(now), lasting: !stat.IsLink() && t.trusts(mount, id), version: t.versions}
	}
	return f.found
}

// trusts takes a mount, and a file on it that is no link.
func (t *Table) trusts(mount uint64, id ID) bool {
	trusted, known := t.trusted[mount]
	if !known && mount != 0 {
		var system unix.Statfs_t
		trusted = unix.Statfs(t.Path(id), &system) == nil && filetree.DatesEveryWrite(&system)
		t.trusted[mount] = trusted
	}
	return trusted
}

// Resolve follows a path from dir as the kernel does, and calls visit, if that is set, with all that
// it passes. Past an absent directory it goes by the spelling alone.
func (t *Table) Resolve(dir ID, path string, follow bool, visit func(ID)) ID {
	if slash := strings.LastIndexByte(path, '/'); slash > 0 && visit == nil {
		way := child{dir, path[:slash+1]}
		end, known := t.resolved[way]
		if !known {
			if end = t.walk(dir, way.name, true, nil); t.resolved == nil {
				t.resolved = map[child]ID{}
			}
			t.resolved[way] = end
		}
		dir, path = end, path[slash+1:]
	}
	return t.walk(dir, path, follow, visit)
}

func (t *Table) walk(dir ID, path string, follow bool, visit func(ID)) ID {
	if strings.HasPrefix(path, "/") {
		dir = Root
	}
	for links := 0; path != ""; {
		var name string
		switch name, path, _ = strings.Cut(path, "/"); name {
		case "", ".":
			continue
		case "..":
			dir = t.Parent(dir)
			continue
		}
		next := t.Child(dir, name)
		if visit != nil {
			visit(next)
		}
		if path == "" && !follow || !t.Stat(next).IsLink() || links == MaxLinks {
			dir = next
			continue
		}
		target := t.Node(next).Target
		if links, path = links+1, target+"/"+path; strings.HasPrefix(target, "/") {
			dir = Root
		}
	}
	return dir
}

// ReadNames returns the sorted names in a directory.
func ReadNames(dir string) ([]string, error) {
	file, err := os.OpenFile(dir, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	names, err := file.Readdirnames(0)
	slices.Sort(names)
	return names, err
}

// RegularFiles returns the names of those in a directory, without a call for each.
func RegularFiles(dir string) map[string]bool {
	entries, _ := os.ReadDir(dir) // the caller asks about the rest
	regular := make(map[string]bool, len(entries))
	for _, entry := range entries {
		regular[entry.Name()] = entry.Type().IsRegular()
	}
	return regular
}
