//go:build linux && !portable

package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/git"
	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/goal"
	"github.com/quarrylabs/quarry/internal/gobuild"
	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/generator"
	"github.com/quarrylabs/quarry/internal/ninja/offline"
	"github.com/quarrylabs/quarry/internal/ninja/translate"
	"github.com/quarrylabs/quarry/internal/project"
	"github.com/quarrylabs/quarry/internal/recipe"
)

type initCommand struct {
	console
	dir, image, platform string
	file, preset         string
	noGit                bool
	isGo, uploadGo       bool
}

func newInitCommand() *cobra.Command {
	var c initCommand
	cmd := &cobra.Command{
		Use:   "init [-C DIR] [--file NAME] [--preset NAME] [--no-git] [TARGET...] [-- OPTION...]",
		Short: "Write the recipe for a CMake, Meson or Go project",
		Long: `Write DIR/build.json, which configures, builds and tests the project in DIR on the cluster.

Its outputs are "tests" and each TARGET, which is a file's path in the build
directory, or CMake's name for a program or library. With no TARGET, that whole
directory is the output "build-directory". Any other target, and "install", can
be built by its name all the same.
Each OPTION goes to cmake, or to 'meson setup', which start in DIR. They find it at
/build/project, so its path is replaced with that. They find no other file of this
machine.
In a git checkout, the project gets git's answers at each build: its commit, its
description, and whether it is dirty. For that, the newest commits are uploaded,
without their files, and every user of the cluster can read them.

For a Go module or workspace, the outputs are "tests" and each program, by the name
of its directory. A TARGET chooses one. Each OPTION is added to GOFLAGS. The recipe
records your go, its settings and GOPROXY. A project that also has the files of
CMake or Meson gets those tools, unless you give --go.`,
		Example: `  quarry init app -- -DCMAKE_BUILD_TYPE=Release
  quarry build build.json^app -o ../out
  quarry test
  quarry init --file debug.json --preset debug`,
		RunE: c.console.run(c.run),
	}
	flags := cmd.Flags()
	flags.StringVarP(&c.dir, "directory", "C", ".", "the project is in `DIR`")
	flags.StringVar(&c.file, "file", defaultRecipe, "call the recipe `NAME`, as for a second configuration")
	flags.StringVar(&c.preset, "preset", "", "configure with CMake's preset `NAME`")
	flags.StringVar(&c.image, "image", "", "pin the tools to the directory at `REFERENCE`, such as 'quarry put' prints")
	flags.StringVar(&c.platform, "platform", "", "run steps on the builders of the platform `NAME`")
	// Uploads no commit, and refuses no question. Off, since many projects then choose another build type or version
	// without a word. Turn it on for a project that asks git what steps cannot get. See journal/git-answers.md.
	flags.BoolVar(&c.noGit, "no-git", false, "build as from an archive of the sources, which has no .git")
	flags.BoolVar(&c.isGo, "go", false, "build the Go module, even if DIR has the files of CMake or Meson")
	flags.BoolVar(&c.uploadGo, "upload-go", false, "store your Go in the cluster, even if it lies in /usr")
	return cmd
}

func newMesonCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "meson -- ARGUMENT...",
		Short: "Run Meson in a generator that outlasts edits",
		Long: `Run meson so that it does not ask for the size of each source below the working
directory. A workspace generator that does this stays a hit after an edit.`,
		Example: "  quarry meson -- setup build project",
		RunE: new(console).run(func(cmd *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return usageErrorf("give the arguments for meson")
			} else if err := offline.Watch(); err != nil {
				return err
			} else if err := generator.RunMeson(cmd.Context(), arguments); err != nil {
				return fmt.Errorf("meson: %w", err)
			}
			return nil
		}),
	}
}

