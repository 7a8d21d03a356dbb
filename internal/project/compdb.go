//go:build linux && !portable

package project

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path"

	"github.com/kballard/go-shellquote"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/step"
)

// A compilation is an entry of compile_commands.json.
type compilation struct {
	Directory string   `json:"directory"`
	File      string   `json:"file"`
	Arguments []string `json:"arguments"`
	Output    string   `json:"output,omitempty"`
}

// pathInWord matches an argument that is a path of the steps, or a flag with one.
var pathInWord = lazy.Regexp(`^(-[\w-]+?|-[^=]+=|@)?((?:` + step.DefaultDir + `|\.\./` + answers.Project +
	`)(?:/.*)?)$`)

// CompileCommands returns the text of a compile_commands.json, with every compile of the manifest.
// It makes the directories of their outputs, so that the commands can run.
func (c *Copy) CompileCommands() (text []byte, compiles int, _ error) {
	dir := c.inRoot(c.BuildDir)
	locate := func(name string) string {
		if !path.IsAbs(name) {
			name = path.Join(c.BuildDir, name)
		}
		return c.Locate(path.Clean(name))
	}
	graph, err := manifest.Load("build.ninja", func(name string) ([]byte, error) { return os.ReadFile(locate(name)) })
	if err != nil {
		return nil, 0, err
	}
	all := []compilation{}
	for _, edge := range graph.Edges {
		if edge.Deps() != "gcc" || len(edge.Inputs) != 1 || edge.Rule == "CUSTOM_COMMAND" ||
			edge.Rule == "CUSTOM_COMMAND_DEP" {
			continue
		}
		words, err := argumentsOf(edge)
		if err != nil {
			return nil, 0, fmt.Errorf("%s: %w", edge.Position, err)
		}
		if err := os.MkdirAll(path.Join(dir, path.Dir(path.Clean("/"+edge.Name()))), 0o777); err != nil {
			return nil, 0, err
		}
		for i, word := range words {
			if parts := pathInWord().FindStringSubmatch(word); parts != nil {
				words[i] = parts[1] + locate(parts[2])
			}
		}
		all = append(all, compilation{dir, locate(edge.Inputs[0].Path), words, edge.Name()})
	}
	text, err = json.MarshalIndent(all, "", "  ")
	return append(text, '\n'), len(all), err
}

// argumentsOf spells out a response file, which exists only while its command runs.
func argumentsOf(edge *manifest.Edge) (arguments []string, _ error) {
	words, err := shellquote.Split(edge.Command())
	for _, word := range words {
		more := []string{word}
		if edge.Rspfile() != "" && word == "@"+edge.Rspfile() && err == nil {
			more, err = shellquote.Split(edge.RspfileContent())
		}
		arguments = append(arguments, more...)
	}
	return arguments, err
}

// IsCompileCommands reports whether a text is such a file, so that a new one may replace it.
func IsCompileCommands(text io.Reader) bool {
	var all []compilation
	return json.NewDecoder(text).Decode(&all) == nil && (len(all) == 0 || all[0].Directory != "" && all[0].File != "")
}
