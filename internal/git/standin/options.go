package standin

import (
	"slices"
	"strings"
)

// arguments are those of a command, sorted by their kinds.
type arguments struct {
	options  []option
	operands []string // before a "--"
	paths    []string // after it
}

type option struct{ name, value string }

// arguments refuses an option that is not among the known, which have spaces between them. One that ends with "="
// needs a value, which may be the next word. Others may have a value after "=". "-NUMBER" stands for all numbers.
func (q *question) arguments(known string) (a arguments, _ error) {
	names := strings.Fields(known)
	for words := q.words; len(words) > 0; words = words[1:] {
		word := words[0]
		name, value, hasValue := strings.Cut(word, "=")
		switch {
		case word == "--":
			a.paths = words[1:]
			return a, nil
		case !strings.HasPrefix(word, "-") || word == "-":
			a.operands = append(a.operands, word)
			continue
		case slices.Contains(names, name):
		case slices.Contains(names, name+"="):
			if !hasValue && len(words) > 1 {
				words = words[1:]
				value = words[0]
			}
		case len(word) > 2 && slices.Contains(names, word[:2]+"="): // as -n1
			name, value = word[:2], word[2:]
		case strings.Trim(word[1:], "0123456789") != "" || !slices.Contains(names, "-NUMBER"):
			return a, unknownOption(name)
		}
		a.options = append(a.options, option{name, value})
	}
	return a, nil
}

// words spells the options for git.
func (a arguments) words() (words []string) {
	for _, o := range a.options {
		if o.value != "" && strings.HasPrefix(o.name, "--") {
			o.name += "="
		}
		words = append(words, o.name+o.value)
	}
	return words
}

// values returns those of the options that have one of some names.
func (a arguments) values(names ...string) (values []string) {
	for _, o := range a.options {
		if slices.Contains(names, o.name) {
			values = append(values, o.value)
		}
	}
	return values
}

func (a arguments) has(names ...string) bool { return len(a.values(names...)) > 0 }

// last returns the value that counts, or "".
func (a arguments) last(names ...string) string {
	values := append([]string{""}, a.values(names...)...)
	return values[len(values)-1]
}