func (c *initCommand) run(cmd *cobra.Command, targets []string) error {
	var options []string
	if dash := cmd.ArgsLenAtDash(); dash >= 0 {
		targets, options = targets[:dash], targets[dash:]
	}
	var whole any
	var err error
	isGo := c.isGo || gobuild.IsProject(c.dir) && !c.has("CMakeLists.txt") && !c.has("meson.build")
	if filetree.CheckName(c.file) != nil {
		return usageErrorf("--file takes a name with no directory, since the recipe lies beside the project's files")
	} else if c.preset != "" && (isGo || !c.has("CMakeLists.txt") || !c.has("CMakePresets.json") && !c.has(userPresets)) {
		return usageErrorf("--preset needs a CMakeLists.txt, and a CMakePresets.json or a %s", userPresets)
	}
	if isGo {
		whole, err = c.goRecipe(cmd.Context(), targets, options)
	} else {
		whole, err = c.recipe(targets, options)
	}
	if err != nil {
		return err
	}
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(whole); err != nil {
		return err
	}
	name := filepath.Join(c.dir, c.file)
	err = filetree.CreateFile(name, 0o666, filetree.Bytes(text.Bytes()))
	if errors.Is(err, fs.ErrExist) {
		return usageErrorf("%s exists already; remove it first, or give a second configuration its own name with --file",
			name)
	} else if err != nil {
		return err
	}
	c.notef("Wrote %s. Give it to 'quarry build'.", name)
	built, _ := fs.Glob(os.DirFS(c.dir), "*/build.ninja") // the pattern is valid
	for _, manifest := range built {
		name, _ := filepath.Abs(filepath.Join(c.dir, manifest)) // without its path, the note is given
		name, _ = filepath.EvalSymlinks(name)
		if standings, _ := new(git.Checkouts).Standings(cmd.Context(), []string{name}); standings[name] != git.Ignored {
			c.notef("Each build uploads the whole project, so move the build directory %s out of it, or have git ignore it.", filepath.Dir(manifest))
		}
	}
	return nil
}

// userPresets is a file that git ignores as a rule.
const userPresets = "CMakeUserPresets.json"

func (c *initCommand) has(name string) bool {
	_, err := os.Stat(filepath.Join(c.dir, name))
	return err == nil
}

// script configures and translates. The tool starts in the project, as the user's would. A project that has the files
// of both gets CMake.
func (c *initCommand) script(targets, options []string) (string, error) {
	configure, translation := "cmake -G Ninja -S . -B ../build", "./quarry ninja -C build --recipe generated.json all"
	if !c.has("CMakeLists.txt") {
		if !c.has("meson.build") {
			return "", usageErrorf("%s has neither a CMakeLists.txt nor a meson.build, nor a go.mod", c.dir)
		}
		configure, translation = "../quarry meson -- setup ../build .", translation+" "+generator.MesonsTests
	}
	if c.preset != "" { // the generator and the directories above overrule its own
		options = append([]string{"--preset=" + c.preset}, options...)
	}
	if len(options) > 0 {
		configure += " " + command.Join(options...)
	}
	for _, target := range targets { // "all" need not list it
		if target != translate.BuildOutput {
			translation += " " + command.Join(target)
		}
	}
	if c.platform != "" {
		translation += " " + command.Join("--platform="+c.platform)
	}
	return "./quarry " + offline.WatchVerb + "; (cd project && " + configure + "); " + translation, nil
}

var (
	pathOutside = lazy.Regexp(`(?:^|[=;:,\s'"\[])(?:-\w+)?((?:[^=;:,\s'"\[]*/)?\.\.[^;:,\s'"\]]*)`)
	// destination matches CMake's options that say where files go.
	destination = lazy.Regexp(`^(?:-D)?CMAKE_(?:INSTALL_\w+|STAGING_PREFIX|\w+_OUTPUT_DIRECTORY\w*)[:=]`)
)

// checkPaths refuses a relative path that leads to something beside the project. A step would find nothing there.
func checkPaths(options []string, dir string) error {
	for _, option := range slices.DeleteFunc(slices.Clone(options), destination().MatchString) {
		for _, match := range pathOutside().FindAllStringSubmatch(option, -1) {
			name := match[1]
			// A parent always exists, so that is no sign that a path is meant.
			mayBeText := filepath.Base(filepath.Clean(name)) == ".." && !strings.Contains(option, ":PATH=")
			if _, err := os.Stat(dir + "/" + name); err == nil && !filepath.IsLocal(name) && !mayBeText {
				return usageErrorf("%s lies outside the project, so no step would find it; move it into the project, "+
					"or give an absolute path that the builders have", name)
			}
		}
	}
	return nil
}

// movedOptions spells the paths in the project as its steps find them.
func movedOptions(options []string, dir, resolved string) (moved []string) {
	either := regexp.QuoteMeta(dir) + "|" + regexp.QuoteMeta(resolved)
	inProject := regexp.MustCompile(`((?:^|[=\s'"\[])(?:-\w+)?)(?:` + either + `)($|[/\s'"\]])`)
	for _, option := range options {
		moved = append(moved, listItem().ReplaceAllStringFunc(option, func(item string) string {
			return inProject.ReplaceAllString(item, "${1}"+offline.ProjectDir+"${2}")
		}))
	}
	return moved
}

