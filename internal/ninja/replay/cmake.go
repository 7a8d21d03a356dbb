package replay

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
)

const (
	cmakeCache = "CMakeCache.txt"
	// platform stands for the files in which CMake keeps what it has found out about those.
	platform = "the compiler or the system"
)

var (
	cacheEntry = lazy.Regexp(`(?m)^(?:"([^"\n]*)"|([^#/\n:][^\n:]*)):(\w+)=(?:'(.*\s)'|(.*))$`)
	// property matches the entries that say how another is shown.
	property          = lazy.Regexp(`-(ADVANCED|STRINGS|MODIFIED)$`)
	compilerArguments = lazy.Regexp(`_COMPILER_ARG1 "(.+)"\)`)

	// cmakeVariables are those from which a first run takes a setting.
	cmakeVariables = map[string]string{
		"CMAKE_C_COMPILER": "CC", "CMAKE_CXX_COMPILER": "CXX", "CMAKE_ASM_COMPILER": "ASM",
		"CMAKE_Fortran_COMPILER": "FC", "CMAKE_CUDA_COMPILER": "CUDACXX",
		"CMAKE_C_FLAGS": "CFLAGS", "CMAKE_CXX_FLAGS": "CXXFLAGS", "CMAKE_ASM_FLAGS": "ASMFLAGS",
		"CMAKE_Fortran_FLAGS": "FFLAGS", "CMAKE_CUDA_FLAGS": "CUDAFLAGS",
		"CMAKE_EXE_LINKER_FLAGS": "LDFLAGS", "CMAKE_SHARED_LINKER_FLAGS": "LDFLAGS", "CMAKE_MODULE_LINKER_FLAGS": "LDFLAGS",
	}
)

// newCMake returns nil if the directory has no cache.
func newCMake(dir string) *Generator {
	cache := readCache(path.Join(dir, cmakeCache))
	if cache["CMAKE_COMMAND"].Value == "" {
		return nil
	}
	quoted := func(name string) string { return manifest.ShellQuote(cache[name].Value) }
	generator := strings.TrimPrefix(cache["CMAKE_EXTRA_GENERATOR"].Value+" - "+cache["CMAKE_GENERATOR"].Value, " - ")
	return &Generator{
		Sources: cache["CMAKE_HOME_DIRECTORY"].Value,
		Cache:   cmakeCache,
		Files:   []string{cmakeCache, "CMakeFiles/[0-9]*/*.cmake", "CMakeFiles/VerifyGlobs.cmake"},
		Advice: func(have Settings, given Options, names []string) string {
			const afresh = "cmake --fresh with your options"
			// After -U a setting has the project's default, and not what a preset or a script of the user's gives.
			hasScript := slices.ContainsFunc(slices.Collect(maps.Keys(given)), func(name string) bool {
				return cmakeFlag().MatchString(name)
			})
			if len(names) == 0 || hasScript ||
				slices.ContainsFunc(names, func(name string) bool { return have[name].Kind != Choice }) {
				return "run " + afresh
			}
			return fmt.Sprintf("run: cmake -U%s %s (or %s)", strings.Join(names, " -U"), manifest.ShellQuote(dir), afresh)
		},
		Read: readCMake,
		Ways: cmakeWays,
		command: fmt.Sprintf("%s -G %s -S %s -B %s", quoted("CMAKE_COMMAND"), manifest.ShellQuote(generator),
			quoted("CMAKE_HOME_DIRECTORY"), quoted("CMAKE_CACHEFILE_DIR")),
		firstDir: platformDir(cache), first: platformDir(cache) + "/CMakeSystem.cmake",
		firstEnd: "CMakeFiles/cmake.check_cache",
	}
}

func readCache(name string) Settings {
	cache := Settings{}
	for _, match := range cacheEntry().FindAllStringSubmatch(readText(name), -1) {
		name, s := match[1]+match[2], Setting{Kind: Choice, Type: match[3], Value: match[4] + match[5]}
		switch {
		case s.Type == "STATIC" || property().MatchString(name):
			continue
		case s.Type == "INTERNAL":
			s.Kind = Answer
		case s.Type == "UNINITIALIZED" && s.Value != "": // mark_as_advanced can make an empty one
			s.Kind = Given
		case name == "CMAKE_TOOLCHAIN_FILE":
			s.Kind = Toolchain
		case strings.HasPrefix(name, "CMAKE_") && strings.HasSuffix(name, "_COMPILER"):
			s.Kind = Compiler
		}
		cache[name] = s
	}
	return cache
}

// platformDir returns a pattern, since a version may have a suffix that the cache lacks.
func platformDir(cache Settings) string {
	version := func(part string) string { return cache["CMAKE_CACHE_"+part+"_VERSION"].Value }
	return fmt.Sprintf("CMakeFiles/%s.%s.%s*", version("MAJOR"), version("MINOR"), version("PATCH"))
}

// readCMake joins each compiler with its arguments. The cache has those only if they came from a variable.
func readCMake(locate func(string) string) Settings {
	cache := readCache(locate(cmakeCache))
	var found string
	for _, file := range glob(locate("CMakeFiles"), path.Base(platformDir(cache))+"/CMake*.cmake") {
		found += readText(file)
		name := "CMAKE_" + strings.TrimSuffix(strings.TrimPrefix(path.Base(file), "CMake"), "Compiler.cmake") + "_COMPILER"
		compiler, exists := cache[name]
		if match := compilerArguments().FindStringSubmatch(readText(file)); exists && match != nil &&
			!strings.Contains(compiler.Value, ";") {
			separator := ";"
			if _, fromVariable := cache[name+"_ARG1"]; fromVariable {
				separator = " "
			}
			compiler.Value += separator + strings.Join(strings.Fields(match[1]), separator)
			cache[name] = compiler
			delete(cache, name+"_ARG1")
		}
	}
	cache[platform] = Setting{Kind: Answer, Value: found}
	return cache
}

func cmakeWays(name string, have, fresh Settings) (ways []Option) {
	s, variable := have[name], cmakeVariables[name]
	switch own, isJoined := strings.CutSuffix(s.Value, fresh[name].Value); {
	case name == platform:
		return nil
	case variable == "" || s.Kind == Given || s.Kind == Answer || strings.Contains(s.Value, ";"):
	case s.Kind == Compiler:
		ways = append(ways, Option{Variable: variable + "=" + s.Value})
	case isJoined && (variable != "LDFLAGS" || have["CMAKE_EXE_LINKER_FLAGS"] == have["CMAKE_SHARED_LINKER_FLAGS"]):
		ways = append(ways, Option{Variable: variable + "=" + strings.TrimSpace(own)}) // a toolchain's flags follow
	}
	if strings.HasSuffix(s.Type, "PATH") { // with no type, CMake would make it absolute
		name += ":" + s.Type
	}
	return append(ways, Option{Argument: "-D" + name + "=" + s.Value})
}
