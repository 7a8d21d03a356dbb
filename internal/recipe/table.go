package recipe

import (
	"iter"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Table is a page that has been checked, and is read in place. It is immutable. Unlike a Page,
// it is little larger than its blob, and leaves the garbage collector next to nothing to scan.
// The strings that it gives keep the whole of it alive.
//
// A dependency is a reference that has to be followed: any but plain content. They are numbered from 0.
type Table struct {
	data         string
	references   []uint32 // where each begins in data, or past its end in own
	dependencies []uint32
	selecting    []*Reference // by dependency, if any has selections
	steps        []tableStep
	uses         []int32

	// See vary.go.
	head          string // what the blob has before data; "" in a recipe's first page
	referencesEnd uint32
	users         []users // by reference
	base          *Table  // of a variant
	own           string
}

type tableStep struct{ name, command, usesEnd uint32 }

// Len returns the number of steps.
func (t *Table) Len() int { return len(t.steps) }

// Name returns the name of a step.
func (t *Table) Name(i int) string { return t.data[t.steps[i].name:t.steps[i].command] }

// Find returns the index of the step with that name.
func (t *Table) Find(name string) (i int, found bool) {
	return sort.Find(len(t.steps), func(i int) int { return strings.Compare(name, t.Name(i)) })
}

// Command returns the command of a step, or "" if it only merges its inputs.
func (t *Table) Command(i int) step.EncodedCommand {
	command, _ := t.text(t.steps[i].command)
	return step.EncodedCommand(command)
}

// Inputs counts those of a step.
func (t *Table) Inputs(i int) int {
	_, at := t.text(t.steps[i].command)
	count, _ := t.number(at)
	return int(count)
}

// Dependencies returns how many there are, and how often the steps use them in all.
func (t *Table) Dependencies() (distinct, uses int) { return len(t.dependencies), len(t.uses) }

// Uses returns the dependencies of a step, in the order of its inputs.
func (t *Table) Uses(i int) []int32 {
	if i == 0 {
		return t.uses[:t.steps[0].usesEnd]
	}
	return t.uses[t.steps[i-1].usesEnd:t.steps[i].usesEnd]
}

// Selecting returns a dependency if it has selections, and otherwise nil.
func (t *Table) Selecting(dependency int32) *Reference {
	if t.selecting == nil {
		return nil
	}
	return t.selecting[dependency]
}

// Source returns the step and the output that a dependency without selections names.
func (t *Table) Source(dependency int32) (name, output string) {
	name, at := t.text(t.dependencies[dependency] + 1)
	output, _ = t.text(at)
	return name, output
}

// Dependency returns any dependency as a Reference.
func (t *Table) Dependency(dependency int32) *Reference {
	if r := t.Selecting(dependency); r != nil {
		return r
	}
	r := new(Reference)
	r.Step, r.Output = t.Source(dependency)
	return r
}

// AppendMounts appends the inputs of a step. values has what each of its Uses gives.
// Where that is nil, so is the mount's Node zero.
func (t *Table) AppendMounts(mounts []content.Mount, i int, values []*content.Node) []content.Mount {
	_, at := t.text(t.steps[i].command)
	count, at := t.number(at)
	mounts = slices.Grow(mounts, int(count))
	for range count {
		var path string
		var reference uint64
		path, at = t.text(at)
		reference, at = t.number(at)
		mounts = append(mounts, content.Mount{Path: path})
		if node := &mounts[len(mounts)-1].Node; !t.content(t.references[reference], node) {
			if *node = (content.Node{}); values[0] != nil {
				*node = *values[0]
			}
			values = values[1:]
		}
	}
	return mounts
}

// Contents yields the sealed content that references start at.
func (t *Table) Contents() iter.Seq[content.Node] {
	return func(yield func(content.Node) bool) {
		for _, at := range t.references {
			var node content.Node
			if t.content(at, &node); node.Kind != 0 && !yield(node) {
				return
			}
		}
	}
}

// Bytes estimates the memory that t takes.
func (t *Table) Bytes() int64 {
	const selectingBytes = 200
	return int64(len(t.data) + len(t.own) + 20*len(t.references) + 12*len(t.steps) + 4*cap(t.uses) +
		selectingBytes*len(t.selecting))
}

// Page returns t as a Page.
func (t *Table) Page() *Page {
	page := &Page{Steps: make([]Step, len(t.steps)), References: make([]Reference, len(t.references))}
	d := &decoder{rest: t.data}
	for i := range d.count(minReferenceBytes) {
		d.reference(&page.References[i])
		t.content(t.references[i], &page.References[i].Content)
	}
	inputs := make([]Input, d.count(minInputBytes))
	for i := range d.count(minStepBytes) {
		s := &page.Steps[i]
		s.Name, s.Command = d.text(), step.EncodedCommand(d.text())
		n := d.count(minInputBytes)
		s.Inputs, inputs = inputs[:n:n], inputs[n:]
		for j := range s.Inputs {
			s.Inputs[j] = Input{Path: d.text(), Reference: int32(d.number(MaxPageBytes))}
		}
	}
	return page
}

// content reads what the reference at an offset starts at, unless that is a step, and says whether it is all of it.
func (t *Table) content(at uint32, node *content.Node) (plain bool) {
	data := t.reference(at)
	if data[0] == tagStep {
		return false
	}
	node.Kind, node.Executable = kindOf(data[0]), data[0] == tagExecutable
	size, end := numberAt(data, 1+uint32(copy(node.Digest[:], data[1:])))
	node.Size = int64(size)
	return data[end] == 0
}

// reference returns text that begins with the reference at an offset.
func (t *Table) reference(at uint32) string {
	if int(at) < len(t.data) {
		return t.data[at:]
	}
	return t.own[int(at)-len(t.data):]
}

func (t *Table) offset(d *decoder) uint32 { return uint32(len(t.data) - len(d.rest)) }

func (t *Table) text(at uint32) (text string, next uint32) {
	length, at := t.number(at)
	return t.data[at : at+uint32(length)], at + uint32(length)
}

func (t *Table) number(at uint32) (value uint64, next uint32) { return numberAt(t.data, at) }

func numberAt(data string, at uint32) (value uint64, next uint32) {
	if first := data[at]; first <= math.MaxInt8 { // as nearly all are
		return uint64(first), at + 1
	}
	value, length := uvarint(data[at:])
	return value, at + uint32(length)
}

func kindOf(tag byte) content.Kind {
	switch tag {
	case tagDirectory:
		return content.KindDirectory
	case tagRecipe:
		return content.KindRecipe
	}
	return content.KindFile
}