var listItem = lazy.Regexp(`[^;:,]+`)

var fileOption = lazy.Regexp(
	`(?:^| )(?:--cross-file|--native-file|--toolchain|-C|-D ?CMAKE_TOOLCHAIN_FILE(?::\w+)?)[= ]?` +
		answers.Project + `/(.+)$`)

// fromProject respells a file of settings that is named from the directory above the project, as builders name it.
// That is the only relative path which release 0.10 found.
func (c *initCommand) fromProject(options []string) []string {
	respelt := slices.Clone(options)
	for i, option := range options {
		found := fileOption().FindStringSubmatch(strings.Join(options[max(i-1, 0):i+1], " "))
		if found == nil || c.has(answers.Project) || !c.has(found[1]) {
			continue
		}
		if start, ends := strings.CutSuffix(option, answers.Project+"/"+found[1]); ends {
			respelt[i] = start + offline.ProjectDir + "/" + found[1]
		}
	}
	return respelt
}

func (c *initCommand) recipe(targets, options []string) (map[string]any, error) {
	dir, err := filepath.Abs(c.dir)
	if err != nil {
		return nil, err
	}
	// As part of the recipe, these would run before any other target is done. They can be built all the same.
	targets = slices.DeleteFunc(targets, func(target string) bool { return target == "clean" || goal.IsInstall(target) })
	resolved, _ := filepath.EvalSymlinks(dir) // script reports a directory that is not there
	script, err := c.script(targets, movedOptions(c.fromProject(options), dir, cmp.Or(resolved, dir)))
	if err = cmp.Or(err, checkPaths(options, dir)); err != nil {
		return nil, err
	}
	type fields = map[string]any
	const offers = "configure^build^"
	outputs := fields{offline.TestsOutput: offers + translate.AllTests}
	if len(targets) == 0 {
		targets = []string{translate.BuildOutput}
	}
	for _, target := range targets {
		name := translate.OutputName(filepath.Clean(target))
		if err := recipe.CheckOutputName(name); err != nil {
			return nil, usageErrorf("bad target %q: %v", target, err)
		}
		if outputs[name] = offers + name; name == offline.TestsOutput {
			outputs[translate.AllTests] = offers + translate.AllTests
		}
	}
	run, fromGit := []string{"sh", "-ec", script}, recipe.NoGitReference
	if !c.noGit {
		run, fromGit = append([]string{"./quarry", answers.WrapVerb}, run...), recipe.GitReference+"./"
	}
	inputs := fields{".": fromGit, answers.Project: "./", "quarry": recipe.ProgramReference}
	configure := fields{
		"inputs": inputs, "run": run,
		"recipes": fields{"build": "generated.json"}, "workspace": fields{},
		"speculate":    true,  // CMake with GLOB_RECURSE runs after most edits, and writes the same again
		"reproducible": false, // both tools leave files with random names, orders and times in them
	}
	whole := fields{"steps": fields{"configure": configure}, "outputs": outputs}
	if c.platform != "" {
		configure["platform"] = c.platform
	}
	order, hasMakefile := offline.Record(resolved, false)
	if hasMakefile {
		inputs[offline.SpareInput] = "./"
	}
	env := fields{generator.DateVariable: generator.FixedDate}
	if configure["env"] = env; order != "" {
		env[offline.RecordVariable] = order
	}
	if c.preset != "" && c.has(userPresets) && !c.sharesPreset() {
		inputs[answers.Project+"/"+userPresets] = "./" + userPresets
	}
	if c.image != "" {
		whole["image"] = c.image
	}
	return whole, nil
}

// renewRecord returns the recipe with the present order of its files if a program among them has changed, or else nil.
func renewRecord(p *project.Project) []byte {
	if old := p.Variable(offline.RecordVariable); old == "" || !offline.HasChangedProgram(p.Dir, old) {
		return nil
	}
	order, _ := offline.Record(p.Dir, true)
	return p.SetVariable(offline.RecordVariable, order)
}

// sharesPreset reports whether the user's own file of presets does not define the chosen one. Other checkouts may
// lack it.
func (c *initCommand) sharesPreset() bool {
	text, _ := os.ReadFile(filepath.Join(c.dir, userPresets)) // CMake will say what is wrong with it
	name, _ := json.Marshal(c.preset)
	return c.has("CMakePresets.json") && !bytes.Contains(text, name)
}
