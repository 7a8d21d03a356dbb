package vendoring

import (
	"cmp"
	"errors"
	"fmt"
	"go/version"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/mod/modfile"
	"golang.org/x/mod/module"
)

const defaultGoProxy = "https://proxy.golang.org"

// A GoModule is one that a go.mod requires.
type GoModule struct {
	module.Version
	// Replacement is zero if there is none. Without a version, its Path is a directory, relative to the go.mod.
	Replacement module.Version
	// Fetch gives its directory. It is nil for a directory, and if go.sum says that no package of it is needed.
	Fetch *Fetch
}

// GoProxies returns the servers of a value of GOPROXY that a fetch can ask.
func GoProxies(goProxy string) (servers []string) {
	for server := range strings.SplitSeq(strings.ReplaceAll(cmp.Or(goProxy, defaultGoProxy), "|", ","), ",") {
		switch server = strings.TrimSpace(server); {
		case server == "off" || server == "direct": // go passes over all that follows
			return servers
		case strings.HasPrefix(server, "http://") || strings.HasPrefix(server, "https://"):
			servers = append(servers, server)
		case server != "" && !strings.Contains(server, ":/"):
			servers = append(servers, "https://"+server)
		}
	}
	return servers
}

// ReadGoModules reads the go.mod and the go.sum of a directory. From Go 1.17 on, go.mod lists every module that a build
// needs, at the version that it gets.
func ReadGoModules(dir string, proxies []string) (*modfile.File, []GoModule, error) {
	text, err := readText(filepath.Join(dir, "go.mod"))
	if err != nil {
		return nil, nil, err
	}
	file, err := modfile.Parse("go.mod", text, nil)
	if err != nil {
		return nil, nil, err
	}
	if len(file.Require) > 0 && (file.Go == nil || version.Compare("go"+file.Go.Version, "go1.17") < 0) {
		return nil, nil, errors.New("a go.mod for Go before 1.17 does not list all its modules: run 'go mod tidy -go=1.17'")
	}
	sums, err := ReadGoSums(filepath.Join(dir, "go.sum"))
	if err != nil {
		return nil, nil, err
	}
	var modules []GoModule
	for _, required := range file.Require {
		m := GoModule{Version: required.Mod, Replacement: replacementOf(file, required.Mod)}
		if i := slices.IndexFunc(modules, func(other GoModule) bool { return other.Path == m.Path }); i >= 0 {
			if modules[i].Version == m.Version {
				continue
			}
			return nil, nil, fmt.Errorf("go.mod requires two versions of %s: run 'go mod tidy'", m.Path)
		}
		if m.Fetch, err = fetchModule(cmp.Or(m.Replacement, m.Version), sums, proxies); err != nil {
			return nil, nil, err
		}
		modules = append(modules, m)
	}
	return file, modules, nil
}

// replacementOf prefers a line that names the version to one that does not.
func replacementOf(file *modfile.File, m module.Version) (replacement module.Version) {
	for _, line := range file.Replace {
		switch line.Old {
		case m:
			return line.New
		case module.Version{Path: m.Path}:
			replacement = line.New
		}
	}
	return replacement
}

// ReadGoSums returns the hashes in a go.sum. The version in the line of a go.mod ends with "/go.mod".
func ReadGoSums(path string) (map[module.Version]string, error) {
	text, err := readText(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // a module without dependencies has none
		return nil, err
	}
	sums := map[module.Version]string{}
	for number, line := range strings.Split(string(text), "\n") {
		words := strings.Fields(line)
		if len(words) != 0 && len(words) != 3 {
			return nil, fmt.Errorf("line %d is not a module, a version and a hash", number+1)
		} else if len(words) == 0 || !strings.HasPrefix(words[2], "h1:") {
			continue
		}
		m := module.Version{Path: words[0], Version: words[1]}
		if sums[m] = cmp.Or(sums[m], words[2]); sums[m] != words[2] {
			return nil, fmt.Errorf("%s has two hashes", m)
		}
	}
	return sums, nil
}

func fetchModule(m module.Version, sums map[module.Version]string, proxies []string) (*Fetch, error) {
	switch {
	case m.Version == "" || sums[m] == "" && sums[module.Version{Path: m.Path, Version: m.Version + "/go.mod"}] != "":
		return nil, nil
	case sums[m] == "":
		return nil, fmt.Errorf("go.sum has no hash of %s: run 'go mod tidy'", m)
	}
	return FetchGoSum(m, sums[m], proxies)
}

// FetchGoSum returns the fetch for a line of go.sum.
func FetchGoSum(m module.Version, sum string, proxies []string) (*Fetch, error) {
	if len(proxies) == 0 {
		return nil, fmt.Errorf("GOPROXY names no server from which to fetch %s", m)
	}
	number, isGoMod := strings.CutSuffix(m.Version, "/go.mod")
	ending := ".zip"
	if isGoMod {
		ending = ".mod"
	}
	path, badPath := module.EscapePath(m.Path)
	version, badVersion := module.EscapeVersion(number)
	if err := cmp.Or(badPath, badVersion); err != nil {
		return nil, err
	}
	return newFetch(m.String(), sum, below(proxies, path+"/@v/"+version+ending))
}
