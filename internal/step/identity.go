package step

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
)

const identityDomain = "quarry step 1\n"

// An ID is the identity of a resolved step. It is written as a digest.
type ID = content.Digest

// Identify returns the identity of running command on an input tree and a system image.
func Identify(command EncodedCommand, tree, image content.Digest) ID {
	if fetch := command.Fetch(); fetch != nil {
		return fetch.identify(image)
	}
	var scratch [512]byte
	text := append(scratch[:0], identityDomain...)
	text = append(append(text, tree[:]...), image[:]...)
	return content.Sum(append(text, command.identified()...))
}

// A Task is a resolved step: all that a builder needs in order to run it.
type Task struct {
	ID      ID
	Name    string // in the first build that wanted it; for people only
	Route   string // to its recipe, in that build: see FullName
	Command EncodedCommand
	Image   content.Digest
	Inputs  []content.Mount // before merging, so that the merged directories need not be stored
	// Generation leads from what Identify gives to ID: see InGeneration.
	Generation uint32
	// Rerun asks for a run although the trace has an entry, and for a comparison with it.
	Rerun bool
	// Tentative is set on a rerun for bytes that may yet turn up. Unless it gives the same result, it records nothing and fails nobody.
	Tentative bool
	// Against is the entry that a rerun is compared with, if that is another identity's.
	Against ID
	// Families are those of a workspace step, in one of which its result is filed.
	Families []content.Digest
	// Nice is how far the process gives way to others. The lease sets it.
	Nice int
	// SetAside is the memory that is reserved for the run. The lease sets it.
	SetAside int64
	// Guessed says that the run gives its memory up to any other. The lease sets it.
	Guessed bool
	// Unhurried lets the result wait a moment for others. The lease sets it.
	Unhurried bool
	// Sample has what a generator like this has written and read, or nothing. The lease sets it.
	Sample []content.Mount
	// Usual is how long the same step has run in earlier commits, or 0. The lease sets it.
	Usual time.Duration
	// FetchFrom has the prefixes below which a fetch may ask. The lease sets it.
	FetchFrom []string

	label atomic.Pointer[Label]
}

// FullName is what a step is known by from one commit to the next. Its name alone would not do, since every recipe
// may have a step "test". The route says how a build comes to the step's recipe, and is empty for the build's own.
func FullName(route, name string) string {
	if route == "" {
		return name
	}
	return route + "^" + name
}

// Namesakes knows which names occur with several routes in a list of steps.
type Namesakes struct {
	routes map[string]string
	shared map[string]bool
}

// Add takes a step of the list.
func (n *Namesakes) Add(route, name string) {
	if n.routes == nil {
		n.routes, n.shared = map[string]string{}, map[string]bool{}
	}
	if other, some := n.routes[name]; some && other != route {
		n.shared[name] = true
	}
	n.routes[name] = route
}

// Shown returns a step's name, or its full name if another of the list has that name too.
func (n *Namesakes) Shown(route, name string) string {
	if n.shared[name] {
		return FullName(route, name)
	}
	return name
}

// A Label is the little of a task that is worth keeping once it has run.
type Label struct {
	ID          ID
	Name, Route string
}

// Label returns the same to all builds that share the task.
func (t *Task) Label() *Label {
	if t.label.Load() == nil {
		t.label.Store(&Label{t.ID, t.Name, t.Route})
	}
	return t.label.Load()
}

// An Entry is the trace's record of one successful attempt. It is immutable.
type Entry struct {
	ID       ID
	Outputs  []content.Entry // sorted by name
	Log      content.Ref     // what the process printed; zero if nothing. A workspace step's is generalised: see Spellings
	Observed content.Ref     // a workspace step's observe.Record; zero for others
	Builder  string
	Started  time.Time
	Recorded time.Time
	Ticks    Ticks  // when it was recorded, by no clock
	Index    uint64 // its place in the ledger, which orders it against builds
	// FailedRuns is how many earlier runs of the step had failed. It is never compared.
	FailedRuns int
	// FailedAttempts are those runs, oldest first. An entry from before protocol 11 has none.
	FailedAttempts []FailedAttempt
	// Reports is a directory that holds the run's reports by name, or zero if the step declares none.
	Reports        content.Ref
	Unreproducible bool // as the step's command says
	// Backdate, unless it is 0, is the period with which its run has stamped its blobs, in place of its own.
	Backdate content.Period
}

// Admits reports whether another run's outputs are no conflict with the entry, which keeps its own in any case.
func (e *Entry) Admits(outputs []content.Entry) bool {
	return e.Unreproducible || slices.Equal(e.Outputs, outputs)
}

// A Conflict is a result that differed from the trace, and was rejected.
type Conflict struct {
	ID                 ID
	Recorded, Rejected []content.Entry
	Builder            string // of the rejected result
	RecordedBuilder    string
	RecordedAt         time.Time // when its run started
	RejectedAt         time.Time // likewise; zero if unknown
	Step, Build        string    // whom a rerun was for; each may be empty
}
