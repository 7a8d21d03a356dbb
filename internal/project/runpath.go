package project

// This file makes the programs of a Copy load the libraries that they would in a step. Their run paths begin with
// /build, so each gets its own anew. A variable would also reach every program that they start.

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/gobuild"
	"github.com/quarrylabs/quarry/internal/step"
)

// relocate takes a regular file that has just been written. It changes only one whose run path would miss here.
func (c *Copy) relocate(name string) error {
	file, err := elf.Open(c.inRoot(name))
	if err != nil {
		return nil //nolint:nilerr // It is no binary.
	}
	defer file.Close()
	moved := map[elf.DynTag]string{}
	for _, tag := range []elf.DynTag{elf.DT_RUNPATH, elf.DT_RPATH} {
		lists, _ := file.DynString(tag) // the loader will report any damage
		for _, list := range lists {
			if here, err := c.runPath(name, list); err != nil {
				return err
			} else if here != list {
				moved[tag] = here
			}
		}
	}
	if len(moved) == 0 {
		return nil
	}
	out, err := os.OpenFile(c.inRoot(name), os.O_RDWR, 0)
	if err == nil {
		err = errors.Join(setStrings(file, out, moved), out.Close())
	}
	if err != nil {
		return fmt.Errorf("set the run path of %s: %w", name, err)
	}
	return nil
}

// runPath returns what stands on this machine for a binary's list of directories.
func (c *Copy) runPath(name, list string) (string, error) {
	var entries []string
	for entry := range strings.SplitSeq(list, ":") {
		dir := path.Clean(strings.NewReplacer("${ORIGIN}", path.Dir(name), "$ORIGIN", path.Dir(name)).Replace(entry))
		if c.isGo && step.Within(dir, gobuild.Modules) { // the loader would take the system's in their place
			return "", fmt.Errorf("%s loads libraries from the module's directory %s, which only the cluster has; "+
				"copy that module into the project, and name it in a replace line", path.Base(name), dir)
		} else if step.Within(entry, step.DefaultDir) {
			relative, _ := filepath.Rel(path.Dir(name), dir) // both are absolute
			entries = append(entries, "$ORIGIN/"+relative)
			if !strings.ContainsAny(c.inRoot(dir), ":$") {
				entries = append(entries, c.inRoot(dir)) // for a program that copies itself elsewhere
			}
		} else {
			entries = append(entries, entry)
		}
		if own := c.Locate(dir); step.Within(dir, Sources) && own != c.inRoot(dir) { // it may hold the user's libraries
			if !strings.ContainsAny(own, ":$") { // the loader's list has no escapes
				entries = append(entries, own)
			} else if _, err := os.Stat(own); err == nil {
				return "", fmt.Errorf("libraries cannot be loaded from %s, whose path has a : or a $", own)
			}
		}
	}
	return strings.Join(entries, ":"), nil
}

// setStrings gives entries of a file's dynamic section new texts. A longer one has no room, so it adds a segment with
// the program headers and the table of strings. The headers keep their distance from the start of the file in memory,
// which kernels before 5.18 count on.
func setStrings(file *elf.File, out *os.File, texts map[elf.DynTag]string) error {
	dynamic := file.SectionByType(elf.SHT_DYNAMIC)
	table := file.Sections[dynamic.Link]
	entries, err1 := dynamic.Data()
	names, err2 := table.Data()
	info, err3 := out.Stat()
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}
	w := elfWriter{file: file, out: out, word: 4 * uint64(file.Class)}
	var headers []elf.ProgHeader
	var first *elf.Prog
	added := elf.ProgHeader{Type: elf.PT_LOAD, Flags: elf.PF_R, Align: 1}
	for _, segment := range file.Progs {
		if headers = append(headers, segment.ProgHeader); segment.Type == elf.PT_LOAD {
			if first == nil {
				first = segment
			}
			added.Vaddr, added.Align = max(added.Vaddr, segment.Vaddr+segment.Memsz), max(added.Align, segment.Align)
		}
	}
	if first == nil {
		return errors.New("it has no segment")
	}
	shift := first.Vaddr - first.Off
	added.Vaddr = (max(added.Vaddr, uint64(info.Size())+shift)/added.Align + 1) * added.Align
	added.Off, added.Paddr = added.Vaddr-shift, added.Vaddr
	headersSize := uint64(len(headers)+1) * (8 + 6*w.word)
	values := map[elf.DynTag]uint64{elf.DT_STRTAB: added.Vaddr + headersSize}
	for tag, text := range texts {
		values[tag], names = uint64(len(names)), append(names, text+"\x00"...)
	}
	values[elf.DT_STRSZ] = uint64(len(names))
	added.Filesz, added.Memsz = headersSize+uint64(len(names)), headersSize+uint64(len(names))
	for at := uint64(0); at+2*w.word <= uint64(len(entries)); at += 2 * w.word {
		if value, changes := values[elf.DynTag(w.decode(entries[at:]))]; changes {
			w.putWords(dynamic.Offset+at+w.word, value)
		}
	}
	w.put(added.Off+headersSize, names)
	w.putHeaders(append(headers, added), headersSize)
	sections := w.repeatEnd(uint64(info.Size()), added.Off+added.Filesz)
	w.moveSection(sections, slices.Index(file.Sections, table), values[elf.DT_STRTAB], added.Off+headersSize, uint64(len(names)))
	return w.err
}

