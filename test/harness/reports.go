package harness

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
)

// An Output is a build's or a step's output.
type Output struct {
	Digest     string
	Size       int64
	Kind       string
	Executable bool
}

// A Build is what "build" and "wait" print.
type Build struct {
	ID, State   string
	Outputs     map[string]Output
	Failure     struct{ Name, Step, Message string }
	RetryAfterS int `json:"retry_after_s"`
}

// A StepLine is a line of "steps".
type StepLine struct {
	Name, ID, How, Builder string
	Outputs                map[string]Output
	Started, Recorded      time.Time
	Log                    string
	Reports                map[string]Output
	Flaky                  bool
	Attempts               int
	LogLost                bool              `json:"log_lost"`
	LostOutputs            map[string]Output `json:"lost_outputs"`
	MaybeUnreached         bool              `json:"maybe_unreached"`
}

// An Entry is a line of "trace".
type Entry struct {
	ID      string
	Outputs map[string]Output
}

// A Conflict is a line of "conflicts".
type Conflict struct {
	ID                 string
	Recorded, Rejected map[string]Output
}

// Status is what "status" prints.
type Status struct {
	Leader        string
	Nodes         []NodeStatus
	Bears         string
	BearsZoneLoss bool `json:"bears_zone_loss"`
	Executions    int
	Protocol      int
}

// NodeStatus is one node in a Status.
type NodeStatus struct {
	Cell              int
	Name, Role, State string
	Zone, Problem     string
	Up, Synced        bool
	Slots, Executions int
	Protocol          int
}

// Node returns the status of the named node, or the zero value.
func (s Status) Node(name string) NodeStatus {
	for _, node := range s.Nodes {
		if node.Name == name {
			return node
		}
	}
	return NodeStatus{}
}

// Decode reads standard output, which must be one JSON value and nothing else.
func Decode[T any](t testing.TB, result Result) T {
	t.Helper()
	var value T
	if err := json.Unmarshal([]byte(result.Stdout), &value); err != nil {
		t.Fatalf("%q printed %q: %v", result.Argv[1:], result.Stdout, err)
	}
	return value
}

// DecodeLines reads standard output, which must be one JSON value a line.
func DecodeLines[T any](t testing.TB, result Result) []T {
	t.Helper()
	var values []T
	for line := range strings.Lines(result.Stdout) {
		values = append(values, Decode[T](t, Result{Argv: result.Argv, Stdout: line}))
	}
	return values
}
