// Package vendoring turns a lock file into a recipe of fetch steps. The recipe's output "out" is a directory from
// which the lock file's own tool builds offline.
package vendoring

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/mirror"
	"github.com/quarrylabs/quarry/internal/step"
)

// Options say what to read and where to write.
type Options struct {
	LockFile, RecipeFile string
	Mirrors              []string // registries to ask before the lock file's own
	GoProxy              string   // the value of GOPROXY
	Program              string   // the path of this program, which a step of Go's recipe runs
}

// A Fetch is that field of a step.
type Fetch struct {
	URLs      []string `json:"urls"`
	Integrity string   `json:"integrity"`
}

type recipe struct {
	Steps   map[string]recipeStep `json:"steps"`
	Outputs map[string]string     `json:"outputs"`
}

type recipeStep struct {
	Fetch   *Fetch            `json:"fetch,omitempty"`
	Inputs  map[string]string `json:"inputs,omitempty"`
	Run     []string          `json:"run,omitempty"`
	Outputs map[string]string `json:"outputs,omitempty"`
}

// lastStep gathers all that was fetched.
const lastStep = "vendor"

var writers = map[string]func(Options, *recipe) error{
	"go.sum": addGo, "package-lock.json": addNpm, "npm-shrinkwrap.json": addNpm, "Cargo.lock": addCargo,
}

// Write writes the recipe. It asks no server.
func Write(options Options) error {
	add := writers[filepath.Base(options.LockFile)]
	if add == nil {
		return fmt.Errorf("%s is not a go.sum, a package-lock.json or a Cargo.lock", options.LockFile)
	}
	if _, err := mirror.ParsePrefixes(options.Mirrors); err != nil {
		return fmt.Errorf("--mirror: %w", err)
	}
	r := &recipe{Steps: map[string]recipeStep{}, Outputs: map[string]string{"out": lastStep + "^out"}}
	if err := add(options, r); err != nil {
		return fmt.Errorf("%s: %w", options.LockFile, err)
	}
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(options.RecipeFile, append(text, '\n'), 0o666)
}

// newFetch keeps the first URLs that a step can hold. name is for messages.
func newFetch(name, integrity string, urls []string) (*Fetch, error) {
	if _, err := step.ParseIntegrity(integrity); err != nil {
		return nil, fmt.Errorf("%s has the hash %q: %w", name, integrity, err)
	}
	fetch := &Fetch{Integrity: integrity}
	return fetch, fetch.add(name, urls)
}

func (f *Fetch) add(name string, urls []string) error {
	for _, url := range urls {
		if _, err := mirror.ParseURL(url); err != nil {
			return fmt.Errorf("the URL of %s is bad: %w", name, err)
		} else if !slices.Contains(f.URLs, url) && len(f.URLs) < mirror.MaxURLs {
			f.URLs = append(f.URLs, url)
		}
	}
	return nil
}

// below returns the URL of a path on each of some servers.
func below(servers []string, path string) (urls []string) {
	for _, server := range servers {
		urls = append(urls, strings.TrimRight(server, "/")+"/"+path)
	}
	return urls
}

// readText drops a byte-order mark.
func readText(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	return bytes.TrimPrefix(text, []byte("\uFEFF")), err
}

// localReference returns how the recipe names a path.
func (o Options) localReference(path string) (string, error) {
	from, badDir := filepath.Abs(filepath.Dir(o.RecipeFile))
	to, badPath := filepath.Abs(path)
	relative, err := filepath.Rel(from, to)
	return "./" + strings.ReplaceAll(relative, "^", "^^"), cmp.Or(badDir, badPath, err)
}