// An elfWriter changes a file in place. The offsets are those of elf(5), for either size of word.
type elfWriter struct {
	file *elf.File
	out  *os.File
	word uint64 // in bytes
	err  error
}

func (w *elfWriter) decode(word []byte) uint64 {
	if w.word == 4 {
		return uint64(w.file.ByteOrder.Uint32(word))
	}
	return w.file.ByteOrder.Uint64(word)
}

func (w *elfWriter) put(at uint64, value any) {
	data, err := binary.Append(nil, w.file.ByteOrder, value)
	if err == nil {
		_, err = w.out.WriteAt(data, int64(at))
	}
	w.err = errors.Join(w.err, err)
}

func (w *elfWriter) putWords(at uint64, values ...uint64) {
	for i, value := range values {
		if w.word == 4 {
			w.put(at+uint64(4*i), uint32(value))
		} else {
			w.put(at+uint64(8*i), value)
		}
	}
}

// putHeaders writes the program headers at the start of the last one's segment.
func (w *elfWriter) putHeaders(headers []elf.ProgHeader, size uint64) {
	last := headers[len(headers)-1]
	w.putWords(24+w.word, last.Off)          // e_phoff
	w.put(32+3*w.word, uint16(len(headers))) // e_phnum
	for i, h := range headers {
		if h.Type == elf.PT_PHDR {
			h.Off, h.Vaddr, h.Paddr, h.Filesz, h.Memsz = last.Off, last.Vaddr, last.Paddr, size, size
		}
		at, flagsAt := last.Off+uint64(i)*size/uint64(len(headers)), uint64(4)
		if w.word == 4 {
			flagsAt = 24
		}
		w.put(at, uint32(h.Type))
		w.put(at+flagsAt, uint32(h.Flags))
		w.putWords(at+w.word, h.Off, h.Vaddr, h.Paddr, h.Filesz, h.Memsz)
		w.putWords(at+8+5*w.word, h.Align)
	}
}

// repeatEnd copies the section headers and all that follows them to the new end of the file, and returns their place.
// So what a build has appended is found from the end, from those headers, and at its old offset.
func (w *elfWriter) repeatEnd(oldSize, size uint64) uint64 {
	word := make([]byte, w.word)
	_, err := w.out.ReadAt(word, int64(24+2*w.word)) // e_shoff
	from, to := w.decode(word), (size/w.word+1)*w.word
	if err == nil {
		_, err = io.Copy(io.NewOffsetWriter(w.out, int64(to)), io.NewSectionReader(w.out, int64(from), int64(oldSize-from)))
	}
	w.err = errors.Join(w.err, err)
	w.putWords(24+2*w.word, to)
	return to
}

// moveSection is for debuggers, which go by sections and not by segments.
func (w *elfWriter) moveSection(headers uint64, index int, address, offset, size uint64) {
	w.putWords(headers+uint64(index)*(16+6*w.word)+8+w.word, address, offset, size)
}
