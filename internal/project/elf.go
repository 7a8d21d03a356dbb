package project

// This file gives a binary other run paths.

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"strings"
)

var errNoRoom = errors.New("the build has appended data to it, and it has no room for a longer path; " +
	"give 'quarry init' the option -DCMAKE_BUILD_RPATH_USE_ORIGIN=ON, or link with a run path that begins with $ORIGIN")

// setRunPaths keeps the length of a file to which the build has appended data. A program may find that from either end,
// by a marker or at a known offset.
func setRunPaths(file *elf.File, out *os.File, moves map[elf.DynTag]move) error {
	w := elfWriter{file: file, out: out, word: 4 * uint64(file.Class), dynamic: file.SectionByType(elf.SHT_DYNAMIC)}
	w.table = file.Sections[w.dynamic.Link]
	info, err := out.Stat()
	if err != nil {
		return err
	}
	if w.size = uint64(info.Size()); w.size <= w.ownEnd() {
		w.addSegment(moves)
	} else if !w.usePadding(moves) && !w.overwrite(moves) {
		return errors.Join(w.err, errNoRoom)
	}
	return w.err
}

// An elfWriter changes a file in place. The offsets are those of elf(5), for either size of word.
type elfWriter struct {
	file           *elf.File
	out            *os.File
	word, size     uint64       // in bytes
	dynamic, table *elf.Section // and its strings
	err            error
}

func (w *elfWriter) headerSize() uint64  { return 8 + 6*w.word }
func (w *elfWriter) sectionSize() uint64 { return 16 + 6*w.word }
func (w *elfWriter) headersAt() uint64   { return w.getWord(24 + w.word) }   // e_phoff
func (w *elfWriter) sectionsAt() uint64  { return w.getWord(24 + 2*w.word) } // e_shoff

// parts returns the start and the end of all in the file that its headers tell of.
func (w *elfWriter) parts() (parts [][2]uint64) {
	add := func(at, size uint64) { parts = append(parts, [2]uint64{at, at + size}) }
	add(w.headersAt(), uint64(len(w.file.Progs))*w.headerSize())
	add(w.sectionsAt(), uint64(len(w.file.Sections))*w.sectionSize())
	for _, segment := range w.file.Progs {
		add(segment.Off, segment.Filesz)
	}
	for _, section := range w.file.Sections {
		if section.Type != elf.SHT_NOBITS {
			add(section.Offset, section.FileSize)
		}
	}
	return parts
}

func (w *elfWriter) ownEnd() (end uint64) {
	for _, part := range w.parts() {
		end = max(end, part[1])
	}
	return end
}

// usePadding puts the texts into the rest of a segment's last page, if the linker has left enough of one unused.
// They then lie beyond the section of strings, which the loader knows nothing of.
func (w *elfWriter) usePadding(moves map[elf.DynTag]move) bool {
	const page = 4096 // the least
	for i, segment := range w.file.Progs {
		at, address := segment.Off+segment.Filesz, segment.Vaddr+segment.Filesz
		if segment.Type != elf.PT_LOAD || segment.Flags&elf.PF_R == 0 || segment.Memsz != segment.Filesz ||
			address < w.table.Addr+w.table.Size {
			continue
		}
		texts, values := layOut(moves, address-w.table.Addr)
		size := uint64(len(texts))
		overlaps := func(part [2]uint64) bool { return part[0] < at+size && part[1] > at }
		sharesPage := func(next *elf.Prog) bool { return next.Type == elf.PT_LOAD && next.Vaddr/page == address/page }
		if address%page+size > page || at+size > w.ownEnd() || slices.ContainsFunc(w.parts(), overlaps) ||
			slices.ContainsFunc(w.file.Progs[i+1:], sharesPage) || strings.Trim(string(w.get(at, size)), "\x00") != "" {
			continue
		}
		w.put(at, texts)
		w.putWords(w.headersAt()+uint64(i)*w.headerSize()+4*w.word, segment.Filesz+size, segment.Memsz+size)
		w.putDynamic(values)
		return true
	}
	return false
}

