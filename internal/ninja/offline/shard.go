package offline

// This file is the launcher of a shard. To ask a program for its cases runs its main, which may change files. The
// launcher then stops, and the step undoes all and starts the test again, with the answer that it now has.

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"github.com/quarrylabs/quarry/internal/ninja/suite"
)

const shareFile = PartsDir + "/" + testDir + "/share.json"

// A share is what the first launch has found out.
type share struct {
	Flags      []string
	LeftTraces bool
}

func launchShard(s suite.Shard, command []string) error {
	var known share
	err := readJSON(shareFile, &known)
	if errors.Is(err, fs.ErrNotExist) {
		known.LeftTraces = mayChangeFiles(func() { known.Flags, err = s.Flags(command, PartsDir+"/"+testDir) })
		if err = errors.Join(err, writeJSON(shareFile, known)); err == nil && known.LeftTraces {
			return errors.New("the program changed files while it listed its cases, so the test starts again without those")
		}
	}
	if err != nil {
		return err
	}
	return syscall.Exec(command[0], slices.Concat(command, known.Flags), os.Environ())
}

// mayChangeFiles calls a function, and reports false if that is sure to have changed none.
func mayChangeFiles(call func()) bool {
	before, err := surveyBefore(func(Path) bool { return true }) // a fixture may have written any
	if call(); err != nil {
		return true
	}
	after, err := before.again(writable)
	return err != nil || len(after.differences(before)) > 0
}

func listingLeftTraces() bool {
	var known share
	return readJSON(shareFile, &known) == nil && known.LeftTraces // without the file, nothing was launched
}
