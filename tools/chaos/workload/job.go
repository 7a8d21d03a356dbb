// Package workload makes the recipes of the load, and knows without running them what each must give.
// Their steps need only sh and coreutils.
//
// These are the main kinds of recipe, and Shape has the others:
//
//   - tree: Three nested generators, six compiles and a link. Neighbouring builds share compiles. The checker computes every byte
//     itself.
//   - witness: A step whose five outputs carry a random tag, a generator, and three compilers that log when they started and what
//     they read. If it ever runs twice, the results differ.
//   - flawed: A tree with one more step, which brings about one of nine named failures, or never ends.
//
// Several users submit them, with and without --detach and --key. They repeat keys, cancel, supersede, and use
// --check. Sources are deleted as soon as build returns. After the faults, run kills a minority of the schedulers and
// one cache node, and asks the rest about every build again.
package workload

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"time"
	"unicode/utf8"
)

// Shape is a family of recipes.
type Shape string

// The shapes.
const (
	Tree     Shape = "tree"     // deterministic: compiles and a link below three generators
	Witness  Shape = "witness"  // random outputs, and a compiler that logs when it started and what it saw
	Nap      Shape = "nap"      // one step that holds a slot for NapSeconds
	Bulk     Shape = "bulk"     // one step with an output of up to 3 MB
	Many     Shape = "many"     // one step whose output is a directory of hundreds of files
	Fan      Shape = "fan"      // Revision steps that can all start at once, and one that joins their outputs
	Long     Shape = "long"     // a Fan whose steps each hold a slot for LongSeconds
	Careless Shape = "careless" // a Fan whose steps write for seconds, and exit with 0 whatever became of the writes
	Heavy    Shape = "heavy"    // one step with a large source, a large output and many small ones
	Coin     Shape = "coin"     // a test that fails by chance, with attempts and a report
	Rooted   Shape = "rooted"   // two steps on an image that put has stored
	Observed Shape = "observed" // a workspace generator, and a step on a source that it did not read
	Timed    Shape = "timed"    // Revision steps that take Seconds, and whose processes can be told apart
	Fetching Shape = "fetching" // a fetch from the Mirror, whose first URL is a bad one, and a step that uses it
	Probing  Shape = "probing"  // one step that passes over its own time limits, and says whether any passed
)

// Job is one submission. Jobs of one Run and Shape with near Revisions share steps.
type Job struct {
	Run      string `json:"run"` // keeps loads on one cluster apart
	Shape    Shape  `json:"shape"`
	Revision int    `json:"revision"`
	Flaw     string `json:"flaw,omitempty"` // the failure that an extra step brings about, one of Flaws
	Endless  bool   `json:"endless,omitempty"`
	Varying  bool   `json:"varying,omitempty"` // the steps of a Witness say that they are not reproducible

	Reference string `json:"reference,omitempty"` // the image of a Rooted job; without one, it is stored first
	Seconds   int    `json:"seconds,omitempty"`   // that each step of a Timed job takes
	Mebibytes int    `json:"mebibytes,omitempty"` // and asks for
	InTurn    bool   `json:"in_turn,omitempty"`   // each of them needs the one before
	Apart     bool   `json:"apart,omitempty"`     // or has a command of its own, so that they fall into all cells
	Limited   bool   `json:"limited,omitempty"`   // and passes over a time limit of its own each second

	Mirror  string `json:"mirror,omitempty"`   // the address from which a Fetching job fetches
	DeadEnd bool   `json:"dead_end,omitempty"` // it has only a bad URL, so it fails unless another job brings the file

	User    string `json:"user"`
	Key     string `json:"key,omitempty"`
	Again   bool   `json:"again,omitempty"`
	Detach  bool   `json:"detach,omitempty"`
	Check   bool   `json:"check,omitempty"` // only for a recipe that has been built
	NoRetry bool   `json:"no_retry,omitempty"`
	Clash   bool   `json:"clash,omitempty"`   // Key already names a build of another recipe
	Lacking bool   `json:"lacking,omitempty"` // nobody has stored what Reference names

	Priority string `json:"priority,omitempty"`
	Group    string `json:"group,omitempty"` // for --supersede

	Retain time.Duration `json:"retain,omitempty"` // less than the cluster's retention time
}

// Flags are the job's arguments to quarry build.
func (j Job) Flags() []string {
	flags := []string{"--user", j.User}
	if j.Key != "" {
		flags = append(flags, "--key", j.Key)
	}
	if j.Again {
		flags = append(flags, "--again")
	}
	if j.Detach {
		flags = append(flags, "--detach")
	}
	if j.Check {
		flags = append(flags, "--check")
	}
	if j.Priority != "" {
		flags = append(flags, "--priority", j.Priority)
	}
	if j.Group != "" {
		flags = append(flags, "--supersede", j.Group)
	}
	if j.Retain > 0 {
		flags = append(flags, "--retain", j.Retain.String())
	}
	if j.NoRetry {
		flags = append(flags, "--no-retry")
	}
	return flags
}

// Name is the same for jobs whose recipes are the same but for a flaw.
func (j Job) Name() string { return fmt.Sprintf("%s-%s-%d", j.Run, j.Shape, j.Revision) }

type table = map[string]string

type step struct {
	Inputs  table    `json:"inputs,omitempty"`
	Run     []string `json:"run,omitempty"`
	Fetch   *fetch   `json:"fetch,omitempty"`
	Outputs table    `json:"outputs,omitempty"`
	Recipes table    `json:"recipes,omitempty"`
	Timeout string   `json:"timeout,omitempty"`

	Reproducible *bool     `json:"reproducible,omitempty"`
	Reports      table     `json:"reports,omitempty"`
	Speculate    bool      `json:"speculate,omitempty"`
	Attempts     int       `json:"attempts,omitempty"`
	Memory       string    `json:"memory,omitempty"`
	Workspace    *struct{} `json:"workspace,omitempty"`
}

