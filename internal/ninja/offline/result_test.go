package offline

import (
	"strings"
	"testing"
)

func TestResultNeedsTheGeneratorsSystem(t *testing.T) {
	t.Chdir(t.TempDir())
	for system, same := range map[string]bool{DescribeSystem(): true, Key("another"): false} {
		if err := (&Plan{System: system}).Write(PartsMount); err != nil {
			t.Fatal(err)
		}
		if err := makeResult(); (err == nil) != same || !same && !strings.Contains(err.Error(), "--platform") {
			t.Errorf("with the same system %v: %v", same, err)
		}
	}
}
