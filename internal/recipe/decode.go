package recipe

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// The fewest bytes that each member of a list takes. They bound what a forged count can allocate.
const (
	minReferenceBytes = 6
	minStepBytes      = 4
	minInputBytes     = 2 // a layer, whose path is empty
	minPageRefBytes   = 36
	minSelectionBytes = 3
	minNameBytes      = 2
)

// ErrMalformed reports bytes that are not a sealed recipe, or not a page of one.
var ErrMalformed = errors.New("malformed sealed recipe")

// IsSealed reports whether data begins as a sealed recipe does, of any version.
func IsSealed(data []byte) bool { return bytes.HasPrefix(data, []byte(rootMagic)) }

// DecodeRoot reads what Root.Append writes. It keeps no reference to data.
func DecodeRoot(data []byte) (*Root, error) {
	root, first, err := IndexRoot(data)
	if err == nil {
		root.First = first.Page()
	}
	return root, err
}

// IndexRoot is DecodeRoot that gives the first page as a Table, and leaves Root.First nil.
func IndexRoot(data []byte) (*Root, *Table, error) {
	d := newDecoder(data, rootMagic)
	root := &Root{Outputs: make([]Output, d.count(minNameBytes+minReferenceBytes))}
	for i := 0; i < len(root.Outputs) && d.err == nil; i++ {
		output := &root.Outputs[i]
		output.Name = d.outputName()
		d.require(i == 0 || root.Outputs[i-1].Name < output.Name, "outputs are out of order")
		d.reference(&output.Reference)
	}
	root.Pages = make([]PageRef, d.count(minPageRefBytes))
	for i := range root.Pages {
		root.Pages[i] = PageRef{FirstName: d.stepName(), Steps: int(d.number(maxEncodedSteps)), Ref: d.ref(MaxPageBytes)}
	}
	first := d.body()
	root.Steps = first.Len()
	if d.require(root.Steps > 0 || len(root.Pages) == 0, "the first page is empty"); d.err != nil {
		return nil, nil, d.err
	}
	for i, page := range root.Pages {
		previous := first.Name(first.Len() - 1)
		if i > 0 {
			previous = root.Pages[i-1].FirstName
		}
		root.Steps += page.Steps
		d.require(previous < page.FirstName, "pages are out of order")
		d.require(page.Steps > 0 && int64(page.Steps)*minStepBytes <= page.Size && root.Steps <= maxEncodedSteps, "a page has a wrong number of steps")
	}
	if d.err != nil {
		return nil, nil, d.err
	}
	return root, first, nil
}

// DecodePage reads what Page.Append writes. It keeps no reference to data.
func DecodePage(data []byte) (*Page, error) {
	table, err := IndexPage(data)
	if err != nil {
		return nil, err
	}
	return table.Page(), nil
}

// IndexPage is DecodePage that gives a Table.
func IndexPage(data []byte) (*Table, error) {
	d := newDecoder(data, pageMagic)
	page := d.body()
	if d.require(page.Len() > 0, "a page is empty"); d.err != nil {
		return nil, d.err
	}
	page.head = string(data[:len(data)-len(page.data)])
	return page, nil
}

// A decoder keeps its first error, and gives zero values from then on.
type decoder struct {
	rest       string
	err        error
	version    int64
	selections []Selection // the unused parts of shared allocations
	names      []string
}

func newDecoder(data []byte, magic string) *decoder {
	d := new(decoder)
	if d.require(len(data) <= MaxPageBytes && bytes.HasPrefix(data, []byte(magic)), "it does not begin as one"); d.err != nil {
		return d
	}
	d.rest = string(data[len(magic):])
	if d.version = d.number(1 << 32); d.err == nil && (d.version < firstVersion || d.version > lastVersion) {
		const message = "the recipe was sealed in format %d, and this version of Quarry reads only formats %d to %d"
		d.rest, d.err = "", fmt.Errorf(message, d.version, firstVersion, lastVersion)
	}
	return d
}

func (d *decoder) require(holds bool, otherwise string) {
	if !holds {
		d.fail(otherwise)
	}
}

func (d *decoder) fail(reason string) {
	if d.rest = ""; d.err == nil {
		d.err = fmt.Errorf("%w: %s", ErrMalformed, reason)
	}
}

