package command

import "slices"

// IsPlain reports whether a line only calls compilers, assemblers, archivers and the simple tools that are understood,
// with any flags. Those handle no signal that observing could disturb, and gain no rights. program returns the file
// that the shell runs for a word, or "" unless that is a program of the machine's.
func IsPlain(text string, program func(word string) string) bool {
	calls := Parse(text)
	return calls != nil && !slices.ContainsFunc(calls, func(call Call) bool {
		words := call.Words
		if words[0] == ":" || words[0] == "true" || call.extractsSymbols() {
			return false
		}
		switch name := ToolName(program(words[0])); name {
		case "ar", "ranlib", "as", "nasm", "yasm":
			return false
		case "cmake":
			return len(words) < 3 || words[1] != "-E" || !new(Job).cmake(words[2], words[3:])
		default:
			return !drivers[name] && !fileTools[name]
		}
	})
}

// HandlesFiles reports whether a plain line copies or links files, or sends output to one, which could be any.
func HandlesFiles(text string) bool {
	return slices.ContainsFunc(Parse(text), func(call Call) bool {
		name := ToolName(call.Words[0])
		return fileTools[name] && name != "rm" || call.Output != ""
	})
}

// ExtractsSymbols reports whether a line is Meson's listing of a shared library's symbols. That reads its old output
// only to leave an equal one alone.
func ExtractsSymbols(text string) bool {
	calls := Parse(text)
	return len(calls) == 1 && calls[0].extractsSymbols()
}

func (c *Call) extractsSymbols() bool {
	i := slices.Index(c.Words, "--internal") // after meson, or after Python and meson
	return i > 0 && i < 4 && i+1 < len(c.Words) && c.Words[i+1] == "symbolextractor"
}
