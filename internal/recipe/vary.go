package recipe

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
)

// An edit to a source changes one reference of a page and nothing else. Such a page is a variant: it shares the bytes
// and the index of the page that was read in full, and holds only the references that differ. Invariant: a variant
// answers every call as the Table that IndexPage gives for its bytes. See journal/page-variants.md.

// Vary is IndexPage for data that differs from t only in a little plain content. For any other data it returns nil.
func (t *Table) Vary(data []byte) *Table {
	if t.head == "" || len(t.references) == 0 || len(data) > MaxPageBytes {
		return nil
	}
	base := t
	if t.base != nil {
		base = t.base
	}
	take := func(text string) bool {
		same := len(data) >= len(text) && string(data[:len(text)]) == text
		if same {
			data = data[len(text):]
		}
		return same
	}
	if !take(base.head) || !take(base.data[:base.references[0]]) {
		return nil
	}
	references := slices.Clone(base.references)
	var own []byte
	for i := range references {
		if take(base.data[base.references[i]:base.referenceEnd(i)]) {
			continue
		}
		length := plainLength(data)
		if length == 0 || base.plainContent(uint64(i)) == "" {
			return nil
		}
		references[i], own, data = uint32(len(base.data)+len(own)), append(own, data[:length]...), data[length:]
	}
	if string(data) != base.data[base.referencesEnd:] {
		return nil
	}
	variant := *base
	variant.base, variant.references, variant.own = base, references, string(own)
	return &variant
}

// plainLength returns that of the reference with which data begins, or 0 unless it is sound and of plain content.
func plainLength(data []byte) int {
	const longest = 1 + len(content.Digest{}) + 8 + 1
	d, r := decoder{rest: string(data[:min(len(data), longest)])}, Reference{}
	if d.reference(&r); d.err != nil || r.Step != "" || len(r.Selections) > 0 {
		return 0
	}
	return min(len(data), longest) - len(d.rest)
}

func (t *Table) referenceEnd(i int) uint32 {
	if i+1 < len(t.references) {
		return t.references[i+1]
	}
	return t.referencesEnd
}

// SameShape reports whether two tables are known to differ in nothing but plain content.
func (t *Table) SameShape(other *Table) bool {
	return t.Len() > 0 && other.Len() > 0 && &t.steps[0] == &other.steps[0]
}

// users are the steps from the first that takes a reference, and before end.
type users struct{ first, end int32 }

// compareVariants is Compare for tables of the same shape. It looks only at the steps that may take what differs.
func (t *Table) compareVariants(other *Table, same func(i, j int)) (own []content.Node) {
	// The ranges of users that begin at each step, less those that end.
	open := append(make([]int32, 0, 256), make([]int32, t.Len()+1)...)
	differs := append(make([]bool, 0, 1024), make([]bool, len(t.references))...)
	for i, at := range t.references {
		if at == other.references[i] && int(at) < len(t.data) || t.plainContent(uint64(i)) == other.plainContent(uint64(i)) {
			continue
		}
		own, differs[i] = append(own, content.Node{}), true
		t.content(at, &own[len(own)-1])
		open[t.users[i].first]++
		open[t.users[i].end]--
	}
	for i, ranges := 0, int32(0); i < t.Len(); i++ {
		if ranges += open[i]; ranges == 0 || !t.takesAny(i, differs) {
			same(i, i)
		}
	}
	return own
}

// takesAny reports whether an input of step i is one of some references.
func (t *Table) takesAny(i int, references []bool) bool {
	_, at := t.text(t.steps[i].command)
	count, at := t.number(at)
	for range count {
		var reference uint64
		_, at = t.text(at)
		if reference, at = t.number(at); references[reference] {
			return true
		}
	}
	return false
}
