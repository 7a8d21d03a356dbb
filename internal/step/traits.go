package step

import "encoding/binary"

// MaxReports bounds the reports of one step. The ledger holds their names, and one may be a directory.
const MaxReports = 64

// Traits are the parts of an identity that few steps have. Their zero value is the default.
//
// They are encoded after the Handling, as traitsMark and a text. The default takes no bytes.
type Traits struct {
	Unreproducible bool     // its outputs may differ between runs
	Reports        []Report // sorted by name
	Seals          bool     // it is a sealer: see SealingDir
	Action         *Action  // nil for the step of a recipe
	Fetch          *Fetch   // nil for a step that downloads nothing
}

// A Report is something that is kept of a run, if it is there, whether the run succeeds or fails.
type Report struct {
	Name string
	Path string // clean and relative
}

// traitsMark is a number in a longer form than it needs, so no platform's length begins with it.
const traitsMark = "\x81\x00"

// fetchFollows takes the place of the flag Seals.
const fetchFollows = 2

func (t *Traits) appendTraits(out []byte) []byte {
	if !t.Unreproducible && len(t.Reports) == 0 && !t.Seals && t.Action == nil && t.Fetch == nil {
		return out
	}
	fields := binary.AppendUvarint(appendFlag(nil, t.Unreproducible), uint64(len(t.Reports)))
	for _, report := range t.Reports {
		fields = appendText(appendText(fields, report.Name), report.Path)
	}
	if t.Fetch != nil {
		fields = t.Fetch.append(append(fields, fetchFollows))
	} else if t.Action != nil {
		fields = t.Action.append(appendFlag(fields, t.Seals))
	} else if t.Seals {
		fields = appendFlag(fields, true)
	}
	return appendText(append(out, traitsMark...), string(fields))
}

// core returns e without its Handling and Traits.
func (e EncodedCommand) core() EncodedCommand {
	_, core := e.identified().cut(traitsMark)
	return core
}

func (e EncodedCommand) traitsReader() reader {
	traits, _ := e.identified().cut(traitsMark)
	return reader{rest: string(traits)}
}

func (e EncodedCommand) traits() Traits {
	r := e.traitsReader()
	t := Traits{Unreproducible: r.number() == 1}
	for range min(r.count(), MaxReports) {
		t.Reports = append(t.Reports, Report{r.text(), r.text()})
	}
	if flag := r.number(); flag == fetchFollows {
		t.Fetch = r.fetch()
	} else {
		t.Seals, t.Action = flag == 1, r.action()
	}
	return t
}

// Seals returns that field of e without decoding the rest.
func (e EncodedCommand) Seals() bool { return !e.HasReports() && e.traits().Seals }

// Unreproducible returns that field of e without decoding the rest.
func (e EncodedCommand) Unreproducible() bool {
	r := e.traitsReader()
	return r.number() == 1
}

// HasReports reports whether e declares any. It allocates nothing.
func (e EncodedCommand) HasReports() bool {
	r := e.traitsReader()
	r.number()
	return r.number() > 0
}

// IsPlain reports whether e has the default Handling and Traits.
func (e EncodedCommand) IsPlain() bool { return len(e.core()) == len(e) }
