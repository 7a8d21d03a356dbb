package testkit

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const conduct = "TESTKIT_CONDUCT"

// TestSubject is what the other test looks at, in a process of its own.
func TestSubject(t *testing.T) {
	if os.Getenv(conduct) == "" {
		t.Skip("TestOutcomes runs it")
	}
	t.Run("a name with (signs)", func(t *testing.T) {
		KnownBug(t, "example", "the symptom")
		switch os.Getenv(conduct) {
		case "shows":
			t.Error("the symptom")
		case "crashes":
			panic("the symptom")
		case "breaks":
			t.Error("something else")
		case "lacks":
			Need(t, "no such program")
		}
	})
}

func TestOutcomes(t *testing.T) {
	for _, c := range []struct {
		conduct, ci, says string
		passes            bool
	}{
		{"shows", "true", "failed as expected", true},
		{"crashes", "true", "failed as expected", true},
		{"passes", "true", "did not show", false},
		{"breaks", "true", "failed without", false},
		{"lacks", "", "cannot be shown here", true},
		{"lacks", "true", "CI must run this test", false},
	} {
		subject := exec.Command(os.Args[0], "-test.v", "-test.run=^TestSubject$")
		subject.Env = append(os.Environ(), conduct+"="+c.conduct, "CI="+c.ci, showBugs+"=")
		if output, err := subject.CombinedOutput(); (err == nil) != c.passes || !strings.Contains(string(output), c.says) {
			t.Errorf("%+v: %v\n%s", c, err, output)
		}
	}
}
