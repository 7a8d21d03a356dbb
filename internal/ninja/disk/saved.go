package disk

import (
	"errors"
	"strings"
	"unsafe"

	"github.com/quarrylabs/quarry/internal/content"
)

// Packed is a slice of values with no pointers, which gob copies as they lie in memory.
type Packed[T any] []T

// GobEncode implements gob.GobEncoder.
func (p Packed[T]) GobEncode() ([]byte, error) { return p.bytes(), nil }

// GobDecode implements gob.GobDecoder.
func (p *Packed[T]) GobDecode(data []byte) error {
	*p = make([]T, len(data)/int(unsafe.Sizeof(*new(T))))
	if copy(p.bytes(), data) != len(data) {
		return errors.New("a list is cut short")
	}
	return nil
}

func (p Packed[T]) bytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(p))), len(p)*int(unsafe.Sizeof(*new(T))))
}

// Saved is a Table as it is stored.
type Saved struct {
	Names   string // of each ID, with a slash after each
	Parents Packed[ID]
	Absent  Packed[bool] // from its parent as Found has that
	Found   Packed[savedFile]
	Mounts  Packed[uint64] // of each in Found
	Boot    Signature      // in which those ids hold; Absent in the state of an earlier release
}

type savedFile struct {
	id     ID
	hashed bool
	stat   Stat
	digest content.Digest
}

// Save returns all that can be trusted in a later build.
func (t *Table) Save() Saved {
	var names strings.Builder
	t.effort = 0
	s := Saved{Parents: make([]ID, len(t.files)), Absent: make([]bool, len(t.files)), Boot: Boot()}
	for id := range t.files {
		f := &t.files[id]
		names.WriteString(f.name)
		names.WriteByte('/')
		parent := t.files[f.parent].found
		s.Parents[id], s.Absent[id] = f.parent, f.found == nil && parent != nil && f.absentIn == parent.version
		if f.found != nil && !f.racy && f.lasting {
			s.Mounts = append(s.Mounts, f.mount)
			s.Found = append(s.Found, savedFile{ID(id), f.node.Kind == content.KindFile && f.node.Size == f.stat.Size, f.stat, f.node.Digest})
		}
	}
	s.Names = names.String()
	return s
}

// Load returns the Table that was saved. If keep is not nil it has only those IDs and their parents,
// and renamed gives the new ID of each.
func (s *Saved) Load(keep []bool) (_ *Table, renamed []ID) {
	const savedVersion = 1
	t := &Table{files: make([]file, 0, len(s.Parents)), children: make(map[child]ID, len(s.Parents)), epoch: 1, versions: savedVersion, trusted: map[uint64]bool{}}
	for id := len(keep) - 1; id >= 0; id-- {
		keep[s.Parents[id]] = keep[s.Parents[id]] || keep[id] || id == 0
	}
	renamed = make([]ID, len(s.Parents))
	names := s.Names
	for id, parent := range s.Parents {
		f := file{child: child{parent: renamed[parent]}}
		if f.name, names, _ = strings.Cut(names, "/"); keep != nil && !keep[id] {
			continue
		}
		if s.Absent[id] {
			f.absentIn = savedVersion
		}
		renamed[id] = ID(len(t.files))
		t.files, t.children[f.child] = append(t.files, f), renamed[id]
	}
	if s.Boot == Absent || s.Boot != Boot() {
		return t, renamed
	}
	for i, saved := range s.Found {
		if keep == nil || keep[saved.id] {
			f := &found{stat: saved.stat, mount: s.Mounts[i], lasting: true, hashed: saved.hashed, version: savedVersion}
			if t.files[renamed[saved.id]].found = f; saved.hashed {
				f.node = content.File(content.Ref{Digest: saved.digest, Size: saved.stat.Size}, saved.stat.Mode&0o100 != 0)
			}
		}
	}
	return t, renamed
}
