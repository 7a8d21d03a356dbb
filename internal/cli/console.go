package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/quarrylabs/quarry/internal/cli/heap"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/safe"
)

// A console is where one command prints: results on standard output, as JSON or
// as a table, and everything else on standard error.
type console struct {
	json bool

	out      *bufio.Writer
	table    *tabwriter.Writer
	stderr   io.Writer
	terminal *os.File // stderr, if a line can be redrawn there
	drawn    bool     // a live line is showing
}

// addFlag gives the command its --json.
func (c *console) addFlag(command *cobra.Command) {
	// Gives output that a program can read. Off, since people read text more easily. Turn it on in scripts.
	// Unmeasured; no journal entry.
	command.Flags().BoolVar(&c.json, "json", false, "print only JSON on standard output")
}

// run makes work a command's RunE, with the console open while it runs.
func (c *console) run(work func(*cobra.Command, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, args []string) error {
		heap.PostponeCollection()
		c.out = bufio.NewWriterSize(newOutlet(command.Context(), command.OutOrStdout()), 64<<10)
		c.stderr = notesOf(command)
		c.table = tabwriter.NewWriter(c.out, 0, 0, 2, ' ', 0)
		file, ok := command.ErrOrStderr().(*os.File)
		if ok && term.IsTerminal(int(file.Fd())) && os.Getenv("TERM") != "dumb" {
			c.terminal = file
		}
		err := work(command, args)
		c.erase()
		if flushErr := c.flush(); !errors.Is(err, flushErr) {
			err = errors.Join(err, flushErr)
		}
		return err
	}
}

// notesOf returns a command's standard error.
func notesOf(command *cobra.Command) io.Writer {
	return newOutlet(command.Context(), command.ErrOrStderr())
}

// flush writes the results so far. It returns the first error in writing any.
func (c *console) flush() error {
	_ = c.table.Flush() // c.out keeps the error
	return c.out.Flush()
}

// printJSON prints one of this package's JSON types on a line.
func (c *console) printJSON(value any) {
	encoder := json.NewEncoder(c.out)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // c.out keeps the error
}

// printRow prints a line whose cells line up with those of its neighbours.
func (c *console) printRow(cells ...string) {
	for i, cell := range cells {
		end := "\t"
		if i == len(cells)-1 {
			end = "\n"
		}
		_, _ = io.WriteString(c.table, safe.Name(cell)+end)
	}
}

func (c *console) printOutputs(indent string, outputs []content.Entry) {
	for _, output := range outputs {
		kind := output.Kind.String()
		if output.Executable {
			kind = "executable"
		}
		c.printRow(indent+output.Name, kind, count(output.Size, "byte"), output.Digest.String())
	}
}

// notef prints a line for people.
func (c *console) notef(format string, args ...any) {
	c.erase()
	_, _ = fmt.Fprintln(c.stderr, safe.Text(fmt.Sprintf(format, args...)))
}

// draw shows an ASCII line in place of the last, on a terminal only.
func (c *console) draw(line string) {
	if c.terminal == nil {
		return
	}
	// A line that wraps could not be erased.
	if width, _, err := term.GetSize(int(c.terminal.Fd())); err == nil && width > 0 {
		line = line[:min(len(line), width-1)]
	}
	_, _ = io.WriteString(c.stderr, "\r"+line+"\x1b[K")
	c.drawn = true
}

func (c *console) erase() {
	if c.drawn {
		c.draw("")
		c.drawn = false
	}
}
