package replay

import (
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// cmakeFlag matches an argument that gives or removes settings, with its value unless that is the next argument.
var cmakeFlag = lazy.Regexp(`(?s)^(-[DUC]|--preset|--toolchain|--install-prefix)=?(.*)`)

// Witness records the command of the generator that has started this process to tidy up a build directory, as CMake and
// Meson do when they have configured it. The filter selects the variables to keep.
func Witness(dir string, filter func([]string) []string) error {
	if local.IsObserved() { // in a view, a look at the first process could pass for a search among all
		return nil
	}
	programOf := func(pid string) string { return strings.TrimSpace(readText("/proc/" + pid + "/comm")) }
	ancestors := slices.Collect(local.Ancestors)
	parent := ancestors[0]
	fields := func(name string) []string {
		return strings.Split(strings.TrimSuffix(readText("/proc/"+parent+"/"+name), "\x00"), "\x00")
	}
	g := map[string]*Generator{"cmake": newCMake(dir), "meson": newMeson("")}[programOf(parent)]
	// A probe's project has no first file. Neither a regeneration nor a nested project is a command of the user's.
	isNested := slices.ContainsFunc(ancestors[1:], func(pid string) bool {
		return slices.Contains([]string{"cmake", "meson", "ninja", "quarry"}, programOf(pid))
	})
	if g == nil || find(dir, g.first) == "" || isNested {
		return nil
	}
	r, _ := g.Load(dir) // a damaged one holds nothing to lose
	if variables := filter(fields("environ")); len(r.Variables) == 0 || !slices.Equal(r.Variables[0].Open(), variables) {
		r.Variables = append(r.Variables[:min(len(r.Variables), 1)], state.Seal(variables))
	}
	if r.Seen = g.Cache == cmakeCache; r.Seen { // Meson records the options itself
		working, err := os.Readlink("/proc/" + parent + "/cwd")
		if err != nil {
			return err
		}
		r.Options.takeFromCMake(fields("cmdline")[1:], working, readCache(path.Join(dir, cmakeCache)))
	}
	return r.Save(dir)
}

// takeFromCMake takes paths from the cache, where CMake has made them absolute.
func (o Options) takeFromCMake(args []string, working string, cache Settings) {
	for i := 0; i < len(args); i++ {
		match := cmakeFlag().FindStringSubmatch(args[i])
		if match == nil {
			continue
		}
		flag, value := match[1], match[2]
		if value == "" && i+1 < len(args) {
			i, value = i+1, args[i+1]
		}
		name := map[string]string{"--toolchain": "CMAKE_TOOLCHAIN_FILE", "--install-prefix": "CMAKE_INSTALL_PREFIX"}[flag]
		switch flag {
		case "-D":
			name = value[:strings.IndexAny(value+"=", ":=")]
			o[name] = Option{Argument: flag + value}
		case "-U":
			maps.DeleteFunc(o, func(name string, _ Option) bool {
				matches, _ := path.Match(value, name) // then it removes nothing
				return matches
			})
		case "-C":
			if !path.IsAbs(value) {
				value = path.Join(working, value)
			}
			o[flag+value] = Option{Argument: flag + value}
		case "--preset":
			o[flag] = Option{Argument: flag + "=" + value}
		}
		if s := cache[name]; strings.HasSuffix(s.Type, "PATH") && s.Kind != Compiler {
			o[name] = Option{Argument: "-D" + name + ":" + s.Type + "=" + s.Value}
		}
	}
}
