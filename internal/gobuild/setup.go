package gobuild

// This file writes the recipe of "quarry init", on the machine of the user.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"go/version"
	"maps"
	"net/url"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/vendoring"
)

// oldestGo is the first release whose build IDs are those of [stamp].
const oldestGo = "go1.24"

const (
	configureStep = "configure"
	generated     = configureStep + "^build^" // and then the name of an output of its recipe
)

// recorded are the settings of go that can change what it builds. A recipe has those that the user has changed.
var recorded = []string{
	"AR", "CC", "CGO_CFLAGS", "CGO_CPPFLAGS", "CGO_CXXFLAGS", "CGO_ENABLED", "CGO_FFLAGS", "CGO_LDFLAGS", "CXX",
	"GO386", "GOAMD64", "GOARCH", "GOARM", "GOARM64", "GOEXPERIMENT", "GOFIPS140", "GOFLAGS",
	"GOMIPS", "GOMIPS64", "GOOS", "GOPPC64", "GORISCV64", "GOTOOLCHAIN", "GOWASM", "GOWORK", "PKG_CONFIG",
}

type variables = map[string]string

// A Request is what the user asks of "quarry init".
type Request struct {
	Dir             string
	Targets, Flags  []string
	Platform, Image string
	// Locate returns the reference to a GOROOT that steps are to be given, or nothing if the builders have it.
	Locate func(goroot string) (reference string, err error)
}

// IsProject reports whether a directory is the top of a module or of a workspace.
func IsProject(dir string) bool {
	return exists(filepath.Join(dir, "go.mod")) || exists(filepath.Join(dir, "go.work"))
}

// Setup returns the recipe for a project.
func Setup(ctx context.Context, request Request) (*Recipe, error) {
	spelled, err := filepath.Abs(request.Dir)
	if err != nil {
		return nil, err
	}
	dir, err := filepath.EvalSymlinks(spelled)
	if err != nil {
		return nil, err
	}
	tool := goCommand{program: "go", dir: dir}
	settings, err := tool.settings(ctx)
	if err != nil {
		return nil, err
	} else if release, _, _ := strings.Cut(settings["GOVERSION"], " "); version.Compare(release, oldestGo) < 0 {
		return nil, fmt.Errorf("your go is %s, and this needs %s or a later release", settings["GOVERSION"], oldestGo)
	}
	if err := checkSpelling(ctx, goCommand{program: "go", dir: spelled}, dir, settings["GOWORK"]); err != nil {
		return nil, err
	}
	env, err := record(ctx, tool, settings, request.Flags)
	if err != nil {
		return nil, err
	}
	goWork := settings["GOWORK"]
	if goWork == "off" {
		goWork = ""
	} else if goWork != "" && (filepath.Base(goWork) != "go.work" || !within(dir, filepath.Dir(goWork))) {
		return nil, fmt.Errorf("GOWORK is %s, which is not the go.work of this directory or of one above it", goWork)
	}
	found, err := readModules(dir, goWork)
	if err != nil {
		return nil, err
	}
	if err := checkLinks(dir, found); err != nil {
		return nil, err
	}
	tool.env = []string{"GOFLAGS=" + env["GOFLAGS"]}
	r := newRecipe()
	if r.Outputs, err = offers(ctx, tool, found, request.Targets); err != nil {
		return nil, err
	}
	goroot, err := request.Locate(settings["GOROOT"])
	if err != nil {
		return nil, err
	}
	inputs, place := sourceInputs(dir, found)
	inputs[programInput] = recipe.ProgramReference
	o := Options{Dir: place, Platform: request.Platform}
	survey, configure := o.newGenerator("survey"), o.newGenerator("plan", "--go="+settings["GOVERSION"], "--name="+filepath.Base(dir))
	survey.Inputs, configure.Inputs, configure.Env = inputs, maps.Clone(inputs), env
	survey.Env = map[string]string{
		"GOPROXY": proxies(settings["GOPROXY"]), "GONOPROXY": settings["GONOPROXY"],
		"GOFLAGS": env["GOFLAGS"], "GOWORK": env["GOWORK"],
	}
	maps.DeleteFunc(survey.Env, func(_, value string) bool { return value == "" })
	configure.Inputs[outlineInput] = "survey^build^" + outlineInput
	configure.Inputs[modulesInput] = "survey^build^" + modulesInput
	if env["GOROOT"] = settings["GOROOT"]; goroot != "" {
		env["GOROOT"], configure.Inputs[gorootInput] = top+gorootInput, goroot
	}
	r.Image, r.Steps["survey"], r.Steps[configureStep] = request.Image, survey, configure
	return r, nil
}

