package generator

// This file tells the commands that put times in an archive. They would not repeat with the clock's.
// Any doubt leaves an edge with the clock's times, as under ninja.

import (
	"path"
	"slices"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/command"
)

var (
	// comparingFlag matches the flags by which tar, zip and gzip may compare times, unpack them or run a program.
	comparingFlag = lazy.Regexp(`^(--(newer|after|clamp|keep-newer|listed|update|dif|compare|extract|get|` +
		`filesync|freshen|from-date|before-date|decompress|uncompress|use-compress|checkpoint)|` +
		`-[A-Za-z]*[INgudxS]|-tt?$)`)
	tarCreates = lazy.Regexp(`^(--create|-?[achjJvzf]*c[achjJvzf]*)$`)
)

// markPackers has the edges repeat that only make an archive. Its times are not the clock's, so no later edge may be
// able to unpack it.
func (x *Translation) markPackers() {
	exposed := make([]bool, len(x.steps))
	for i, edge := range slices.Backward(x.plan.Edges) {
		s := x.steps[i]
		packs, harmless := onlyPacks(s.Text)
		if run, runs := x.runs[s]; runs {
			run.Packs = packs && !exposed[i]
			x.runs[s] = run
		}
		for _, need := range edge.Needs {
			exposed[need] = exposed[need] || exposed[i] || !edge.Phony && !edge.Plain && !harmless
		}
	}
}

// onlyPacks reports whether a command is sure to neither compare nor unpack times, and whether it then makes
// an archive.
func onlyPacks(text string) (packs, harmless bool) {
	calls := command.Parse(text)
	for _, call := range calls {
		words := call.Words
		if end := slices.Index(words, "--"); end > 2 && path.Base(words[0]) == "meson" &&
			words[1] == "--internal" && words[2] == "exe" {
			words = words[end+1:]
		} else if len(words) > 2 && path.Base(words[0]) == "cmake" && words[1] == "-E" {
			words = words[2:]
		}
		if len(words) == 0 {
			return false, false
		}
		switch name := path.Base(words[0]); name {
		case "cd", ":", "true", "echo", "touch", "rm", "mkdir", "make_directory", "remove", "copy",
			"copy_if_different", "md5sum", "sha1sum", "sha256sum", "sha512sum":
		case "rcc":
			packs = true
		case "tar", "zip", "gzip":
			compares := slices.ContainsFunc(words, comparingFlag().MatchString)
			if packs = true; compares || name == "tar" && !slices.ContainsFunc(words, tarCreates().MatchString) ||
				name == "zip" && slices.Contains(words, "-f") {
				return false, false
			}
		default:
			return false, false
		}
	}
	return packs, len(calls) > 0
}