// overwrite puts the short texts in the place of the old ones, if they fit. A linker may have given a name the end of one.
func (w *elfWriter) overwrite(moves map[elf.DynTag]move) bool {
	symbols, err := w.file.DynamicSymbols()
	names, _ := w.file.ImportedLibraries() // the run paths were read in the same way
	own, _ := w.file.DynString(elf.DT_SONAME)
	for _, symbol := range symbols {
		names = append(names, symbol.Name, symbol.Version)
	}
	for _, m := range moves {
		isShared := func(name string) bool { return name != "" && strings.HasSuffix(m.old, name) }
		if err != nil || len(m.short) > len(m.old) || slices.ContainsFunc(slices.Concat(names, own), isShared) {
			return false
		}
	}
	for tag, m := range moves {
		places, _ := w.file.DynValue(tag) // likewise
		for _, at := range places {
			w.put(w.table.Offset+at, []byte(m.short+"\x00"))
		}
	}
	return true
}

// layOut returns the full texts, and the entries of the dynamic section if those lie at an offset among the strings.
func layOut(moves map[elf.DynTag]move, offset uint64) (texts []byte, values map[elf.DynTag]uint64) {
	values = map[elf.DynTag]uint64{}
	for tag, m := range moves {
		values[tag], texts = offset+uint64(len(texts)), append(texts, m.full+"\x00"...)
	}
	values[elf.DT_STRSZ] = offset + uint64(len(texts))
	return texts, values
}

// addSegment adds one with the program headers and a longer table of strings. The headers keep their distance from the
// start of the file in memory, which kernels before 5.18 count on.
func (w *elfWriter) addSegment(moves map[elf.DynTag]move) {
	var headers []elf.ProgHeader
	var first *elf.Prog
	added := elf.ProgHeader{Type: elf.PT_LOAD, Flags: elf.PF_R, Align: 1}
	for _, segment := range w.file.Progs {
		if headers = append(headers, segment.ProgHeader); segment.Type == elf.PT_LOAD {
			if first == nil {
				first = segment
			}
			added.Vaddr, added.Align = max(added.Vaddr, segment.Vaddr+segment.Memsz), max(added.Align, segment.Align)
		}
	}
	if first == nil {
		w.err = errors.New("it has no segment")
		return
	}
	shift := first.Vaddr - first.Off
	added.Vaddr = (max(added.Vaddr, w.size+shift)/added.Align + 1) * added.Align
	added.Off, added.Paddr = added.Vaddr-shift, added.Vaddr
	headersSize := uint64(len(headers)+1) * w.headerSize()
	texts, values := layOut(moves, w.table.Size)
	values[elf.DT_STRTAB] = added.Vaddr + headersSize
	added.Filesz, added.Memsz = headersSize+values[elf.DT_STRSZ], headersSize+values[elf.DT_STRSZ]
	w.putDynamic(values)
	w.put(added.Off+headersSize, append(w.get(w.table.Offset, w.table.Size), texts...))
	w.putHeaders(append(headers, added), headersSize)
	section := w.sectionsAt() + uint64(w.dynamic.Link)*w.sectionSize() // debuggers go by sections, and not by segments
	w.putWords(section+8+w.word, values[elf.DT_STRTAB], added.Off+headersSize, values[elf.DT_STRSZ])
}

func (w *elfWriter) putDynamic(values map[elf.DynTag]uint64) {
	for at := w.dynamic.Offset; at+2*w.word <= w.dynamic.Offset+w.dynamic.Size; at += 2 * w.word {
		if value, changes := values[elf.DynTag(w.getWord(at))]; changes {
			w.putWords(at+w.word, value)
		}
	}
}

func (w *elfWriter) get(at, size uint64) []byte {
	data := make([]byte, size)
	_, err := w.out.ReadAt(data, int64(at))
	w.err = errors.Join(w.err, err)
	return data
}

func (w *elfWriter) getWord(at uint64) uint64 {
	if w.word == 4 {
		return uint64(w.file.ByteOrder.Uint32(w.get(at, 4)))
	}
	return w.file.ByteOrder.Uint64(w.get(at, 8))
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
