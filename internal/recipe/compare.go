package recipe

import "github.com/quarrylabs/quarry/internal/content"

// Compare calls same for each step i of t that is step j of other in all but where its dependencies lead: in its name,
// its command, the paths of its inputs, and its plain content. It returns t's Contents, less some or all that other has.
func (t *Table) Compare(other *Table, same func(i, j int)) (own []content.Node) {
	if t.SameShape(other) {
		return t.compareVariants(other, same)
	}
	shared := make([]bool, len(t.references))
	for i, j := 0, 0; i < t.Len() && j < other.Len(); {
		switch name, otherName := t.Name(i), other.Name(j); {
		case name == otherName:
			if t.sameStep(i, other, j, shared) {
				same(i, j)
			}
			i, j = i+1, j+1
		case name < otherName:
			i++
		default:
			j++
		}
	}
	for i, at := range t.references {
		var node content.Node
		if !shared[i] && t.reference(at)[0] != tagStep {
			t.content(at, &node)
			own = append(own, node)
		}
	}
	return own
}

// sameStep marks the references of plain content that it finds in both.
func (t *Table) sameStep(i int, other *Table, j int, shared []bool) bool {
	command, at := t.text(t.steps[i].command)
	otherCommand, otherAt := other.text(other.steps[j].command)
	count, at := t.number(at)
	otherCount, otherAt := other.number(otherAt)
	if count != otherCount {
		return false
	}
	same := command == otherCommand
	for range count {
		var path, otherPath string
		var reference, otherReference uint64
		path, at = t.text(at)
		otherPath, otherAt = other.text(otherAt)
		reference, at = t.number(at)
		otherReference, otherAt = other.number(otherAt)
		plain := t.plainContent(reference)
		if plain != other.plainContent(otherReference) {
			same = false
		} else if same = same && path == otherPath; plain != "" {
			shared[reference] = true
		}
	}
	return same
}

// plainContent returns the encoding of a reference, or "" if it is a dependency.
func (t *Table) plainContent(reference uint64) string {
	data := t.reference(t.references[reference])
	if data[0] == tagStep {
		return ""
	}
	if _, end := numberAt(data, 1+uint32(len(content.Digest{}))); data[end] == 0 {
		return data[:end]
	}
	return ""
}
