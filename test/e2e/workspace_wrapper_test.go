package e2e_test

import (
	"fmt"
	"testing"
)

func TestAWorkspacesWrapperRunsOnlyAtNeed(t *testing.T) {
	w := onShared(t)
	const script = `cat a.h b.h c.c >obj/deps; echo "how$BY$QUARRY_TWINS" >new/dir/how`
	file := w.Write("build.json", fmt.Sprintf(`{"outputs": {"out": "s^out"}, "steps": {"s": {
		"inputs": {".": "./src"}, "run": ["sh", "-ec", %q, %q], "workspace": {
			"directories": ["/build/new/dir"], "discard": ["/build/obj/deps", "/build/never"],
			"wrapper": {"run": ["env", "BY=-wrapper"], "if_present": ["/build/d/flag"], "if_twins": true}}}}}`,
		script, w.Salt))
	w.Shell("mkdir -p src/real; cd src; ln -s real obj; echo 1 >a.h; echo 2 >b.h; echo 3 >c.c")
	for _, turn := range []struct{ edit, how, want string }{
		{":", "ran", "how"},
		{"cp a.h unread.h", "cached", "how"},
		{"cp a.h b.h", "ran", "how"},
		{"echo '#import <a.h>' >c.c", "ran", "how-wrapper1"},
		{"echo 2 >b.h", "ran", "how"},
		{"echo 3 >c.c; echo '#pragma once' >a.h", "ran", "how"},
		{"cp a.h b.h", "ran", "how-wrapper1"},
		{"echo 2 >b.h; mkdir d; touch d/flag", "ran", "how-wrapper"},
		{"mv d e", "cached", "how"},
		{"ln -s e d", "ran", "how-wrapper"},
	} {
		w.Shell("rm -rf got; cd src; " + turn.edit)
		build := w.Build(file, "-o", "got")
		equal(t, "steps after "+turn.edit, history(w, build.ID), "s:"+turn.how)
		equal(t, "files after "+turn.edit, w.Shell("cd got/out; grep -r ."), "new/dir/how:"+turn.want+"\n")
	}
}
