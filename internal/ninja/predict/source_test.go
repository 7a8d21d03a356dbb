package predict

import (
	"strings"
	"testing"
)

func TestWhichIncludesAreSure(t *testing.T) {
	for _, text := range []string{
		"#include <sure>\n#if A\n#include <maybe>\n#endif\n  # include \"sure\"",
		"/* a\n * licence */\n#ifndef G\n#define G\n#include <sure>\n#ifdef A\n#else\n#include <maybe>\n#endif\n#include <sure>\n#endif",
		"#ifndef G\n#define G\n#else\n#include <maybe>\n#endif\n#if A\n#include <maybe>\n#endif",
		"#ifndef G\n#define OTHER\n#include <maybe>\n#endif",
		"#include <sure>\n#ifndef G\n#define G\n#include <maybe>\n#endif",
		"#if 0\n/*\n#endif\n*/\n#include <maybe>\n#endif",
		"/*\n#include <maybe>\n*/\n#include <sure> /* why */\n#define NAME <maybe.h>",
	} {
		found := parseIncludes([]byte(text))
		if len(found) != strings.Count(text, "sure")+strings.Count(text, "maybe") {
			t.Errorf("%q names %v", text, found)
		}
		for _, named := range found {
			if named.sure != (named.name == "sure") {
				t.Errorf("in %q, %+v", text, named)
			}
		}
	}
}