// checkSpelling asks go in the directory as the user names it, above which it looks for a go.work. Steps have only the
// real one, dir, for which go has named goWork.
func checkSpelling(ctx context.Context, tool goCommand, dir, goWork string) error {
	if tool.dir == dir {
		return nil
	}
	settings, err := tool.settings(ctx)
	if err != nil {
		return err
	}
	own := settings["GOWORK"]
	above, _ := filepath.EvalSymlinks(filepath.Dir(own)) // go has just looked there
	if own == goWork || own != "" && filepath.Join(above, filepath.Base(own)) == goWork {
		return nil
	}
	return fmt.Errorf("%s leads through a link to %s, and go uses %s in the first but %s in the second; "+
		"put the module itself in the link's place, or set GOWORK=off",
		tool.dir, dir, cmp.Or(own, "no go.work"), cmp.Or(goWork, "no go.work"))
}

// checkLinks refuses a module that steps would find as a link to nothing.
func checkLinks(dir string, found *modules) error {
	paths := slices.Concat([]string{dir}, found.mains, found.replacing)
	for _, name := range found.mains {
		resolved, err := filepath.EvalSymlinks(name)
		isCovered := slices.ContainsFunc(paths, func(other string) bool { return other != name && within(name, other) })
		isThere := slices.ContainsFunc(paths, func(other string) bool { return within(resolved, other) })
		if err == nil && isCovered && !isThere {
			return fmt.Errorf("the module %s leads through a link to %s, which steps do not have; "+
				"put the module itself there, or name its real place in go.work", name, resolved)
		}
	}
	return nil
}

// record returns the variables that make go in a step act as it does here.
func record(ctx context.Context, tool goCommand, settings variables, flags []string) (variables, error) {
	changed, err := tool.settings(ctx, "-changed")
	if err != nil {
		return nil, err
	}
	// The default of the first depends on whether the machine has a C compiler. The second may come from GOROOT.
	env := map[string]string{"CGO_ENABLED": settings["CGO_ENABLED"], "GOTOOLCHAIN": settings["GOTOOLCHAIN"]}
	for _, name := range recorded {
		if changed[name] != "" && name != "GOWORK" {
			env[name] = changed[name]
		}
	}
	if settings["GOWORK"] == "off" {
		env["GOWORK"] = "off"
	}
	for _, flag := range flags {
		switch quote := "'"; { // GOFLAGS has no escapes
		case !strings.ContainsAny(flag, " \t\n'\""):
		case strings.Contains(flag, quote) && strings.Contains(flag, `"`):
			return nil, fmt.Errorf("GOFLAGS cannot hold a flag with both kinds of quotes: %s", flag)
		case strings.Contains(flag, quote):
			flag = `"` + flag + `"`
		default:
			flag = quote + flag + quote
		}
		env["GOFLAGS"] = strings.TrimSpace(env["GOFLAGS"] + " " + flag)
	}
	_, err = parseFlags(env["GOFLAGS"])
	return env, err
}

