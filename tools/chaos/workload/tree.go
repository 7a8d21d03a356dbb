package workload

import (
	_ "embed"
	"fmt"
	"strings"
)

const (
	treeDepth         = 3
	treeSources       = 6
	unspeculatedEvery = 3
	treeSteps         = treeDepth + treeSources + 1
)

//go:embed generate.sh
var generateScript string

// source is the text of one file. Each revision edits one file, so neighbours share the other compiles.
func (j Job) source(i int) string {
	return fmt.Sprintf("%s file %d edit %d\n", j.Run, i, (j.Revision+i)/treeSources)
}

// padding is the size of the part of the program that makes some of them several megabytes.
func (j Job) padding() int {
	if j.Revision%16 == 3 {
		return 5 << 20
	}
	return 1000
}

// Unspeculated returns the nth revision of a Tree that makes no guesses, and so runs only the steps that it lists.
func Unspeculated(n int) int { return n * unspeculatedEvery }

func (j Job) tree() (recipe, table) {
	sources := table{"generate.sh": generateScript, "header": j.Run + "\n"}
	for i := range treeSources {
		sources[fmt.Sprint("src/", i)] = j.source(i)
	}
	return recipe{
		Steps: map[string]step{"generate": {
			Inputs:  table{"generate.sh": "./generate.sh", "parent": "./header", "src": "./src"},
			Run:     []string{"sh", "-e", "generate.sh", fmt.Sprint(treeDepth), fmt.Sprint(j.padding())},
			Recipes: table{"out": "build.json"}, Speculate: j.Revision%unspeculatedEvery > 0,
		}},
		Outputs: table{
			"app":    "generate^out^app",
			"dist":   "generate^out^dist",
			"first":  "generate^out^dist/obj/0",
			"latest": "generate^out^dist/latest",
		},
	}, sources
}

// treeFiles does in Go what generate.sh and its steps do.
func (j Job) treeFiles() map[string]File {
	header := j.Run + "\n"
	for depth := treeDepth; depth > 0; depth-- {
		header += fmt.Sprintf("level %d\n", depth)
	}
	directory, link := File{Kind: KindDirectory}, Describe(KindLink, "obj/0")
	files := map[string]File{
		"dist": directory, "dist/obj": directory, "dist/empty": directory, "dist/latest": link, "latest": link,
	}
	var objects string
	for i := range treeSources {
		object := hash(header+j.source(i)) + "  -\n"
		files[fmt.Sprint("dist/obj/", i)] = regular(object)
		objects += object
	}
	app := regular(objects + repeat(hash(objects)+"  -", j.padding()))
	app.Executable = true
	files["app"], files["first"] = app, files["dist/obj/0"]
	return files
}

// repeat is what `yes line | head -c size` prints.
func repeat(line string, size int) string {
	return strings.Repeat(line+"\n", size/(len(line)+1)+1)[:size]
}
