package offline

// This file refuses the flags that make a compiler ask which processor it runs on. That is in no step's identity,
// so one builder's object would be linked with another's, and run on a third that lacks its instructions.

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

// nativeFlag matches such a flag of GCC, Clang, rustc, Intel's compilers and those for graphics cards.
var nativeFlag = lazy.Regexp(
	`(?:^|[\s'"=,;\\])((?:--?m(?:arch|tune|cpu|fpu)|(?:-C)?target-cpu|-arch|--(?:gpu-architecture|offload-arch))=native|-x[Hh]ost)\b`)

// nativeSigns has a part of each, which is quicker to find.
var nativeSigns = []string{"=native", "-xHost", "-xhost"}

// CheckProcessor looks in some commands and in their response files. locate returns the path of one, or "".
func CheckProcessor(texts []string, locate func(string) string) error {
	for read := map[string]bool{}; len(texts) > 0; texts = texts[1:] {
		if slices.ContainsFunc(nativeSigns, func(sign string) bool { return strings.Contains(texts[0], sign) }) {
			if flag := nativeFlag().FindStringSubmatch(texts[0]); flag != nil {
				return fmt.Errorf("%s means the processor of whichever builder runs it; turn that flag off with the "+
					"project's options, or name a processor that all builders have, as in -march=x86-64-v3", flag[1])
			}
		}
		for word := range strings.FieldsSeq(texts[0]) {
			if name, isResponse := strings.CutPrefix(strings.Trim(word, `'"`), "@"); isResponse && !read[name] {
				text, _ := os.ReadFile(locate(name)) // an edge may have yet to make it
				read[name], texts = true, append(texts, string(text))
			}
		}
	}
	return nil
}

var loneFlag = lazy.Regexp(`^(@|-\S+$|target-cpu=)`)

// textTools take such a flag as text. A compiler to which they pass it on is seen by itself. Compilers have too many
// names to be listed in their place.
var textTools = strings.Fields("[ awk bash cmake dash echo egrep env expr fgrep gawk grep mawk printf sed sh test")

// withoutNative fails if run gives any other program such a flag. One in a script or a variable's value may
// never be used.
func withoutNative(run func() error) error {
	hears := tracer.Overhear(nativeSigns)
	if err := run(); err != nil || !hears {
		return err
	}
	flags := slices.DeleteFunc(tracer.Overheard(textTools), func(word string) bool { return !loneFlag().MatchString(word) })
	return CheckProcessor(flags, func(name string) string {
		if info, err := os.Stat(name); err != nil || !info.Mode().IsRegular() {
			return ""
		}
		return name
	})
}