// proxies leaves passwords out of a value of GOPROXY, and all that a fetch cannot ask.
func proxies(goProxy string) string {
	var servers []string
	for _, server := range vendoring.GoProxies(goProxy) {
		if address, err := url.Parse(server); err == nil {
			address.User = nil
			servers = append(servers, address.String())
		}
	}
	if len(servers) == 0 {
		return "off"
	}
	return strings.Join(servers, ",")
}

// sourceInputs gives the generators the project and the modules beside it, each at its place relative to the others.
func sourceInputs(dir string, found *modules) (inputs map[string]any, place string) {
	paths := slices.Concat([]string{dir}, found.mains, found.replacing)
	for _, name := range []string{"go.work", "go.work.sum", "vendor"} {
		paths = append(paths, filepath.Join(found.root, name))
	}
	paths = slices.DeleteFunc(paths, func(name string) bool { return !exists(name) })
	common := dir
	for _, name := range paths {
		for !within(name, common) {
			common = filepath.Dir(common)
		}
	}
	inputs = map[string]any{}
	for _, name := range paths {
		isCovered := slices.ContainsFunc(paths, func(other string) bool { return other != name && within(name, other) })
		if isCovered && !strings.HasPrefix(filepath.Base(name), "go.work") { // which git often ignores
			continue
		}
		input, _ := filepath.Rel(common, name) // all are absolute
		reference, _ := filepath.Rel(dir, name)
		switch reference = local(reference); {
		case reference == "./." || reference == "./..":
			reference = reference[len("./"):] + "/"
		case strings.HasPrefix(reference, "./../"):
			reference = reference[len("./"):]
		}
		inputs[path.Join(sourcesInput, input)] = reference
	}
	place, _ = filepath.Rel(common, dir)
	return inputs, place
}

// offers returns the outputs of the recipe: the tests, and the programs that the targets name, or all.
func offers(ctx context.Context, tool goCommand, found *modules, targets []string) (map[string]string, error) {
	patterns := found.patterns(tool.dir)
	if len(patterns) == 0 {
		return nil, errors.New("go.work uses no module in this directory; add it with \"go work use\", or set GOWORK=off")
	}
	packages, err := tool.list(ctx, append([]string{"-find"}, patterns...)...)
	if err != nil {
		return nil, err
	}
	var dirs []string
	for _, one := range packages {
		if dir, _ := filepath.Rel(tool.dir, one.Dir); one.isProgram() { // both are absolute
			dirs = append(dirs, dir)
		}
	}
	outputs, unknown := map[string]string{TestsOutput: generated + TestsOutput}, slices.Clone(targets)
	for i, name := range programNames(dirs, filepath.Base(tool.dir)) {
		names := func(target string) bool { return target == name || path.Clean(target) == dirs[i] }
		if unknown = slices.DeleteFunc(unknown, names); len(targets) == 0 || slices.ContainsFunc(targets, names) {
			outputs[name] = generated + ProgramOutput(dirs[i])
		}
	}
	if unknown = slices.DeleteFunc(unknown, func(target string) bool { return target == TestsOutput }); len(unknown) > 0 {
		return nil, fmt.Errorf("the project has no program %s; its programs are in: %s", unknown[0], strings.Join(dirs, ", "))
	}
	return outputs, nil
}

// programNames gives each program the name of its directory. Those that would share one get their paths, with - for /.
func programNames(dirs []string, topName string) []string {
	names := make([]string, len(dirs))
	for _, name := range []func(dir string) string{
		func(dir string) string { return path.Base(path.Join(strings.ReplaceAll(topName, "^", "-"), dir)) },
		func(dir string) string { return strings.ReplaceAll(path.Join(".", dir), "/", "-") },
		ProgramOutput,
	} {
		users := map[string]int{TestsOutput: 1, ".": 1}
		for i, dir := range dirs {
			if names[i] != "" {
				users[names[i]]++
			} else {
				users[name(dir)]++
			}
		}
		for i, dir := range dirs {
			if names[i] == "" && users[name(dir)] == 1 {
				names[i] = name(dir)
			}
		}
	}
	return names
}
