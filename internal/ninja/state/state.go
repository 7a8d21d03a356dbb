// Package state is what "quarry ninja" keeps in a build directory between runs.
//
// Without it every edge is in doubt, and is tried or fetched again.
package state

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/step"
)

// Dir is the directory, in a build directory, that holds all that is Quarry's own.
const Dir = ".quarry"

// The file is the header, a stored as a gob, padding to a word, the lists of its Edges, and an XXH64 of all that.
// Any change to what it holds takes a new header.
const (
	file          = Dir + "/state"
	header        = "quarry ninja state 9\n"
	checksumBytes = 8
)

// IgnoreInGit keeps Dir out of "git status", by which an edge may call the checkout dirty.
func IgnoreInGit(dir string) error {
	const everything = "*\n"
	name := path.Join(dir, Dir, ".gitignore")
	if text, _ := os.ReadFile(name); string(text) == everything {
		return nil
	}
	return errors.Join(os.MkdirAll(path.Dir(name), 0o777), os.WriteFile(name, []byte(everything), 0o666))
}

// A State is not safe for concurrent use.
type State struct {
	Files *disk.Table
	// Changed is set by whoever changes what is in Kept.
	Changed bool
	Kept
}

// Kept is what a State holds beside its files.
type Kept struct {
	Dir     string             // the build directory
	Records map[string]*Record // by edge
	Tools   map[string]*Tool   // by the command that tried them
	// Quarantine names the newest of the cluster's rules that no record's entry falls under.
	Quarantine string
	// Generator has, as its writes, what the generator makes in an emptied build directory. Its Logged is the time of
	// the manifest. It is nil until that has been tried. Before version 8 it had no Command, and so vouches for nothing.
	Generator *Record
	// Findings are what else the generator's last try has shown.
	Findings Findings
	// FirstRun is nil unless release 0.9 was the last to try the generator.
	FirstRun *FirstRun
	// Unseen says that a script has run here and left no record, as under ninja. Its undeclared files may remain.
	Unseen bool
	// Compacted is how many files there were when those of no record were last dropped.
	Compacted int
}

func newKept(dir string) Kept {
	return Kept{Dir: dir, Records: map[string]*Record{}, Tools: map[string]*Tool{}}
}

type stored struct {
	Kept  Kept
	Files disk.Saved
	Edges []storedRecord // in place of Kept.Records
}

// A storedRecord lacks the lists. A gob is slow at arrays, so the Entry is text.
type storedRecord struct {
	Name, Entry string
	Record      Record
}

// Load reads the state of a build directory. With an error it returns an empty one, which is fit for use.
func Load(dir string) (*State, error) {
	s := &State{Files: disk.New(), Kept: newKept(dir)}
	saved := stored{Kept: newKept("")}
	if err := read(path.Join(dir, file), &saved); errors.Is(err, fs.ErrNotExist) || err == nil && saved.Kept.Dir != dir {
		return s, nil
	} else if err != nil {
		return s, err
	}
	if known := &saved.Kept.Findings; known.Variables != nil {
		known.Sufficient, known.Variables, s.Changed = Seal(known.Variables), nil, true
	}
	if s.Kept = saved.Kept; len(saved.Files.Parents) <= 2*s.Compacted {
		s.Files, _ = saved.Files.Load(nil)
		return s, nil
	}
	keep := s.Named(len(saved.Files.Parents))
	var renamed []disk.ID // in the same order, so lists stay sorted
	s.Files, renamed = saved.Files.Load(keep)
	s.eachFile(func(id *disk.ID) { *id = renamed[*id] })
	s.Compacted = s.Files.Len()
	return s, nil
}

// Named says of each of the first IDs whether a record has it.
func (s *State) Named(count int) []bool {
	named := make([]bool, count)
	s.eachFile(func(id *disk.ID) { named[*id] = true })
	return named
}

func (s *State) eachFile(visit func(*disk.ID)) {
	for _, record := range s.Records {
		record.Files(visit)
	}
	for _, tool := range s.Tools {
		tool.Files(visit)
	}
	if s.Generator != nil {
		s.Generator.Files(visit)
	}
}

