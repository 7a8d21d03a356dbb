// Package state is what "quarry ninja" keeps in a build directory between runs.
//
// Without it a build runs or fetches every edge again.
package state

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
)

// Dir is the directory, in a build directory, that holds all that is Quarry's own.
const Dir = ".quarry"

// The file is the header, a stored as a gob, and an XXH64 of both. Any change to what it holds takes a new header: see releases.go.
const (
	file          = Dir + "/state"
	header        = "quarry ninja state 5\n"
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

	spellings map[string]uint32
}

// Kept is what a State holds beside its files.
type Kept struct {
	Dir       string             // the build directory
	Records   map[string]*Record // by edge
	Tools     map[string]*Tool   // by the command that tried them
	Spellings []string           // of the paths in depfiles
	// Leftovers go by their paths from Dir. They are in ninja's log too, until ninja compacts that.
	Leftovers map[string]Leftover
	// Doubts go by their paths from Dir too. Unobserved is when a build last found that another program had worked there.
	Doubts     map[string]Doubt
	Unobserved int64
	// Parents are the directories that builds made for outputs where the user keeps files too, by their paths from Dir.
	Parents map[string]Parent
	// Times are those with which edges left undeclared files where the user keeps files too, by their paths from Dir.
	Times map[string]int64
	// Replaced are outputs, by their paths from Dir, as they were before a run that ninja would have skipped. An edge that has no record lists each.
	Replaced map[string]Replaced
	// Named are the files that edges use and that may be the generator's, by their paths from Dir.
	Named map[string]Named
	// Began is when building began in Dir, and NinjaEnded when ninja last added to its log.
	Began, NinjaEnded int64
	// Quarantine names the newest of the cluster's rules that no record's entry falls under.
	Quarantine string
	// Manifest is that file's time, and Configured when a build first saw it so. The generator had ended by then.
	Manifest, Configured int64
	// Generated is what the generator's sources were when the manifest was last found up to date.
	Generated Generated
	// Compacted is how many files there were when those of no record were last dropped.
	Compacted int
}

// Generated ties a manifest, by its time, to a hash of the files that it was made from.
type Generated struct {
	Manifest int64
	Sources  uint64
}

// Replaced is what a file held until a time.
type Replaced struct {
	Was   disk.Signature
	Until int64
}

// Named is how a file stood after the last regeneration.
type Named struct {
	Written int64 // the later of its birth and its time
	Times   int   // that the generator's sources name it
}

// A Parent is a directory as a build left it.
type Parent struct {
	Born int64
	Mode uint32
}

// A Leftover is a file that was taken for an unobserved command's.
type Leftover struct {
	Modified int64    // its time then
	Tried    int64    // the time of the manifest, if the generator has written that and not the file; or BeingTried
	Edges    []string // that ninja was running when it was written
	Commands uint64   // a hash of theirs, or 0 if one had changed when the file was found
}

// A Doubt is about a file that may be an unobserved command's, the generator's or the user's.
type Doubt struct {
	Modified int64 // its time when the last build ended
	Tried    bool  // the generator has run without it, or need not
	Slight   bool  // if an edge wrote it, that edge will write undeclared files there again
	Source   bool  // the doubt is settled
	Kept     bool  // and for good, since the user has asked for the file
	Stays    bool  // it is too likely to be the user's to be set aside
}

// BeingTried stands in for the time of a manifest that is about to be regenerated.
const BeingTried = -1

func newKept(dir string) Kept {
	return Kept{
		Dir: dir, Records: map[string]*Record{}, Tools: map[string]*Tool{},
		Leftovers: map[string]Leftover{}, Doubts: map[string]Doubt{}, Parents: map[string]Parent{}, Times: map[string]int64{},
		Named: map[string]Named{}, Replaced: map[string]Replaced{},
	}
}

type stored struct {
	Kept  Kept
	Files disk.Saved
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
	if s.Kept = saved.Kept; len(saved.Files.Parents) <= 2*s.Compacted {
		s.Files, _ = saved.Files.Load(nil)
		return s, nil
	}
	keep := make([]bool, len(saved.Files.Parents))
	s.eachFile(func(id *disk.ID) { keep[*id] = true })
	var renamed []disk.ID // in the same order, so lists stay sorted
	s.Files, renamed = saved.Files.Load(keep)
	s.eachFile(func(id *disk.ID) { *id = renamed[*id] })
	s.Compacted = s.Files.Len()
	return s, nil
}

func (s *State) eachFile(visit func(*disk.ID)) {
	for _, record := range s.Records {
		record.Files(visit)
	}
	for _, tool := range s.Tools {
		tool.Files(visit)
	}
}

func read(name string, into *stored) error {
	data, err := os.ReadFile(name)
	if err != nil {
		return err
	}
	switch end := len(data) - checksumBytes; {
	case end < len(header) || binary.LittleEndian.Uint64(data[end:]) != xxhash.Sum64(data[:end]):
		return fmt.Errorf("%s is damaged", name)
	case formats[string(data[:len(header)])] == nil:
		return fmt.Errorf("%s is from another version of Quarry", name)
	default:
		return formats[string(data[:len(header)])](gob.NewDecoder(bytes.NewReader(data[len(header):end])), into)
	}
}

// Spell returns the indexes of paths in Spellings.
func (s *State) Spell(paths []string) []uint32 {
	if s.spellings == nil {
		s.spellings = make(map[string]uint32, len(s.Spellings))
		for i, spelling := range s.Spellings {
			s.spellings[spelling] = uint32(i)
		}
	}
	indexes := make([]uint32, len(paths))
	for i, spelling := range paths {
		index, known := s.spellings[spelling]
		if !known {
			index = uint32(len(s.Spellings))
			s.Spellings, s.spellings[spelling] = append(s.Spellings, spelling), index
		}
		indexes[i] = index
	}
	return indexes
}

// Save replaces the stored state, if that is behind.
func (s *State) Save() error {
	if !s.Changed && !s.Files.WorthSaving() {
		return nil
	}
	if s.Compacted == 0 {
		s.Compacted = s.Files.Len()
	}
	out := bytes.NewBufferString(header)
	if err := gob.NewEncoder(out).Encode(stored{s.Kept, s.Files.Save()}); err != nil {
		return err
	}
	data := binary.LittleEndian.AppendUint64(out.Bytes(), xxhash.Sum64(out.Bytes()))
	// With no sync, since the checksum finds what a crash leaves.
	name := path.Join(s.Dir, file)
	if err := errors.Join(os.MkdirAll(path.Dir(name), 0o777), os.WriteFile(name+".new", data, 0o666)); err != nil {
		return err
	}
	s.Changed = false
	return os.Rename(name+".new", name)
}
