package view

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// An input stands in for the user's. It is a pipe that holds one byte and never ends, so a read of it leaves a trace.
type input struct{ reader, writer *os.File }

func newInput() (*input, error) {
	reader, writer, err := os.Pipe()
	if err == nil {
		_, err = writer.WriteString("\n")
	}
	return &input{reader, writer}, err
}

// obstacle is "" until the input has been read, and for a nil input.
func (in *input) obstacle() string {
	if in == nil {
		return ""
	} else if left, _ := unix.IoctlGetInt(int(in.writer.Fd()), unix.TIOCINQ); left > 0 { // it works on any pipe
		return ""
	}
	return "it reads from the console"
}

func (in *input) awaitRead() {
	for in.obstacle() == "" {
		time.Sleep(50 * time.Millisecond)
	}
}
