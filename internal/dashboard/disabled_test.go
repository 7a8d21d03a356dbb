package dashboard

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestADisabledCaseOfGoogleTestIsShownAsSkipped(t *testing.T) {
	testkit.KnownBug(t, "dashboard-passes-a-disabled-case", "1 passed and 0 skipped")
	var view reportsView
	view.take(view.read("r.xml",
		[]byte(`<testsuite><testcase name="DISABLED_a" status="notrun" result="suppressed"/></testsuite>`)))
	if view.Skipped != 1 {
		t.Errorf("it shows %d passed and %d skipped", view.Passed, view.Skipped)
	}
}