func read(name string, into *stored) error {
	data, err := os.ReadFile(name)
	if err != nil {
		return err
	}
	end := len(data) - checksumBytes
	if end < len(header) || binary.LittleEndian.Uint64(data[end:]) != xxhash.Sum64(data[:end]) {
		return fmt.Errorf("%s is damaged", name)
	}
	unread := bytes.NewReader(data[len(header):end])
	from := gob.NewDecoder(unread)
	switch strings.TrimPrefix(string(data[:len(header)]), "quarry ninja state ") {
	case "7\n":
		defer doubtVarying(&into.Kept)
		fallthrough
	case "8\n", "9\n":
		if err := from.Decode(into); err != nil {
			return err
		}
		start := end - unread.Len()
		lists := data[start+padding(start):]
		into.Kept.Records = make(map[string]*Record, len(into.Edges))
		for i := range into.Edges {
			edge, r := &into.Edges[i], &into.Edges[i].Record
			copy(r.Entry[:], edge.Entry)
			lists, into.Kept.Records[edge.Name] = cutList(cutList(cutList(lists, &r.Found), &r.Missed), &r.Wrote), r
		}
		return nil
	case "6\n":
		defer doubtVarying(&into.Kept)
		return from.Decode(into)
	case "3\n", "4\n", "5\n":
		defer keepOnlyWrites(&into.Kept)
		return from.Decode(into)
	case "1\n":
		return readCreated(from, into)
	}
	return fmt.Errorf("%s is from another version of Quarry", name)
}

// doubtVarying takes back the excuse that earlier releases had for each output which differs from run to run.
func doubtVarying(kept *Kept) {
	for _, r := range kept.Records {
		if strings.HasSuffix(r.Unverified, " differs from run to run") {
			r.Basis = Basis{Read: uint64(disk.Unknown), At: r.Committed}
		}
	}
}

// keepOnlyWrites puts the edges of an earlier release in doubt. Where Varies is now, that marked its guesses.
func keepOnlyWrites(kept *Kept) {
	clear(kept.Tools)
	for name, old := range kept.Records {
		guessed := func(w Write) bool { return w.Varies || old.Keeps }
		kept.Records[name] = &Record{Wrote: slices.DeleteFunc(old.Wrote, guessed)}
	}
}

// readCreated takes from the first version's state the files that edges created, and that are as they left them.
func readCreated(from *gob.Decoder, into *stored) error {
	var old struct {
		Dir     string
		Adopted map[string]bool
		Written map[string]struct {
			Edge    string
			Stat    struct{ Size, Modified int64 }
			Created bool
		}
	}
	err := from.Decode(&old)
	files, records := disk.New(), into.Kept.Records
	for name, w := range old.Written {
		id := files.Resolve(disk.Root, name, false, nil)
		if now := files.Stat(id); w.Created && !old.Adopted[name] && now.Size == w.Stat.Size &&
			now.Modified == w.Stat.Modified {
			r := cmp.Or(records[w.Edge], new(Record))
			r.Wrote, records[w.Edge] = append(r.Wrote, Write{File: id, After: files.Sign(id, disk.Bytes)}), r
			r.SortWrites()
		}
	}
	into.Kept.Dir, into.Files = files.Path(files.Resolve(disk.Root, old.Dir, true, nil)), files.Save()
	return err
}

// Save replaces the stored state, if that is behind.
func (s *State) Save() error {
	if !s.Changed && !s.Files.WorthSaving() {
		return nil
	}
	if s.Compacted == 0 {
		s.Compacted = s.Files.Len()
	}
	// With no sync, since the checksum finds what a crash leaves.
	name := path.Join(s.Dir, file)
	if err := os.MkdirAll(path.Dir(name), 0o777); err != nil {
		return err
	}
	out, err := os.Create(name + ".new")
	if err != nil {
		return err
	} else if err := errors.Join(s.write(out), out.Close()); err != nil {
		return err
	}
	s.Changed = false
	return os.Rename(name+".new", name)
}

func (s *State) write(file io.Writer) error {
	saved := stored{s.Kept, s.Files.Save(), make([]storedRecord, 0, len(s.Records))}
	saved.Kept.Records = nil
	for name, r := range s.Records {
		bare := *r
		bare.Entry, bare.Found, bare.Missed, bare.Wrote = step.ID{}, nil, nil, nil
		saved.Edges = append(saved.Edges, storedRecord{name, string(r.Entry[:]), bare})
	}
	head := bytes.NewBufferString(header)
	if err := gob.NewEncoder(head).Encode(saved); err != nil {
		return err
	}
	head.Write(make([]byte, padding(head.Len())))
	hash := xxhash.New()
	out := bufio.NewWriterSize(io.MultiWriter(file, hash), 256<<10)
	_, _ = head.WriteTo(out) // out keeps the error
	for _, edge := range saved.Edges {
		r := s.Records[edge.Name]
		writeList(out, r.Found)
		writeList(out, r.Missed)
		writeList(out, r.Wrote)
	}
	if err := out.Flush(); err != nil {
		return err
	}
	return binary.Write(file, binary.LittleEndian, hash.Sum64())
}
