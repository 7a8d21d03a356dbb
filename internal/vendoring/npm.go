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

const npmRegistry = "https://registry.npmjs.org"

type npmPackage struct {
	Name, Version, Resolved, Integrity string
	Link, InBundle, Optional           bool
	OS, CPU                            npmList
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
	inputs := map[string]string{}
	for _, place := range slices.Sorted(maps.Keys(lock.Packages)) {
		const folder = "node_modules/"
		p, at := lock.Packages[place], strings.LastIndex(place, folder)
		if at < 0 || p.Link || p.InBundle || strings.HasPrefix(p.Resolved, "file:") ||
			p.Optional && (!p.OS.allows("linux") || !p.CPU.allows(npmCPU)) {
			continue
		}
		p.Name = cmp.Or(p.Name, place[at+len(folder):]) // they differ for an alias
		if err := p.addTo(r, inputs, options.Mirrors); err != nil {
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
	tarball := fmt.Sprintf("%s/-/%s-%s.tgz", p.Name, path.Base(p.Name), p.Version)
	urls := append(below(mirrors, tarball), cmp.Or(p.Resolved, npmRegistry+"/"+tarball))
	sum := hex.EncodeToString([]byte(integrity.Sum))
	cached := path.Join("_cacache/content-v2", algorithm, sum[:2], sum[2:4], sum[4:])
	if first, met := strings.CutSuffix(inputs[cached], "^out"); met {
		return r.Steps[first].Fetch.add(name, urls)
	}
	stepName := "fetch " + strings.ReplaceAll(name, "^", "")
	if r.Steps[stepName].Fetch != nil { // two registries have other bytes for it
		stepName += " " + sum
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
