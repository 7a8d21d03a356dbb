package vendoring

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/quarrylabs/quarry/internal/lazy"
)

type cargoLock struct {
	Package  []struct{ Name, Version, Source, Checksum string }
	Metadata map[string]string // has the checksums in the format's first version
}

var (
	cratesIO = []string{"registry+https://github.com/rust-lang/crates.io-index", "sparse+https://index.crates.io/"}
	crateDir = lazy.Regexp(`^[\pL\pN_][\pL\pN_.+-]*$`)
)

// unpackCrate takes the crate's directory and its checksum. With no files listed, Cargo checks only the latter.
const unpackCrate = `tar -xzf crate --no-same-owner "$0"
printf '{"files":{},"package":"%s"}' "$1" >"$0/.cargo-checksum.json"`

// addCargo lays crates out as 'cargo vendor --versioned-dirs' does.
func addCargo(options Options, r *recipe) error {
	text, err := readText(options.LockFile)
	if err != nil {
		return err
	}
	var lock cargoLock
	if err := toml.Unmarshal(text, &lock); err != nil {
		return err
	}
	inputs := map[string]string{}
	for _, p := range lock.Package {
		if p.Source == "" { // a member of the workspace, or a path
			continue
		}
		name, dir := p.Name+" "+p.Version, p.Name+"-"+p.Version
		checksum := cmp.Or(p.Checksum, lock.Metadata[fmt.Sprintf("checksum %s (%s)", name, p.Source)])
		kind, registry, _ := strings.Cut(p.Source, "+")
		switch {
		case kind != "registry" && kind != "sparse" || checksum == "":
			return fmt.Errorf("%s is a git dependency or has no checksum: publish it, or use a path dependency", name)
		case !crateDir().MatchString(dir):
			return fmt.Errorf("%q is not a crate's name and version", name)
		case inputs[dir] != "":
			return fmt.Errorf("%s comes from two registries, and one directory can hold only one", name)
		}
		download := fmt.Sprintf("api/v1/crates/%s/%s/download", p.Name, p.Version)
		own := below([]string{registry}, download)
		if slices.Contains(cratesIO, p.Source) {
			own = []string{fmt.Sprintf("https://static.crates.io/crates/%s/%s/download", p.Name, p.Version)}
		}
		fetch, err := newFetch(name, "sha256:"+checksum, append(below(options.Mirrors, download), own...))
		if err != nil {
			return err
		}
		r.Steps["fetch "+name] = recipeStep{Fetch: fetch}
		r.Steps["unpack "+name] = recipeStep{
			Inputs: map[string]string{"crate": "fetch " + name + "^out"},
			Run:    []string{"sh", "-ec", unpackCrate, dir, checksum}, Outputs: map[string]string{"out": dir},
		}
		inputs[dir] = "unpack " + name + "^out"
	}
	r.Steps[lastStep] = recipeStep{Inputs: inputs}
	return nil
}
