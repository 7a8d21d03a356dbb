package project

import "testing"

func TestLocaliseChangesOnlyPathsInTheProject(t *testing.T) {
	p := &Project{Dir: "/home/$1"}
	for text, want := range map[string]string{
		"/build/project/a.c:1: x":                  "/home/$1/a.c:1: x",
		"from ../project/a.h:2,\n../project/a.c:3": "from /home/$1/a.h:2,\n/home/$1/a.c:3",
		"-I/build/project -I/build/project/d":      "-I/home/$1 -I/home/$1/d",
		"/build/build/../project/a.c":              "/home/$1/a.c",
		"/build/project2/a.c x/build/project/a.c":  "/build/project2/a.c x/build/project/a.c",
		"../../project/a.c":                        "../../project/a.c",
	} {
		if got := p.Localise(text); got != want {
			t.Errorf("%q became %q", text, got)
		}
	}
}
