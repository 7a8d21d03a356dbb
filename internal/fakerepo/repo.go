// Package fakerepo makes a fake monorepo, its history and checkouts of it. All follows from a seed.
//
// The tree is areas of modules. A compile includes about 200 headers: 100 of the core, 80 of its area,
// and 4 each of its own module and four others. Every fourth module links a program. Each area has a
// schema, from which two nested generators make a library.
package fakerepo

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
)

const (
	coreHeaders       = 100
	areaHeaders       = 80
	moduleHeaders     = 4
	modulesUsed       = 4
	sourcesPerModule  = 30 // on average
	modulesPerArea    = 80
	modulesPerProgram = 4 // and twice as many shared with other programs
)

var areaNames = strings.Fields("audio billing compute display editor fonts graphics http index jobs keys layout mail net orders parser")

// Options give the size of a repository.
type Options struct {
	plan.Settings
	// Steps is about how many steps a cold build runs.
	Steps int
	// SourceScale multiplies the sizes of files. At 1, the tree for 40,000 steps is about 300 MB.
	SourceScale float64
	// Speculate sets that field of the configure step.
	Speculate bool
}

// Kind is the part that a file plays, which decides how much an edit of it rebuilds.
type Kind int

// The kinds of file.
const (
	Source Kind = iota
	ModuleHeader
	AreaHeader
	CoreHeader
	SchemaFile
	BuildFile
	RevisionFile // only configure reads it
	kinds
)

// File is a file of the source tree.
type File struct {
	Path  string
	Kind  Kind
	rules string // the text of a BuildFile
}

// Repo is the model of a repository. It never changes, so it is safe for concurrent use.
type Repo struct {
	Options
	Modules []plan.Module
	Files   []File
	byKind  [kinds][]int // indexes into Files, a directory's together
}

// New makes the repository that the options describe.
func New(options Options) *Repo {
	r := &Repo{Options: options}
	random := rand.New(rand.NewPCG(options.Seed, 1))
	r.addHeaders(plan.CoreHeaders, CoreHeader, coreHeaders)
	modules := max(options.Steps*2/(2*sourcesPerModule+3), 1)
	areas := (modules + modulesPerArea - 1) / modulesPerArea
	for i := range areas {
		name := areaNames[i%len(areaNames)]
		if i >= len(areaNames) {
			name += fmt.Sprint(i / len(areaNames))
		}
		r.addArea(random, name, modules*(i+1)/areas-modules*i/areas)
	}
	r.add(File{Path: plan.RevisionPath, Kind: RevisionFile})
	workspace := []string{options.String()}
	for _, module := range r.Modules {
		workspace = append(workspace, module.Dir)
	}
	r.add(File{plan.WorkspacePath, BuildFile, strings.Join(workspace, "\n") + "\n"})
	return r
}

func (r *Repo) add(file File) {
	r.byKind[file.Kind] = append(r.byKind[file.Kind], len(r.Files))
	r.Files = append(r.Files, file)
}

func (r *Repo) addHeaders(dir string, kind Kind, count int) {
	for i := range count {
		r.add(File{Path: fmt.Sprintf("%s/api%02d.h", dir, i), Kind: kind})
	}
}

func (r *Repo) addArea(random *rand.Rand, area string, modules int) {
	r.addHeaders(plan.Headers(area), AreaHeader, areaHeaders)
	r.add(File{Path: plan.SchemaPath(area), Kind: SchemaFile})
	dirs := make([]string, modules)
	for i := range dirs {
		dirs[i] = fmt.Sprintf("%s/mod%02d", area, i)
	}
	others := func(count int, not []string) []string {
		rest := slices.DeleteFunc(slices.Clone(dirs), func(dir string) bool { return slices.Contains(not, dir) })
		random.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
		return rest[:min(count, len(rest))]
	}
	spread := 0
	for i, dir := range dirs {
		module := plan.Module{Dir: dir, Uses: others(modulesUsed, dirs[i:i+1])}
		if i%modulesPerProgram == 0 {
			own := dirs[i:min(i+modulesPerProgram, modules)]
			module.Program = slices.Concat(own, others(2*modulesPerProgram, own))
		}
		// Sizes vary in pairs that cancel, so that the total stays near Options.Steps.
		if spread = -spread; i%2 == 0 {
			spread = random.IntN(sourcesPerModule * 2 / 3)
		}
		for j := range sourcesPerModule + spread {
			module.Sources = append(module.Sources, fmt.Sprintf("unit%02d.c", j))
			r.add(File{Path: dir + "/" + module.Sources[j], Kind: Source})
		}
		r.addHeaders(plan.Headers(dir), ModuleHeader, moduleHeaders)
		r.add(File{dir + "/" + plan.ModuleFile, BuildFile,
			"uses: " + strings.Join(module.Uses, " ") + "\nprogram: " + strings.Join(module.Program, " ") + "\n"})
		r.Modules = append(r.Modules, module)
	}
}

// Content returns the bytes of Files[index] at a version.
func (r *Repo) Content(index int, version Version) []byte {
	file := r.Files[index]
	if file.Kind == BuildFile {
		return []byte(file.rules)
	}
	median := 1500.0
	if file.Kind == Source {
		median = 5500
	}
	draw := plan.Hash(file.Path) + r.Seed
	size := int(plan.LogNormal(draw, median, 0.8) * r.SourceScale)
	text := fmt.Appendf(make([]byte, 0, size+256), "// %s, comment %d\n", file.Path, version.Comment)
	size += len(text) // The code must not depend on the length of the comment.
	text = fmt.Appendf(text, "long revision_%x = %d;\n", draw, version.Code)
	for len(text) < size {
		draw = plan.Mix(draw + 1)
		text = fmt.Appendf(text, "static inline unsigned long value_%x(unsigned long x) { return x * %dUL; }\n", uint32(draw), draw)
	}
	return text
}
