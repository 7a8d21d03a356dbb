//go:build amd64

package sandbox

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

func TestAnAnswerOverItsOwnPathHidesNoLook(t *testing.T) {
	f := logging(t)
	readlink := fmt.Sprint(unix.SYS_READLINK, ", $path, $answer, 8")
	stat := fmt.Sprint(unix.SYS_NEWFSTATAT, ", -100, $path, $answer, 0")
	for _, c := range []struct {
		call     string
		offset   int // of the answer from the path, which is "link"
		overlaps bool
	}{
		{readlink, -8, false}, {readlink, -7, true}, {readlink, 0, true}, {readlink, 4, true}, {readlink, 5, false},
		{stat, -144, false}, {stat, -143, true}, {stat, 0, true}, {stat, 2, true}, {stat, 5, false},
	} {
		spec := f.placed(fmt.Sprintf(`ln -s .//././a link; perl -e '$memory = "\0" x 200 . "link" . "\0" x 200;
			$path = 200 + unpack "Q", pack "p", $memory; $answer = $path + %d; syscall(%s) >= 0 or die $!'`,
			c.offset, c.call), "/p")
		spec.Observe = new(tracer.Report)
		exit, err := f.Run(t.Context(), spec)
		seen := slices.ContainsFunc(spec.Observe.Accesses, func(a tracer.Access) bool {
			return a.Kind == tracer.Look && a.Path == "/p/link"
		})
		if errors.Is(err, ErrHindered) != c.overlaps || !c.overlaps && (!exit.Success() || !seen) {
			t.Errorf("%+v: %v, %v, and the look was seen: %t", c, exit, err, seen)
		}
	}
}
