package placement

import (
	"math/big"
	"math/bits"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
)

// The weight of inputs is their bytes, and fileWeight more for each file.
const (
	fileWeight = 16 << 10
	// largeFile is the size from which a file is followed by its digest.
	largeFile = 128 << 10
	// unknownWeight is assumed of directories until a builder has counted them.
	unknownWeight = 4 << 20
	// heavyWeight is the weight from which a step may wait for a builder that has its inputs.
	heavyWeight = 64 << 20
	// A generator with a habit starts once a builder has what it read before: that takes one part in lazyShare of the
	// time for its tree.
	lazyShare = 32
	// maxRecent bounds the holders of a heavy set of directories that are candidates.
	maxRecent = 32
)

// A File is a step's input or output.
type File = content.Ref

// A part is something that builders hold: a large file, a set of directories, or a lineage. A lineage is
// one step in all commits. Its inputs change little from one to the next, which their digests do not show.
type part struct {
	holders  big.Int    // a bit for each builder
	last     *Builder   // that got it; nil if none has in this epoch
	recent   []*Builder // if it is heavy
	weight   int64      // as last counted; of a lineage, without its large files
	warm     *warmSet   // of a heavy lineage
	bookings []*Booking // of a lineage
	sample   *sample    // of a generator's lineage
}

func (p *Placer) part(key content.Digest) *part {
	if known, found := p.parts.Get(key); found {
		return known
	}
	return p.parts.Add(key, &part{})
}

func (p *part) isOn(b *Builder) bool { return p.holders.Bit(b.bit) == 1 }

func (p *part) heldBy(b *Builder) {
	if p.weight >= heavyWeight && !slices.Contains(p.recent, b) {
		p.recent = append(p.recent[max(len(p.recent)+1-maxRecent, 0):], b)
	}
	p.last = b
	p.holders.SetBit(&p.holders, b.bit, 1)
}

type file struct {
	*part
	weight int64
}

// A Step is a step's inputs, as far as they decide where it should run.
type Step struct {
	inputs      []content.Mount
	key         content.Digest // of its lineage
	lineage     *part
	directories *part  // nil if it has none
	files       []file // those of at least largeFile
	large       int64  // the weight of files
	small       int64  // and of the other files that it names
	lazy        bool   // see lazyShare
	run         int    // its number among those of its warm set, once it has started
}

// Describe looks up a step's inputs, which need not be all of them.
func (p *Placer) Describe(name, command string, inputs []content.Mount) *Step {
	s := &Step{inputs: inputs}
	var directories content.Digest
	var buffer [256]byte
	shape := append(buffer[:0], name...)
	for i := range inputs {
		switch node := &inputs[i].Node; {
		case node.Kind == content.KindDirectory:
			for j := range directories {
				directories[j] += node.Digest[j]
			}
			// Projects share names such as "configure". The length of a listing tells most of them apart.
			shape = append(append(shape, inputs[i].Path...), byte(bits.Len64(uint64(node.Size))))
		case node.Size >= largeFile:
			s.files, s.large = append(s.files, file{p.part(node.Digest), node.Size + fileWeight}), s.large+node.Size+fileWeight
		default:
			s.small += node.Size + fileWeight
		}
	}
	if directories != (content.Digest{}) {
		s.directories, shape = p.part(directories), append(shape, command...)
	}
	s.key = content.Sum(shape)
	s.lineage = p.part(s.key)
	s.lazy = hasReadSet(p.sampleOf(s.lineage))
	return s
}

// rest returns the weight of all inputs but the large files.
func (s *Step) rest() int64 {
	switch {
	case s.directories == nil:
		return s.small
	case s.directories.weight > 0:
		return s.directories.weight + s.small
	case s.lineage.weight > 0:
		return s.lineage.weight
	}
	return unknownWeight + s.small
}

func (s *Step) weight() int64 { return s.large + s.rest() }

// load is what s gives a builder's processors to do, as a weight. Large files count for more, since they will be read.
func (s *Step) load() int64 {
	// Reading them, and storing what is made of them, is taken to cost half of what fetching them does.
	const reading = warmShare / 2
	if s.bulky() { // crowding covers that
		return s.weight()
	}
	return reading*s.large + s.rest()
}

// Heavy reports whether a builder without the inputs would need long to fetch them.
func (s *Step) Heavy() bool { return s.weight() >= heavyWeight }

// bulky reports whether reading its large files will keep a core busy for a while. Of a tree, most may go unread.
func (s *Step) bulky() bool { return s.large >= heavyWeight }

// missing returns the weight of the inputs that b is thought to lack.
func (s *Step) missing(b *Builder) (weight int64) {
	ranIt := s.lineage.isOn(b)
	for _, f := range s.files {
		switch {
		case f.last == nil && ranIt: // it was made before this leader's time
			weight += f.weight / 2
		case !f.isOn(b):
			weight += f.weight
		}
	}
	switch {
	case s.directories != nil && s.directories.isOn(b):
	case s.lineage.warm != nil && s.lazy:
		weight += int64(float64(s.rest()/lazyShare) * s.lineage.warm.viewStaleness(b))
	case s.lineage.warm != nil:
		weight += int64(float64(s.rest()) * s.lineage.warm.staleness(b))
	case !ranIt:
		weight += s.rest()
	}
	return weight
}

func (s *Step) heldBy(b *Builder) {
	for _, f := range s.files {
		f.heldBy(b)
	}
	if s.directories != nil {
		s.directories.heldBy(b)
	}
	s.lineage.holders.SetBit(&s.lineage.holders, b.bit, 1)
	s.lineage.last = b
	if s.lineage.warm != nil && s.Heavy() {
		s.lineage.warm.touch(b)
	}
}

// learn takes a builder's count of all the inputs.
func (s *Step) learn(b *Builder, files, bytes int64) {
	s.lineage.weight = max(bytes+files*fileWeight-s.large, 1)
	if s.directories != nil {
		s.directories.weight = max(s.lineage.weight-s.small, 1)
		s.directories.heldBy(b)
	}
}
