package generator

// This file writes the manifest by which real ninja runs a group of edges, and none of those before them.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/offline"
	"github.com/quarrylabs/quarry/internal/ninja/translate"
)

// Commands are in scripts, since a manifest cannot spell a newline.
const groupRules = "builddir = " + offline.GroupDir + `
bar = |
rule script
  command = /bin/sh $script
  description = $out
rule outside
  command = echo quarry: a dyndep file needs $out, so name that with --together too && false
`

var escaper = strings.NewReplacer("$", "$$", " ", "$ ", ":", "$:", "|", "${bar}")

func spell(nodes ...*manifest.Node) string {
	var text strings.Builder
	for _, node := range nodes {
		text.WriteString(" " + escaper.Replace(node.Path))
	}
	return text.String()
}

func (x *Translation) group(u *unit) *offline.Group {
	var text strings.Builder
	group, hasDyndep := new(offline.Group), false
	text.WriteString(groupRules)
	// Ninja starts the edges that are ready in the order of their manifest.
	edges := slices.SortedFunc(slices.Values(u.edges), func(a, b *manifest.Edge) int { return a.ID - b.ID })
	for _, edge := range edges {
		// The others' files are in place, unless they were never written.
		inputs := slices.DeleteFunc(edge.AllInputs(), func(input *manifest.Node) bool {
			return x.unitOf[input.Producer] != u && input != edge.Dyndep
		})
		if !x.hasWork(edge) {
			fmt.Fprintf(&text, "build%s: phony%s\n", spell(edge.AllOutputs()...), spell(inputs...))
			continue
		}
		fmt.Fprintf(&text, "build%s: script%s\n  script = %s\n  deps = %s\n  depfile = %s\n", spell(edge.AllOutputs()...),
			spell(inputs...), offline.ScriptFile(len(group.Scripts)), edge.Deps(), escaper.Replace(edge.Depfile()))
		if edge.Dyndep != nil {
			hasDyndep = true
			fmt.Fprintf(&text, "  dyndep =%s\n", spell(edge.Dyndep))
		}
		fmt.Fprintf(&text, "default%s\n", spell(edge.AllOutputs()[0]))
		s := translate.Step{Text: x.command(edge), Rspfile: edge.Rspfile(), RspfileContent: edge.RspfileContent()}
		group.Scripts = append(group.Scripts, x.translator.Script(&s))
	}
	if hasDyndep { // it may name the output of any edge, of which the generator may have left an older file
		earlier := u.ancestors()
		for _, edge := range x.Graph.Edges {
			if !earlier[x.unitOf[edge]] && x.hasWork(edge) {
				fmt.Fprintf(&text, "build%s: outside\n", spell(edge.AllOutputs()...))
			}
		}
	}
	group.Manifest = text.String()
	return group
}
