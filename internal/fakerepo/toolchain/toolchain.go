// Package toolchain is the one program that configures, compiles, archives and links the fake monorepo.
//
// A run reads every file in its working directory, sleeps for the rest of its duration, and writes
// outputs that follow from the paths and the meanings of those files. Comments have no meaning. So a
// missing, extra, stale or damaged input anywhere in a build changes its final outputs, or fails it.
package toolchain

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
)

// Run runs the tool in dir. args are those after plan.ToolWord.
func Run(dir string, args []string) error {
	start := time.Now()
	if len(args) == 1 && plan.Verb(args[0]) == plan.Configure {
		return configure(dir)
	}
	step, settings, err := ParseStep(args)
	if err != nil {
		return err
	}
	if plan.Verb(args[0]) == plan.Test && timerSlack() == FailingSlack {
		return ErrFailing
	}
	release, err := hold(step.Memory)
	if err != nil {
		return err
	}
	defer release()
	sum, err := sumInputs(dir, "", new(bytes.Buffer))
	if err != nil {
		return err
	}
	for _, output := range step.Outputs {
		data := Artifact(Key(plan.Hash(output.Path), sum), output.Size)
		if err := os.WriteFile(path.Join(dir, output.Path), data, 0o644); err != nil {
			return err
		}
	}
	if step.Generates != nil {
		if err := writeRecipe(dir, settings, step.Generates); err != nil {
			return err
		}
	}
	sleepOut(start, step.Duration)
	if step.Flaky && plan.Mix(uint64(start.UnixNano()))%flakeOneIn == 0 {
		return errFlake
	}
	return nil
}

// ParseStep reads the arguments of any run but configure's.
func ParseStep(args []string) (step plan.Step, settings plan.Settings, err error) {
	if len(args) < 3 {
		return step, settings, errors.New("usage: configure | schema|stubs SETTINGS AREA | VERB DURATION PATH=SIZE")
	}
	switch plan.Verb(args[0]) {
	case plan.Schema:
		settings, err = plan.ParseSettings(args[1])
		return settings.SchemaStep(args[2]), settings, err
	case plan.Stubs:
		settings, err = plan.ParseSettings(args[1])
		return settings.StubsStep(args[2]), settings, err
	}
	if step.Duration, err = time.ParseDuration(args[1]); err != nil {
		return step, settings, err
	}
	for _, arg := range args[2:] {
		if arg == plan.FlakyWord {
			step.Flaky = true
			continue
		}
		file, digits, _ := strings.Cut(arg, "=")
		size, err := strconv.ParseInt(digits, 10, 32)
		if err != nil || size < plan.MinSize {
			return step, settings, fmt.Errorf("%q is not PATH=SIZE with a size of at least %d", arg, plan.MinSize)
		}
		if file == plan.MemoryWord {
			step.Memory = int(size)
		} else {
			step.Outputs = append(step.Outputs, plan.Output{Path: file, Size: int(size)})
		}
	}
	return step, settings, nil
}

func writeRecipe(dir string, settings plan.Settings, recipe *plan.Recipe) error {
	return os.WriteFile(path.Join(dir, plan.RecipePath), settings.JSON(recipe), 0o644)
}

// sumInputs adds up the terms of all files below root/dir, but for the tool itself.
func sumInputs(root, dir string, buffer *bytes.Buffer) (uint64, error) {
	entries, err := os.ReadDir(path.Join(root, dir))
	if err != nil {
		return 0, err
	}
	var sum uint64
	for _, entry := range entries {
		var term uint64
		switch name := path.Join(dir, entry.Name()); {
		case entry.IsDir():
			term, err = sumInputs(root, name, buffer)
		case name != plan.ToolPath:
			if term, err = readMeaning(path.Join(root, name), buffer); err != nil {
				err = fmt.Errorf("%s: %w", name, err)
			}
			term = Term(plan.Hash(name), term)
		}
		if err != nil {
			return 0, err
		}
		sum += term
	}
	return sum, nil
}

// readMeaning avoids os.Open, whose attempt to poll each file would double the system calls of a compile.
func readMeaning(file string, buffer *bytes.Buffer) (uint64, error) {
	fd, err := syscall.Open(file, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer func() { _ = syscall.Close(fd) }()
	buffer.Reset()
	for {
		buffer.Grow(32 << 10)
		space := buffer.AvailableBuffer()
		n, err := syscall.Read(fd, space[:cap(space)])
		if err != nil {
			return 0, err
		}
		if n == 0 {
			return Meaning(buffer.Bytes())
		}
		buffer.Write(space[:n])
	}
}
