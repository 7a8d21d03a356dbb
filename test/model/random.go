package model

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Universe is a random family of recipes that share programs and sources, so
// that their builds overlap. Every recipe offers "file" and "dir", and all but
// the innermost offer "recipe" too.
type Universe struct {
	random   *rand.Rand
	mistakes float64 // the chance that a choice is a bad one
	programs map[step.EncodedCommand]*Program
	byDepth  [generatorDepth + 1][]*Program // those that may appear in a recipe of that depth
	recipes  [generatorDepth + 1][]*Value
}

const generatorDepth = 3

// NewUniverse returns a Universe in which builds sometimes fail, or never do.
func NewUniverse(random *rand.Rand, withMistakes bool) *Universe {
	u := &Universe{random: random, programs: map[step.EncodedCommand]*Program{}}
	if withMistakes {
		u.mistakes = 0.01
	}
	const programsPerDepth, recipesPerDepth = 3, 3
	for depth := range generatorDepth + 1 {
		for range programsPerDepth {
			u.byDepth[depth] = append(u.byDepth[depth], u.newProgram(depth))
		}
		for range recipesPerDepth {
			u.recipes[depth] = append(u.recipes[depth], u.newRecipe(depth))
		}
	}
	return u
}

// Commit returns a recipe to submit: a new one, or one that was returned before.
func (u *Universe) Commit() *Value {
	if u.random.IntN(2) == 0 {
		return pick(u.random, u.recipes[generatorDepth])
	}
	return u.newRecipe(generatorDepth)
}

// Program returns the program that a command names.
func (u *Universe) Program(command step.EncodedCommand) *Program { return u.programs[command] }

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func (u *Universe) mistake() bool { return u.random.Float64() < u.mistakes }

// A program has few distinct results, which makes early cutoff common.
func (u *Universe) newProgram(depth int) *Program {
	number, failsSometimes, emitsOwnDepth := len(u.programs), u.random.Float64() < 5*u.mistakes, u.random.Float64() < 5*u.mistakes
	program := &Program{Number: number, Run: func(tree content.Digest) map[string]*Value {
		if failsSometimes && tree[1]%4 == 0 {
			return nil
		}
		file := File(fmt.Sprint("made by ", number, " as ", tree[0]%3))
		outputs := map[string]*Value{"file": file, "dir": directoryOf(file), "x": File(tree.Hex()), "y": Link("y"), "z": File("")}
		if emitsOwnDepth {
			outputs["recipe"] = u.recipes[depth][int(tree[2])%len(u.recipes[depth])]
		} else if depth > 0 {
			outputs["recipe"] = u.recipes[depth-1][int(tree[2])%len(u.recipes[depth-1])]
		}
		return outputs
	}}
	u.programs[program.Command()] = program
	return program
}

// Any two such directories merge: they differ only in files named after their content.
func directoryOf(file *Value) *Value {
	return Directory(map[string]*Value{"sub": Directory(map[string]*Value{
		"common": File("common"), "link": Link("../nowhere"), file.Digest.Hex()[:8]: file,
	})})
}

func (u *Universe) newRecipe(depth int) *Value {
	r := &Recipe{Steps: map[string]*Step{}, Outputs: map[string]Reference{}}
	var commands, merges []string
	for _, i := range u.random.Perm(2 + u.random.IntN(5)) {
		s := &Step{}
		for j := range u.random.IntN(4) {
			input := Input{fmt.Sprint("in/", j), u.reference(pick(u.random, []string{"file", "file", "link", "recipe"}), depth, commands, merges)}
			if u.random.IntN(3) == 0 || u.mistake() {
				input = Input{pick(u.random, []string{".", "include"}), u.reference("dir", depth, commands, merges)}
			}
			if u.mistake() {
				input.Path = pick(u.random, []string{".", "in"})
			}
			s.Inputs = append(s.Inputs, input)
		}
		name := fmt.Sprint("step ", depth, ".", i)
		if r.Steps[name] = s; len(commands) > 0 && u.random.IntN(4) == 0 {
			s.Inputs = slices.DeleteFunc(s.Inputs, func(input Input) bool { return input.Path != "." && input.Path != "include" })
			s.Inputs = append(s.Inputs, Input{".", u.reference("dir", depth, commands, merges)})
			merges = append(merges, name)
		} else {
			s.Program, commands = pick(u.random, u.byDepth[depth]), append(commands, name)
		}
	}
	r.Outputs["file"] = u.reference("file", depth, commands[len(commands)-1:], nil)
	r.Outputs["dir"] = u.reference("dir", depth, commands, merges)
	r.Outputs["link"] = u.reference("link", depth, commands, merges)
	if depth > 0 {
		r.Outputs["recipe"] = Reference{Step: pick(u.random, commands), Output: "recipe"}
	}
	return r.Seal(1 + u.random.IntN(4))
}

// reference returns a way to a value of that sort, through any number of generators.
func (u *Universe) reference(sort string, depth int, commands, merges []string) Reference {
	if sort == "link" || (sort == "file" && u.random.IntN(6) == 0) {
		r := u.reference("dir", depth, commands, merges)
		r.Selections = append(r.Selections, map[string]string{"link": "/sub/link", "file": "/sub/common"}[sort])
		return r
	}
	if sort == "recipe" && depth == 0 {
		sort = "file"
	}
	source := File(fmt.Sprint("source ", u.random.IntN(3)))
	var r Reference
	switch {
	case sort == "dir" && len(merges) > 0 && u.random.IntN(2) == 0:
		r = Reference{Step: pick(u.random, merges), Output: "out"}
	case len(commands) > 0 && (sort == "recipe" || depth == 0 || u.random.IntN(3) == 0):
		r = Reference{Step: pick(u.random, commands), Output: sort}
	case len(commands) > 0:
		r = Reference{Step: pick(u.random, commands), Output: "recipe"}
		for range u.random.IntN(depth) {
			r.Selections = append(r.Selections, "^recipe")
		}
		r.Selections = append(r.Selections, "^"+sort)
	case sort == "dir":
		r = Reference{Local: directoryOf(source)}
	case depth > 0 && u.random.IntN(4) == 0:
		r = Reference{Local: pick(u.random, u.recipes[depth-1]), Selections: []string{"^file"}}
	default:
		r = Reference{Local: source}
	}
	if u.mistake() {
		r.Selections = append(r.Selections, "^absent")
	} else if u.mistake() && r.Local == nil && len(r.Selections) == 0 {
		r.Selections = []string{"/absent"}
	}
	return r
}
