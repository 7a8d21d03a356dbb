package ninja

// Meson's commands for "test" and "install" never change. What they do is in pickles, which are compared as commands.

import (
	"encoding/binary"
	"slices"
	"strings"
)

var (
	mesonPlans = []string{
		"meson-private/meson_test_setup.dat", "meson-private/meson_benchmark_setup.dat", "meson-private/install.dat",
	}
	// unorderedLists are the names before the lists that Meson makes from sets.
	unorderedLists = []string{"depends", "extra_paths", "LD_LIBRARY_PATH"}
)

// The opcodes of Python's pickletools that need more than to be copied.
const (
	pickleMark, pickleAppends, pickleAddItems = '(', 'e', 0x90
	pickleGet, pickleLongGet, pickleMemoize   = 'h', 'j', 0x94
	pickleFrame                               = 0x95
)

// These have the size of an opcode's argument, or of the count of its bytes, in protocols 4 and 5.
var (
	pickleArguments = map[byte]int{0x80: 1, 'K': 1, 'M': 2, 'J': 4, 'G': 8, pickleGet: 1, pickleLongGet: 4, pickleFrame: 8}
	pickleCounts    = map[byte]int{0x8c: 1, 'X': 4, 0x8d: 8, 'C': 1, 'B': 4, 0x8e: 8, 0x96: 8, 0x8a: 1, 0x8b: 4}
)

// plansOf takes a function that says where a file of the build directory is.
func plansOf(locate func(name string) string) (text string) {
	for _, name := range mesonPlans {
		text += strings.Join(pickledWords(readText(locate(name))), " ")
	}
	return text
}

// pickledWords returns what a pickle says, without what differs between runs: the order of sets, and which equal
// strings are one object. It runs nothing.
func pickledWords(pickle string) (words []string) {
	take := func(size uint64) (taken string) {
		size = min(size, uint64(len(pickle)))
		taken, pickle = pickle[:size], pickle[size:]
		return taken
	}
	var memo []string
	mark := 0 // of the last list or set, whose members are strings if it is to be sorted
	for pickle != "" {
		word := take(1)
		code := word[0]
		argument := take(uint64(pickleArguments[code] + pickleCounts[code]))
		number := binary.LittleEndian.Uint64(append([]byte(argument), make([]byte, 8)...))
		switch {
		case code == pickleFrame:
		case code == pickleMemoize && words != nil:
			memo = append(memo, words[len(words)-1])
		case (code == pickleGet || code == pickleLongGet) && number < uint64(len(memo)):
			words = append(words, memo[number])
		case pickleCounts[code] > 0:
			words = append(words, take(number))
		default:
			if code == pickleMark {
				mark = len(words)
			} else if code == pickleAddItems ||
				code == pickleAppends && mark >= 2 && slices.Contains(unorderedLists, words[mark-2]) {
				slices.Sort(words[mark:])
			}
			words = append(words, word+argument)
		}
	}
	return words
}
