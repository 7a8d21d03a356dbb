// Package step defines a resolved step: its command, its identity, and the two
// ways in which it ends, a trace entry or a named failure. It does no I/O.
package step

import (
	"encoding/binary"
	"errors"
	"time"
)

// Defaults for the fields that a recipe may leave out.
const (
	DefaultPlatform = "default"
	DefaultTimeout  = time.Hour
	DefaultCPUs     = 1
)

// DefaultEnv lies under every step's own environment.
var DefaultEnv = []Variable{
	{"HOME", "/tmp"}, {"LANG", "C.UTF-8"}, {"PATH", "/usr/local/bin:/usr/bin:/bin"}, {"TMPDIR", "/tmp"},
}

// A Command is all of a step but its name and inputs, in canonical form.
type Command struct {
	Platform string
	CPUs     int
	Timeout  time.Duration
	Run      []string
	Env      []Variable // sorted by name, without those that sealing leaves out
	Outputs  []Output   // sorted by name

	Workspace *Workspace // nil for an ordinary step; with one, all Outputs are recipes

	Traits
	Handling
}

// A Variable is one member of an environment.
type Variable struct{ Name, Value string }

// An Output is something that a step must leave behind.
type Output struct {
	Name   string
	Path   string // clean and relative
	Recipe bool
}

// EncodedCommand is a Command as it is stored and sent.
type EncodedCommand string

// Append appends c's encoding, which but for its Handling is part of every identity, and so can never change.
func (c *Command) Append(out []byte) []byte {
	out = appendText(c.appendTraits(c.appendHandling(out)), c.Platform)
	out = binary.AppendUvarint(out, uint64(c.CPUs))
	out = binary.AppendUvarint(out, uint64(c.Timeout))
	out = binary.AppendUvarint(out, uint64(len(c.Run)))
	for _, word := range c.Run {
		out = appendText(out, word)
	}
	out = binary.AppendUvarint(out, uint64(len(c.Env)))
	for _, variable := range c.Env {
		out = appendText(appendText(out, variable.Name), variable.Value)
	}
	out = binary.AppendUvarint(out, uint64(len(c.Outputs)))
	for _, output := range c.Outputs {
		out = appendFlag(appendText(appendText(out, output.Name), output.Path), output.Recipe)
	}
	if c.Workspace != nil {
		out = c.Workspace.append(out)
	}
	return out
}

func appendFlag(out []byte, flag bool) []byte {
	if flag {
		return append(out, 1)
	}
	return append(out, 0)
}

// Encode returns c's encoding.
func (c *Command) Encode() EncodedCommand { return EncodedCommand(c.Append(nil)) }

func appendText(out []byte, text string) []byte {
	return append(binary.AppendUvarint(out, uint64(len(text))), text...)
}

// Placement returns the two fields that a scheduler needs, without decoding the rest.
func (e EncodedCommand) Placement() (platform string, cpus int) {
	r := reader{rest: string(e.core())}
	return r.text(), int(r.number())
}

// HasWorkspace reports whether e is a workspace step's. It allocates nothing.
func (e EncodedCommand) HasWorkspace() bool {
	r := reader{rest: string(e.core())}
	_, _, _ = r.text(), r.number(), r.number()
	for range r.count() {
		r.text()
	}
	for range r.count() {
		_, _ = r.text(), r.text()
	}
	for range r.count() {
		_, _, _ = r.text(), r.text(), r.number()
	}
	return r.rest != "" && !e.Seals()
}

var errUnknownCommand = errors.New(
	"malformed command, or one with a field of a later release, which takes every scheduler and builder to be upgraded")

// Decode returns the Command. It checks the encoding, not what the fields say.
func (e EncodedCommand) Decode() (*Command, error) {
	r := reader{rest: string(e.core())}
	c := &Command{Platform: r.text(), CPUs: int(r.number()), Timeout: time.Duration(r.number())}
	c.Traits, c.Handling = e.traits(), e.Handling()
	for range r.count() {
		c.Run = append(c.Run, r.text())
	}
	for range r.count() {
		c.Env = append(c.Env, Variable{r.text(), r.text()})
	}
	for range r.count() {
		c.Outputs = append(c.Outputs, Output{r.text(), r.text(), r.number() == 1})
	}
	if r.rest != "" {
		c.Workspace = r.workspace()
	}
	if c.Encode() != e {
		return nil, errUnknownCommand
	}
	return c, nil
}

// A reader gives zero values once its input is used up.
type reader struct{ rest string }

func (r *reader) number() uint64 {
	value, length := binary.Uvarint([]byte(r.rest[:min(len(r.rest), binary.MaxVarintLen64)]))
	r.rest = r.rest[max(length, 0):]
	return value
}

func (r *reader) count() int {
	n := r.number()
	return int(min(n, uint64(len(r.rest))))
}

func (r *reader) text() string {
	n := r.count()
	text := r.rest[:n]
	r.rest = r.rest[n:]
	return text
}