// body reads the steps and references that end both kinds of blob.
func (d *decoder) body() *Table {
	t := &Table{data: d.rest}
	numbers := d.references(t)
	t.referencesEnd, t.users = t.offset(d), make([]users, len(numbers))
	inputs, previous, needed := int64(d.count(minInputBytes)), "", int64(firstVersion)
	t.steps = make([]tableStep, d.count(minStepBytes))
	t.uses = make([]int32, 0, min(int(inputs), len(t.dependencies)+len(t.steps)))
	for i := 0; i < len(t.steps) && d.err == nil; i++ {
		name := d.stepName()
		d.require(i == 0 || previous < name, "steps are out of order")
		previous = name
		end := t.offset(d)
		command := d.text()
		if !step.EncodedCommand(command).IsPlain() {
			needed = secondVersion
		}
		n := d.number(inputs)
		inputs -= n
		for last := ""; n > 0 && d.err == nil; n-- {
			path, reference := d.text(), d.number(int64(len(numbers))-1)
			if path == content.ImagePath {
				d.require(command != "" && last != path, "a step has an image too many")
				needed = secondVersion
			} else {
				d.require(path == content.LayerPath || CheckPath(path) == nil, "an input has a bad path")
			}
			if d.require(last <= path, "inputs are out of order"); d.err != nil {
				break
			}
			if t.users[reference].end == 0 {
				t.users[reference].first = int32(i)
			}
			if t.users[reference].end = int32(i + 1); numbers[reference] >= 0 {
				t.uses = append(t.uses, numbers[reference])
			}
			last = path
		}
		t.steps[i] = tableStep{name: end - uint32(len(name)), command: end, usesEnd: uint32(len(t.uses))}
	}
	d.require(inputs == 0 && d.rest == "", "it is longer than its steps")
	d.require(d.version == needed, "its format is not the lowest that could hold it")
	return t
}

// references returns the number of each as a dependency, or -1.
func (d *decoder) references(t *Table) []int32 {
	t.references = make([]uint32, d.count(minReferenceBytes))
	t.dependencies = make([]uint32, 0, len(t.references))
	numbers := make([]int32, len(t.references))
	for i := 0; i < len(numbers) && d.err == nil; i++ {
		var r Reference
		t.references[i], numbers[i] = t.offset(d), -1
		if d.reference(&r); r.Step == "" && len(r.Selections) == 0 {
			continue
		}
		numbers[i], t.dependencies = int32(len(t.dependencies)), append(t.dependencies, t.references[i])
		if len(r.Selections) > 0 {
			if t.selecting == nil {
				t.selecting = make([]*Reference, len(numbers))
			}
			t.selecting[numbers[i]] = new(r)
		}
	}
	return numbers
}

func (d *decoder) reference(r *Reference) {
	switch tag := d.number(tagRecipe); tag {
	case tagStep:
		r.Step, r.Output = d.stepName(), d.text()
		d.require(r.Output == step.RemovedOutput || CheckOutputName(r.Output) == nil, "an output has a bad name")
	case tagDirectory:
		r.Content = content.Node{Ref: d.ref(content.MaxDirectoryBytes), Kind: content.KindDirectory}
	case tagRecipe:
		r.Content = content.Node{Ref: d.ref(MaxPageBytes), Kind: content.KindRecipe}
	default:
		r.Content = content.File(d.ref(content.MaxBlobBytes), tag == tagExecutable)
	}
	r.Selections = carve(&d.selections, d.count(minSelectionBytes))
	for i := range r.Selections {
		selection := &r.Selections[i]
		selection.Path = carve(&d.names, d.count(minNameBytes))
		for j := range selection.Path {
			selection.Path[j] = d.text()
			d.require(IsEntryName(selection.Path[j]), "a selection has a bad path")
		}
		if len(selection.Path) == 0 {
			selection.Output = d.outputName()
		}
	}
}

// carve cuts n members off a pool, so that many short slices share one allocation.
func carve[T any](pool *[]T, n int) []T {
	const poolSize = 16
	if n == 0 {
		return nil
	}
	if n > len(*pool) {
		*pool = make([]T, max(n, poolSize))
	}
	cut := (*pool)[:n:n]
	*pool = (*pool)[n:]
	return cut
}

func (d *decoder) stepName() string {
	name := d.text()
	d.require(CheckStepName(step.ShownName(name)) == nil, "a step has a bad name")
	return name
}

func (d *decoder) outputName() string {
	name := d.text()
	d.require(CheckOutputName(name) == nil, "an output has a bad name")
	return name
}

func (d *decoder) ref(maxSize int64) (ref content.Ref) {
	d.rest = d.rest[copy(ref.Digest[:], d.rest):]
	ref.Size = d.number(maxSize)
	return ref
}

func (d *decoder) text() string {
	n := d.count(1)
	text := d.rest[:n]
	d.rest = d.rest[n:]
	return text
}

// count reads the length of a list whose members take at least memberBytes each.
func (d *decoder) count(memberBytes int) int {
	n := int(d.number(MaxPageBytes))
	if n*memberBytes > len(d.rest) {
		d.fail("it is cut short")
		return 0
	}
	return n
}

func uvarint(text string) (value uint64, length int) {
	return binary.Uvarint([]byte(text[:min(len(text), binary.MaxVarintLen64)]))
}

func (d *decoder) number(most int64) int64 {
	if d.rest != "" && int64(d.rest[0]) <= min(most, math.MaxInt8) { // as nearly all are
		value := int64(d.rest[0])
		d.rest = d.rest[1:]
		return value
	}
	value, length := uvarint(d.rest)
	if shortest := length == 1 || length > 1 && d.rest[length-1] != 0; shortest && most >= 0 && value <= uint64(most) {
		d.rest = d.rest[length:]
		return int64(value)
	}
	d.fail("a number is missing or out of range")
	return 0
}
