package generator

// This file refuses the flags that make a compiler ask which processor it runs on. That is no part of a step's identity,
// so one builder's object would be linked with another's, and run on a third that lacks its instructions.

import (
	"fmt"
	"os"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
)

// nativeFlag matches such a flag of GCC, Clang, rustc, Intel's compilers and those for graphics cards.
var nativeFlag = lazy.Regexp(
	`(?:^|[\s'"=,;\\])((?:--?m(?:arch|tune|cpu|fpu)|(?:-C)?target-cpu|-arch|--(?:gpu-architecture|offload-arch))=native|-x[Hh]ost)\b`)

// checkProcessor looks in an edge's command and in its response files.
func (x *Translation) checkProcessor(edge *manifest.Edge) error {
	read := map[string]bool{edge.Rspfile(): true}
	for texts := []string{x.command(edge), edge.RspfileContent()}; len(texts) > 0; texts = texts[1:] {
		if text := texts[0]; strings.Contains(text, "=native") || strings.Contains(text, "-x") { // which is quicker
			if flag := nativeFlag().FindStringSubmatch(text); flag != nil {
				return fmt.Errorf("%s means the processor of whichever builder runs it; turn that flag off with the "+
					"project's options, or name a processor that all builders have, as in -march=x86-64-v3", flag[1])
			}
		}
		for word := range strings.FieldsSeq(texts[0]) {
			name, isResponse := strings.CutPrefix(strings.Trim(word, `'"`), "@")
			if isResponse && !read[name] {
				text, _ := os.ReadFile(x.locate(name)) // an edge may have yet to make it
				read[name], texts = true, append(texts, string(text))
			}
		}
	}
	return nil
}