type recipe struct {
	Image   string          `json:"image,omitempty"`
	Steps   map[string]step `json:"steps"`
	Outputs table           `json:"outputs"`
}

func shell(script string, args ...string) []string {
	return append([]string{"sh", "-ec", script, "sh"}, args...)
}

// plan returns the job's recipe, and its sources by path.
func (j Job) plan() (r recipe, sources table) {
	switch j.Shape {
	case Tree:
		r, sources = j.tree()
	case Witness:
		r, sources = j.witness()
	case Bulk:
		r, sources = j.bulky()
	case Many:
		r, sources = j.many()
	case Fan:
		r, sources = j.fan("cat in >out")
	case Long:
		r, sources = j.fan(fmt.Sprintf("sleep %d; cat in >out", LongSeconds))
	case Careless:
		r, sources = j.fan(carelessScript)
	case Heavy:
		r, sources = j.heavy()
	case Coin:
		r, sources = j.coin()
	case Rooted:
		r, sources = j.rooted()
	case Observed:
		r, sources = j.observed()
	case Timed:
		r, sources = j.timed()
	case Fetching:
		r, sources = j.fetching()
	case Probing:
		r, sources = j.probing()
	default:
		r, sources = j.nap()
	}
	j.spoil(r)
	return r, sources
}

// Write puts the job's recipe and sources in dir, and returns the recipe's path.
func (j Job) Write(dir string) (string, error) {
	r, sources := j.plan()
	text, err := json.Marshal(r)
	if err != nil {
		return "", err
	}
	sources["build.json"] = string(text)
	return filepath.Join(dir, "build.json"), writeAll(dir, sources, 0o644)
}

// Expected returns all that -o must write, by path, and how many distinct steps the build needs.
// The bytes of a Witness follow from what its random steps chose, which is read from got.
func (j Job) Expected(got map[string]File) (files map[string]File, steps int) {
	switch j.Shape {
	case Tree:
		return j.treeFiles(), treeSteps
	case Witness:
		return j.witnessFiles(got), witnessSteps
	case Bulk:
		return map[string]File{"out": regular(strings.Repeat(j.Name()+"\n", j.bulkLines()))}, 1
	case Coin:
		return map[string]File{"out": {Kind: KindDirectory}}, 1
	case Rooted:
		return map[string]File{"out": regular(j.Mark().Text + j.Mark().Text + j.Name() + "\n")}, 2
	case Observed:
		return map[string]File{"out": regular(j.readSource() + j.Name())}, 2
	case Timed:
		return j.timedFiles(), j.Revision
	case Probing:
		return map[string]File{"out": j.probeAnswers()}, 1
	case Fetching:
		return map[string]File{"out": regular(j.Name() + mirrored(j.fetched()))}, 2
	case Many:
		return j.manyFiles(), 1
	case Fan, Long:
		return map[string]File{"out": regular(strings.Repeat(j.Name(), j.Revision))}, j.Revision + 1
	case Careless:
		return map[string]File{"out": regular(strings.Repeat(j.carelessOutput(), j.Revision))}, j.Revision + 1
	case Heavy:
		return map[string]File{"out": regular(j.heavyOutput())}, 1
	default:
		return map[string]File{"out": regular(j.Name())}, 1
	}
}

// NapSeconds is how long the step of a Nap runs.
const NapSeconds = 1

func (j Job) nap() (recipe, table) {
	return recipe{
		Steps: map[string]step{"nap": {
			Inputs:  table{"in": "./in"},
			Run:     shell("sleep $1; cat in >out", fmt.Sprint(NapSeconds)),
			Outputs: table{"out": "out"},
		}},
		Outputs: table{"out": "nap^out"},
	}, table{"in": j.Name()}
}

func (j Job) bulkLines() int { return []int{2_000, 20_000, 150_000}[j.Revision%3] }

func (j Job) bulky() (recipe, table) {
	r, sources := j.nap()
	only := r.Steps["nap"]
	only.Run = shell(`yes "$(cat in)" | head -n $1 >out`, fmt.Sprint(j.bulkLines()))
	r.Steps["nap"] = only
	return r, sources
}

func (j Job) fan(script string) (recipe, table) {
	out := table{"out": "out"}
	r := recipe{Steps: map[string]step{"join": {Inputs: table{}, Run: shell("cat in/* >out"), Outputs: out}}, Outputs: table{"out": "join^out"}}
	for i := range j.Revision {
		name := fmt.Sprint(i)
		r.Steps[name] = step{Inputs: table{"in": "./in"}, Run: shell(script, name), Outputs: out}
		r.Steps["join"].Inputs["in/"+name] = name + "^out"
	}
	return r, table{"in": j.Name()}
}

// The kinds of File.
const (
	KindFile      = "file"
	KindDirectory = "directory"
	KindLink      = "link"
)

// File describes something on disk.
type File struct {
	Kind       string `json:"kind"`
	Digest     string `json:"digest,omitempty"`
	Size       int64  `json:"size,omitempty"`
	Executable bool   `json:"executable,omitempty"`
	Text       string `json:"text,omitempty"` // the content, if it is short text
}

// Describe hashes a file's content or a link's target.
func Describe(kind, content string) File {
	file := File{Kind: kind, Digest: "sha256:" + hash(content), Size: int64(len(content))}
	if len(content) <= 320 && utf8.ValidString(content) {
		file.Text = content
	}
	return file
}

func regular(content string) File { return Describe(KindFile, content) }

func hash(content string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(content))) }
