package record

import (
	"strings"
	"time"
)

// The states of a Build.
const (
	Accepted  = "accepted"
	Succeeded = "succeeded"
	Failed    = "failed"
	Refused   = "refused"
)

// Output is one output of a build or a step.
type Output struct {
	Digest     string `json:"digest"`
	Size       int64  `json:"size"`
	Kind       string `json:"kind"`
	Executable bool   `json:"executable"`
}

// Outputs are outputs by name.
type Outputs map[string]Output

// Failure says why a build failed.
type Failure struct {
	Name    string `json:"name"`
	Step    string `json:"step"`
	Message string `json:"message"`
}

// Build is the answer of build, wait and cancel.
type Build struct {
	ID         string  `json:"id"`
	State      string  `json:"state"`
	Outputs    Outputs `json:"outputs"`
	Failure    Failure `json:"failure"`
	RetryAfter float64 `json:"retry_after_s"`
}

// Ended reports whether the build has its result.
func (b Build) Ended() bool { return b.State == Succeeded || b.State == Failed }

// Step is a line of steps. A line of trace has only its ID and Outputs.
type Step struct {
	Name     string    `json:"name"`
	ID       string    `json:"id"`
	How      string    `json:"how"`
	Outputs  Outputs   `json:"outputs"`
	Builder  string    `json:"builder"`
	Started  time.Time `json:"started"`
	Recorded time.Time `json:"recorded"`
	Log      string    `json:"log"`
	Reports  Outputs   `json:"reports"`
	Attempts int       `json:"attempts"`
	Flaky    bool      `json:"flaky"`
}

// Digests lists the step's outputs and reports, and its log if it printed anything.
func (s Step) Digests() (all []string) {
	for _, outputs := range []Outputs{s.Outputs, s.Reports} {
		for _, output := range outputs {
			all = append(all, output.Digest)
		}
	}
	if s.Log != "" {
		all = append(all, s.Log)
	}
	return all
}

// Conflict is a line of conflicts.
type Conflict struct {
	ID       string  `json:"id"`
	Recorded Outputs `json:"recorded"`
	Rejected Outputs `json:"rejected"`
}

// StatusAge is a little more than the oldest that an answer of status may be.
const StatusAge = 1100 * time.Millisecond

// Status is the answer of status.
type Status struct {
	Leader        string `json:"leader"`
	Executions    int    `json:"executions"`
	BearsZoneLoss bool   `json:"bears_zone_loss"`
	Protocol      int    `json:"protocol"`
	Nodes         []Node `json:"nodes"`
}

// Node is what status says of one.
type Node struct {
	Name       string `json:"name"`
	Up         bool   `json:"up"`
	Synced     bool   `json:"synced"`
	Problem    string `json:"problem"`
	Protocol   int    `json:"protocol"`
	Executions int    `json:"executions"`
	Cell       int    `json:"cell"`
}

// Node returns the zero Node for one that is not listed.
func (s Status) Node(name string) Node {
	for _, n := range s.Nodes {
		if n.Name == name {
			return n
		}
	}
	return Node{}
}

// Stored is the answer of put.
type Stored struct {
	Reference string `json:"reference"`
}

// Pin is a line of pins.
type Pin struct {
	Name string `json:"name"`
	Lost bool   `json:"lost"`
}

// Listed is a line of builds.
type Listed struct {
	ID    string `json:"id"`
	State string `json:"state"`
	User  string `json:"user"`
}

// Usage is a line of usage.
type Usage struct {
	User        string  `json:"user"`
	Builds      int     `json:"builds"`
	SlotSeconds float64 `json:"slot_seconds"`
}

// Flaky is a line of flaky.
type Flaky struct {
	Name   string `json:"name"`
	Failed int    `json:"failed"`
	Passed int    `json:"passed"`
}

// Action is how a call at a gateway ended.
type Action struct {
	Code     string `json:"code"` // gRPC's
	ExitCode int    `json:"exit_code"`
	Cached   bool   `json:"cached"`
}

// OK is the Code of a call that gave a result.
const OK = "OK"

// Lines decodes what a command printed, up to the first line that is not a T.
func Lines[T any](e Event) ([]T, error) { return decodeAll[T](strings.NewReader(e.Stdout)) }

// Answer is the one object that a command printed, or the zero T.
func Answer[T any](e Event) (answer T) {
	if lines, _ := Lines[T](e); len(lines) == 1 {
		return lines[0]
	}
	return answer
}
