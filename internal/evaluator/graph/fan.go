package graph

import (
	"encoding/binary"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// Most steps of a large build are like the compiles of one library: one step needs them all, and they need the same
// few others. Builds share a fan for each such set, and so come to its members without a visit to any.
//
// A fan says only what the members' pages remember: if the recipe has these pages, and these sources give these values,
// then the members have these identities on this image. A graph checks each of those conditions, and then judges each
// member's result as it would after a visit. A member that it cannot take so is left to the walk, so a fan can only
// save work. Queries use none. See journal/fans.md.
//
// A fan is immutable but for its atomic fields, and points into no page.
type fan struct {
	pages    []fanPage
	sources  []source
	members  []member
	platform string
	image    content.Digest
	weight   int64

	stale  atomic.Bool                 // the pages may know better by now
	shared atomic.Pointer[sharedGroup] // while builds wait for members
	hits   atomic.Pointer[fanHits]
}

// leastFan is the fewest dependencies that are worth a fan.
const leastFan = 4

// A fanPage is a page that has members, or steps that were found unfit to be.
type fanPage struct {
	number, steps uint32
	digest        content.Digest
}

// A member is a step with a command, of which the fan's step takes an output whole.
type member struct {
	resolution *resolution
	name       string
	at         position
	dependency int32 // on the page of the fan's step
	place      uint8 // among the fan's dependencies, and in its group
}

// nodeBelow returns a node that only names the member, as one that parent needs.
func (m *member) nodeBelow(parent *node) *node {
	return &node{in: parent.in, at: m.at, name: m.name, kind: commandNode, parent: parent}
}

// A source is a step that members need, with what it gave them.
type source struct {
	name, output string
	selections   []recipe.Selection // only of paths
	at           position           // where it was
	value        content.Node
	neededBy     int // a member
}

// fanKey names the fan of the dependencies of a step from a place on.
func fanKey(page *Page, index uint32, from int) content.Digest {
	const spread = 0x9e3779b97f4a7c15
	key, which := page.ref.Digest, uint64(index)<<32|uint64(from/step.GroupSize)
	binary.BigEndian.PutUint64(key[:], binary.BigEndian.Uint64(key[:])^which*spread)
	return key
}

func (in *instance) pageDigest(number uint32) (digest content.Digest, steps int) {
	if number == 0 {
		return in.first.ref.Digest, in.first.Len()
	}
	ref := &in.root.Pages[number-1]
	return ref.Digest, ref.Steps
}

// fits reports whether a recipe has the fan's pages in their places.
func (f *fan) fits(in *instance) bool {
	for i := range f.pages {
		p := &f.pages[i]
		if int(p.number) >= len(in.pages) {
			return false
		}
		if digest, steps := in.pageDigest(p.number); digest != p.digest || steps != int(p.steps) {
			return false
		}
	}
	return true
}

// A fanDraft is the room in which a graph makes one fan after another. It gives up many of them.
type fanDraft struct {
	members []member
	sources []source
	places  map[[2]uint32]int
}

// mostDraftSources keeps a draft quick to empty.
const mostDraftSources = 1024

// A fanMaker reads a fan from the pages. It changes nothing that the graph has come to.
type fanMaker struct {
	*fan
	recipes *recipes
	in      *instance
	places  map[[2]uint32]int // of the sources, by page and dependency
	uses    int               // of sources
	// A bit for the start of each member's identity, which spares nearly all a search for their twins.
	seen [64]uint64
}

// makeFan returns nil unless the pages remember all members, with the same sources. A walk then makes them do so.
// It makes none of a page that no other build has had, since most of those serve one commit.
func (r *recipes) makeFan(in *instance, p *pageState, uses []int32) *fan {
	if !p.isShared() {
		return nil
	}
	draft := r.turn.draft
	m := fanMaker{fan: &fan{members: draft.members, sources: draft.sources}, recipes: r, in: in, places: draft.places}
	defer func() {
		if r.turn.draft = (fanDraft{}); len(m.sources) <= mostDraftSources {
			clear(m.places)
			r.turn.draft = fanDraft{m.members[:0], m.sources[:0], m.places}
		}
	}()
	for place, dependency := range uses {
		if p.Selecting(dependency) != nil {
			continue
		}
		name, _ := p.Source(dependency)
		at, found := m.locate(unpack(p.positions[dependency].Load()), name)
		if !found || !m.consider(member{name: name, at: at, dependency: dependency, place: uint8(place)}) {
			return nil
		}
		// Steps with many sources of their own, such as libraries, are better served by their own fans.
		if len(m.sources) > max(m.uses/2, step.GroupSize) && len(m.members) > 1 {
			return (&fan{pages: m.pages}).seal()
		}
	}
	if len(m.sources) > max(m.uses/2, 2*len(m.members)) {
		return (&fan{pages: m.pages}).seal()
	}
	made := &fan{pages: m.pages, platform: m.platform, image: m.image}
	made.members, made.sources = append(made.members, m.members...), append(made.sources, m.sources...)
	return made.seal()
}

func (m *fanMaker) locate(likely position, name string) (at position, found bool) {
	r, in := m.recipes, m.in
	if at = likely; r.isAt(in, at, name) {
		return at, true
	}
	if at = (position{in.last.page, in.last.index + 1}); !r.isAt(in, at, name) {
		if at, found = r.find(in, name); !found {
			return at, false
		}
	}
	in.last = at
	return at, true
}

// consider adds a step, if it is fit to be a member. It returns false if its page does not say enough.
func (m *fanMaker) consider(candidate member) bool {
	at := candidate.at
	page := &m.in.pages[at.page]
	if !slices.ContainsFunc(m.pages, func(p fanPage) bool { return p.number == at.page }) {
		if !page.isShared() {
			return false
		}
		m.pages = append(m.pages, fanPage{at.page, uint32(page.Len()), page.ref.Digest})
	}
	page.noteBegun()
	command, visit := page.Command(int(at.index)), page.visits[at.index].Load()
	switch {
	case command == "" || step.IsSealerName(candidate.name) || visit == nil && command.HasWorkspace():
		return true
	case visit == nil:
		return false
	case visit.resolution.workspace != nil || slices.ContainsFunc(page.Uses(int(at.index)), page.opens):
		return true
	}
	r := visit.resolution
	platform, _ := command.Placement()
	if len(m.members) == 0 {
		m.platform, m.image = platform, r.image
	}
	isTwin := func(other member) bool { return other.resolution.id == r.id }
	word, bit := &m.seen[r.id[0]%64], uint64(1)<<(r.id[1]%64)
	if platform != m.platform || *word&bit != 0 && slices.ContainsFunc(m.members, isTwin) {
		return true
	}
	*word |= bit
	if r.image != m.image || !m.addSources(at, page.Page, visit) {
		return false
	}
	candidate.resolution = r
	m.members = append(m.members, candidate)
	return true
}

// opens reports whether a dependency leads into another recipe.
func (p *Page) opens(dependency int32) bool {
	reference := p.Selecting(dependency)
	return reference != nil &&
		slices.ContainsFunc(reference.Selections, func(s recipe.Selection) bool { return len(s.Path) == 0 })
}

// addSources reports whether the next member's visit agrees with the sources so far.
func (m *fanMaker) addSources(at position, page *Page, visit *lastVisit) bool {
	uses := page.Uses(int(at.index))
	for i, dependency := range uses {
		s, key := source{value: *visit.inputs[i], neededBy: len(m.members)}, [2]uint32{at.page, uint32(dependency)}
		if place, known := m.places[key]; known && m.sources[place].value == s.value {
			continue
		}
		if reference := page.Selecting(dependency); reference == nil {
			s.name, s.output = page.Source(dependency)
		} else if s.name, s.output, s.selections = reference.Step, reference.Output, reference.Selections; s.name == "" {
			continue // a path in sealed content gives the same to every build
		}
		_, disagrees := m.places[key]
		var found bool
		if s.at, found = m.locate(unpack(page.positions[dependency].Load()), s.name); disagrees || !found {
			return false
		}
		if m.places == nil {
			m.places = map[[2]uint32]int{}
		}
		m.places[key], m.sources = len(m.sources), append(m.sources, s)
	}
	m.uses += len(uses)
	return true
}

// seal gives the fan texts of its own, and its weight.
func (f *fan) seal() *fan {
	const fanBytes, pageBytes, memberBytes, sourceBytes, selectionBytes = 400, 40, 48, 160, 64
	size, selections := 0, 0
	f.eachText(func(text *string) { size += len(*text) })
	for i := range f.sources {
		s := &f.sources[i]
		s.selections = slices.Clone(s.selections)
		for j := range s.selections {
			s.selections[j].Path = slices.Clone(s.selections[j].Path)
			selections += len(s.selections[j].Path)
		}
	}
	var all strings.Builder
	all.Grow(size)
	f.eachText(func(text *string) {
		all.WriteString(*text)
		*text = all.String()[all.Len()-len(*text):]
	})
	f.weight = int64(fanBytes + size + pageBytes*len(f.pages) + sourceBytes*len(f.sources) +
		(memberBytes+fanHitBytes+resolutionBytes)*len(f.members) + selectionBytes*selections)
	return f
}

func (f *fan) eachText(visit func(*string)) {
	visit(&f.platform)
	for i := range f.members {
		visit(&f.members[i].name)
	}
	for i := range f.sources {
		s := &f.sources[i]
		visit(&s.name)
		visit(&s.output)
		visit(&s.value.Target)
		for _, selection := range s.selections {
			for j := range selection.Path {
				visit(&selection.Path[j])
			}
		}
	}
}

// prefetch is Page.prefetch for the members' results.
func (f *fan) prefetch() {
	sum := 0
	for i := range f.members {
		r := f.members[i].resolution
		entry := &r.first.Entry
		sum += int(r.image[0]) + int(r.id[0])
		if r.result.Load() == &r.first {
			sum += int(entry.Index) + len(entry.Outputs) + int(entry.Reports.Size) + int(r.first.bulk)
		}
	}
	runtime.KeepAlive(sum)
}
