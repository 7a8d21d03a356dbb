package vendoring

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"runtime"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/step"
)

const (
	npmRegistry = "https://registry.npmjs.org"
	npmFolder   = "node_modules/"
)

type npmPackage struct {
	Name, Version, Resolved, Integrity string
	Link, InBundle, Optional           bool
	OS, CPU                            npmList
	BundleDependencies                 any
}

func (p npmPackage) tarball() string {
	return fmt.Sprintf("%s/-/%s-%s.tgz", p.Name, path.Base(p.Name), p.Version)
}

// isBundled reports whether a package comes within another's tarball. What the project itself bundles does not.
func isBundled(packages map[string]npmPackage, place string) bool {
	for above := path.Dir(place); packages[place].InBundle && strings.Contains(above, npmFolder); above = path.Dir(above) {
		if packages[above].BundleDependencies != nil {
			return true
		}
	}
	return packages[place].InBundle && packages[place].Integrity == ""
}

// An npmList names the systems that a package suits, or with a "!" those that it does not.
type npmList []string

// UnmarshalJSON takes a lone string too, as npm does.
func (l *npmList) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		text = slices.Concat([]byte("["), text, []byte("]"))
	}
	return json.Unmarshal(text, (*[]string)(l))
}

func (l npmList) allows(own string) bool {
	namesSome := slices.ContainsFunc(l, func(name string) bool { return !strings.HasPrefix(name, "!") && name != "any" })
	return !slices.Contains(l, "!"+own) && (!namesSome || slices.Contains(l, own))
}

// npmCPU is Node's name for this machine's processor, and so for that of the steps.
var npmCPU = strings.NewReplacer("amd64", "x64", "386", "ia32", "ppc64le", "ppc64").Replace(runtime.GOARCH)

// addNpm lays tarballs out as in npm's cache, where npm looks them up by their hashes.
func addNpm(options Options, r *recipe) error {
	text, err := readText(options.LockFile)
	if err != nil {
		return err
	}
	var lock struct{ Packages map[string]npmPackage }
	if err := json.Unmarshal(text, &lock); err != nil {
		return err
	} else if lock.Packages == nil {
		return errors.New(`it has no "packages", as before lockfileVersion 2: run 'npm install --package-lock-only'`)
	}
	inputs, unresolved := map[string]string{}, map[string][]npmPackage{}
	for _, place := range slices.Sorted(maps.Keys(lock.Packages)) {
		p, at := lock.Packages[place], strings.LastIndex(place, npmFolder)
		if at < 0 || p.Link || isBundled(lock.Packages, place) || strings.HasPrefix(p.Resolved, "file:") ||
			p.Optional && (!p.OS.allows("linux") || !p.CPU.allows(npmCPU)) {
			continue
		}
		p.Name = cmp.Or(p.Name, place[at+len(npmFolder):]) // they differ for an alias
		if err := p.addTo(r, inputs, options.Mirrors); err != nil {
			return err
		} else if p.Resolved == "" {
			unresolved[p.Name] = append(unresolved[p.Name], p)
		}
	}
	if len(unresolved) > 0 {
		dir := options.RecipeFile + ".cache"
		for _, packages := range unresolved {
			for _, registry := range append([]string{npmRegistry}, options.Mirrors...) {
				if err := writeNpmAnswers(dir, registry, packages); err != nil {
					return err
				}
			}
		}
		if inputs[npmCacheDir], err = options.localReference(dir); err != nil {
			return err
		}
	}
	r.Steps[lastStep] = recipeStep{Inputs: inputs}
	return nil
}

func (p npmPackage) addTo(r *recipe, inputs map[string]string, mirrors []string) error {
	name := p.Name + "@" + p.Version
	algorithm, integrity := strongest(p.Integrity)
	if p.Resolved != "" && !strings.HasPrefix(p.Resolved, "http") {
		return fmt.Errorf("%s is a git dependency, which has no hash that npm checks: publish it, or use a tarball", name)
	} else if algorithm == "" {
		return fmt.Errorf("%s has no sha512 or sha256 hash: remove its entry, and run 'npm install'", name)
	}
	urls := append(below(mirrors, p.tarball()), cmp.Or(p.Resolved, npmRegistry+"/"+p.tarball()))
	cached := spread(path.Join(npmCacheDir, "content-v2", algorithm), []byte(integrity.Sum))
	if first, met := strings.CutSuffix(inputs[cached], "^out"); met {
		return r.Steps[first].Fetch.add(name, urls)
	}
	stepName := "fetch " + strings.ReplaceAll(name, "^", "")
	if r.Steps[stepName].Fetch != nil { // two registries have other bytes for it
		stepName += " " + hex.EncodeToString([]byte(integrity.Sum))
	}
	fetch, err := newFetch(name, integrity.String(), urls)
	r.Steps[stepName], inputs[cached] = recipeStep{Fetch: fetch}, stepName+"^out"
	return err
}

// strongest picks from a list of hashes as npm does. It returns no algorithm if none will do for a fetch.
func strongest(list string) (algorithm string, integrity step.Integrity) {
	for _, algorithm := range []string{"sha512", "sha256"} {
		for written := range strings.FieldsSeq(list) {
			if integrity, err := step.ParseIntegrity(written); err == nil && strings.HasPrefix(written, algorithm+"-") {
				return algorithm, integrity
			}
		}
	}
	return "", step.Integrity{}
}
