// Package record runs the quarry command and keeps what it was sent and what it answered, one JSON line an event.
package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// Version is the format of an Event, and of the workload that it describes.
const Version = 4

// Op says what an event is: a quarry command by its name, or something that the harness did or saw.
type Op string

// The kinds of event.
const (
	OpBuild     Op = "build"
	OpWait      Op = "wait"
	OpCancel    Op = "cancel"
	OpSteps     Op = "steps"
	OpTrace     Op = "trace"
	OpConflicts Op = "conflicts"
	OpCat       Op = "cat"
	OpStatus    Op = "status"
	OpCluster   Op = "cluster"
	OpPut       Op = "put"
	OpPin       Op = "pin" // Subject is what is pinned, and Args begins with the name
	OpUnpin     Op = "unpin"
	OpPins      Op = "pins"
	OpBuilds    Op = "builds"
	OpUsage     Op = "usage"
	OpFlaky     Op = "flaky"
	OpBazelrc   Op = "bazelrc"
	OpLookUp    Op = "look-up" // at a gateway, as are the next five
	OpExecute   Op = "execute"
	OpResume    Op = "resume" // a client starts an action at one gateway, and waits for it at the next
	OpUpload    Op = "upload"
	OpRead      Op = "read"    // of the digest Subject. Like cat, it exits with 1 if that is missing
	OpForge     Op = "forge"   // a client offers a result of its own
	OpRun       Op = "run"     // a step's process was seen on the builder Site: Args names its job and the step
	OpVoid      Op = "void"    // the builder Site said that it held up a run of the step Subject
	OpCount     Op = "count"   // the builders started Runs processes on Slots, without a fault
	OpOutage    Op = "outage"  // a stretch of faults beyond the bounds: Subject is the role that was short
	OpMishap    Op = "mishap"  // the faults may have cost the builder Subject its steps, while the builders in Args were sound
	OpDamage    Op = "damage"  // copies of the blob Subject were harmed in the bucket: Args has how, and which
	OpFault     Op = "fault"   // Args names it, and Subject is the role of its victim
	OpProblem   Op = "problem" // what the faults saw break: Subject is the Promise, and Stderr the evidence
)

// Words among the Args of a fault, by which the judge goes.
const (
	Notice   = "sigterm" // once for all builders that were told to leave together
	Starving = "starve"  // then come the builders
	Choking  = "choke"   // the same, but their steps were spared
	Upgrade  = "upgrade" // the last nodes went on to the next release
)

// Exit codes of quarry, and Hung for a command that was killed when patience ran out.
const (
	ExitFailed      = 1
	ExitUsage       = 2
	ExitUnreachable = 69
	ExitOverloaded  = 75
	Hung            = -2
)

// AllEntries is the subject of a trace command that lists the whole trace.
const AllEntries = "--all"

// AllBuilds is the subject of a builds command that lists them all.
const AllBuilds = "--limit=0"

// Event is one line of a record.
type Event struct {
	Version int       `json:"version"`
	Op      Op        `json:"op"`
	Subject string    `json:"subject,omitempty"` // the build, step or digest that was asked about
	Site    string    `json:"site,omitempty"`
	Args    []string  `json:"args,omitempty"`
	Start   time.Time `json:"start"`
	End     time.Time `json:"end"`
	Final   bool      `json:"final,omitempty"` // asked after the faults
	Exit    int       `json:"exit"`
	Stdout  string    `json:"stdout,omitempty"`
	Stderr  string    `json:"stderr,omitempty"`

	Job   *workload.Job            `json:"job,omitempty"`   // what build submitted
	Files map[string]workload.File `json:"files,omitempty"` // what -o wrote, or a gateway gave or took, by path
	Blob  *workload.File           `json:"blob,omitempty"`  // what cat printed

	Reports map[string]workload.File `json:"reports,omitempty"` // what --reports wrote, by path
	Runs    int                      `json:"runs,omitempty"`
	Slots   int                      `json:"slots,omitempty"`
	Spared  bool                     `json:"spared,omitempty"` // a damage left a good copy
}

// Took is how long the event lasted.
func (e Event) Took() time.Duration { return e.End.Sub(e.Start) }

// Log appends events to a file. It is safe for concurrent use.
type Log struct {
	mu   sync.Mutex
	file *os.File
	err  error
}

// Append opens the record at path, and creates it if there is none.
func Append(path string) (*Log, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	return &Log{file: file}, nil
}

// Add writes one event. Close reports a failure.
func (l *Log) Add(e Event) {
	e.Version = Version
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err == nil {
		l.err = json.NewEncoder(l.file).Encode(e)
	}
}

// Events reads back the whole record.
func (l *Log) Events() ([]Event, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return nil, l.err
	}
	return Read(l.file.Name())
}

// Close closes the file, and reports any event that could not be written.
func (l *Log) Close() error { return errors.Join(l.err, l.file.Close()) }

// Read returns the events of the record at path.
func Read(path string) ([]Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	events, err := decodeAll[Event](file)
	if err != nil {
		return nil, fmt.Errorf("%s: event %d: %w", path, len(events)+1, err)
	}
	for i, e := range events {
		if e.Version != Version {
			return nil, fmt.Errorf("%s: event %d has version %d, and this program reads %d", path, i+1, e.Version, Version)
		}
	}
	return events, nil
}

// decodeAll returns the JSON values in r, up to the first bad one.
func decodeAll[T any](r io.Reader) ([]T, error) {
	var all []T
	for decoder := json.NewDecoder(r); ; {
		var value T
		if err := decoder.Decode(&value); errors.Is(err, io.EOF) {
			return all, nil
		} else if err != nil {
			return all, err
		}
		all = append(all, value)
	}
}
