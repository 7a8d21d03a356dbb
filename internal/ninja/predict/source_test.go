package predict

import (
	"strings"
	"testing"
)

func TestWhichIncludesAreLikely(t *testing.T) {
	for _, text := range []string{
		"#include <likely>\n#if A\n#include <maybe>\n#endif\n  # include \"likely\"",
		"/* a\n * licence */\n#ifndef G\n#define G\n#include <likely>\n#ifdef A\n#else\n#include <maybe>\n#endif\n#include <likely>\n#endif",
		"#ifndef G\n#define G\n#else\n#include <maybe>\n#endif\n#if A\n#include <maybe>\n#endif",
		"#ifndef G\n#define OTHER\n#include <maybe>\n#endif",
		"#include <likely>\n#ifndef G\n#define G\n#include <maybe>\n#endif",
		"#if 0\n/*\n#endif\n*/\n#include <maybe>\n#endif",
		"/*\n#include <maybe>\n*/\n#include <likely> /* why */\n#define NAME <maybe.h>",
	} {
		found := parseIncludes([]byte(text))
		if len(found) != strings.Count(text, "likely")+strings.Count(text, "maybe") {
			t.Errorf("%q names %v", text, found)
		}
		for _, named := range found {
			if named.odds != map[string]Odds{"likely": Likely, "maybe": Possible, "maybe.h": Possible}[named.name] {
				t.Errorf("in %q, %+v", text, named)
			}
		}
	}
}
