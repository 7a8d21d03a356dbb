package dashboard

import (
	"strings"
	"testing"
)

func TestFirstError(t *testing.T) {
	const harmless = "cc -Werror -c error.c\nerror.c:1:2: warning: unused [-Wno-error]\nstd::error::Error, 0 errors\n"
	if found := firstError(harmless); found != (logExcerpt{}) {
		t.Errorf("found %+v", found)
	}
	for _, line := range []string{
		"a.c:3:1: error: no", "a.c:1:10: fatal error: b.h", "error[E0308]: mismatched types", "a.ts(1,1): error TS2304: no",
		"a.o: undefined reference to `f'", "--- FAIL: TestIt", "panic: nil", "Traceback (most recent call last):",
	} {
		found := firstError(harmless + line + strings.Repeat("\nerror: later", 100))
		if found.Line != 4 || !strings.HasPrefix(found.Text, line) || strings.Count(found.Text, "\n") != excerptLines {
			t.Errorf("%s: found %+v", line, found)
		}
	}
}
