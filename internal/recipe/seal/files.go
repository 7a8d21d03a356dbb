package seal

import (
	"context"
	"errors"
	"fmt"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// Files is how sealing sees local paths. Calls are made one at a time.
//
// A path is either the one given to Seal, or the directory of a name from Locate,
// a slash, and what the recipe says. It may hold "..", which is left for Files to
// resolve because it may come after a link. Links are followed, the last one too.
// For a Sealer that TakesStored, a path of Resolve may have recipe.GitReference before it.
//
// A path that names nothing usable is reported as a *PathError. Any other error
// is not the recipe's fault, and Seal returns it as it is.
type Files interface {
	// Locate returns the one name that a file has however it is reached, with slashes between its parts.
	Locate(ctx context.Context, path string) (string, error)
	// Read returns the bytes of a regular file, by its name from Locate. It
	// refuses one of more than recipe.MaxBytes. The caller keeps the bytes.
	Read(ctx context.Context, name string) ([]byte, error)
	// Resolve returns the file or directory at each path, and puts the blobs
	// that may not be stored yet in the bundle. No path repeats, but several may lead to one file.
	Resolve(ctx context.Context, paths []string) ([]content.Node, error)
}

// A Lister is Files that knows some directories without reading them, which spares a Memory most look-ups.
type Lister interface {
	// Listing returns the directory at a path, or nil. All that is below it must be stored, or go in the bundle.
	// It may leave entries out, which Resolve is then asked for.
	Listing(path string) *content.Directory
}

// ErrFileTooLarge, inside a PathError, is how Read refuses a file of more than recipe.MaxBytes.
var ErrFileTooLarge = fmt.Errorf("a recipe file may hold at most %d MiB", recipe.MaxBytes>>20)

// A PathError says why a recipe cannot use a local path.
type PathError struct {
	Index int // which of the paths given to Resolve; the least, if several are bad
	Err   error
}

func (e *PathError) Error() string { return e.Err.Error() }
func (e *PathError) Unwrap() error { return e.Err }

// An Error is a fault in a recipe.
type Error struct {
	Failure      step.FailureName // InvalidRecipe, Cycle or LimitExceeded
	File         string
	Line, Column int // from 1, with columns in characters; 0 if the whole file is at fault
	Message      string
}

func (e *Error) Error() string {
	if e.Line == 0 {
		return fmt.Sprintf("%s: %s", printable(e.File), e.Message)
	}
	return fmt.Sprintf("%s:%d:%d: %s", printable(e.File), e.Line, e.Column, e.Message)
}

// printable quotes a name only if a terminal would not show it as it is.
func printable(name string) string {
	if quoted := fmt.Sprintf("%q", name); len(quoted) != len(name)+len(`""`) {
		return quoted
	}
	return name
}

func (e *PathError) failure() step.FailureName {
	switch {
	case errors.Is(e.Err, errFileCycle):
		return step.Cycle
	case errors.Is(e.Err, ErrFileTooLarge) || errors.Is(e.Err, errFilesTooDeep):
		return step.LimitExceeded
	}
	return step.InvalidRecipe
}
