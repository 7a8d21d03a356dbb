package e2e_test

import (
	"maps"
	"testing"
)

func TestTranslationTellsEqualHeadersApart(t *testing.T) {
	const compile = "build a.o: sh ../a.c || sx\n  c = cc -c ../a.c -o a.o "
	const listed = compile + "-I. -MD -MF a.d\n  deps = gcc\n  depfile = a.d"
	const both = "#import \"a.h\"\n#import <b.h>\n"
	copied := chain("cp ../a.h b.h")
	for name, c := range map[string]translated{
		"with a depfile":     {edges: copied + listed},
		"with none":          {edges: copied + compile + "-I."},
		"as a system header": {edges: copied + compile + "-isystem . -MMD -MF a.d"},
		"generator's copy":   {configure: "cp p/a.h p/build/b.h", edges: chain(":") + listed},
		"copy with its time": {edges: chain("cp -p ../a.h b.h") + listed},
		"link":               {edges: chain("ln -s ../a.h b.h") + listed},
		"two sources":        {files: names{"p/build/b.h": "1,\n"}, edges: chain(":") + listed},
		"after a removal":    {edges: chain("cp ../a.h b.h; rm ../old") + listed},
		"space in the name": {
			files: names{"p/a.c": "int a[] = {\n#import \"a.h\"\n%:im\\\nport <b c.h>\n};\n"},
			edges: chain("cp ../a.h 'b c.h'") + listed,
		},
		"name that reads as two others": {
			files: names{"p/a.c": "int a[] = {\n#include \"a.h b.h\"\n};\n", "p/a.h b.h": both},
			edges: copied + listed,
		},
		"last of a long list": {
			files: names{"p/a.c": "#include <stdio.h>\nint a[] = {\n#include \"c.h\"\n};\n", "p/c.h": both},
			edges: copied + compile + "-I. -MD -MP -MF a.d",
		},
		"then archived": {
			edges: copied + "build a.a a.o: sh ../a.c || sx\n  c = cc -I. -c ../a.c -o a.o && ar qc a.a a.o",
		},
		"copy of the system's": {
			files: names{"p/a.c": "#import <assert.h>\n#undef assert\n#import <b.h>\n#ifdef assert\nint both;\n#endif\n"},
			edges: chain("cp /usr/include/assert.h b.h") + listed,
		},
		"beside a file that is named as Clang's": {
			edges: chain("cp ../a.h b.h") + "build x.pch: sh\n  c = touch x.pch\n" +
				"build a.o: sh ../a.c x.pch || sx\n  c = (cc -I. -c ../a.c -o a.o)",
		},
		"first run fails": {
			files: names{"p/a.c": "int a[] = {\n" + both + "};\n_Static_assert(sizeof a > sizeof *a, \"\");\n"},
			edges: copied + listed,
		},
		"copy that imports another": {
			files: names{"p/a.h": "#ifdef A\n#import \"../c.h\"\n#import <d.h>\n#endif\n#define A\n", "p/c.h": "2,\n"},
			edges: chain("cp ../a.h b.h; cp ../c.h d.h") + listed,
		},
		"in a precompiled header": {
			files: names{"p/all.h": "static int a[] = {\n" + both + "};\n", "p/a.c": "int size = sizeof a;\n"},
			edges: copied + "build all.h.gch: sh sx\n  c = cc -I. -x c-header ../all.h -o all.h.gch\n" +
				"build a.o: sh ../a.c | all.h.gch\n  c = cc -I. -include all.h -c ../a.c -o a.o",
			output: "a.o", file: "/a.o",
		},
	} {
		files := names{"p/a.h": "1,\n", "p/old": "", "p/a.c": "int a[] = {\n" + both + "};\n"}
		maps.Copy(files, c.files)
		c.files = files
		t.Run(name, c.check)
	}
}

func TestTranslationHandsOnTimesOfAccess(t *testing.T) {
	const show = "stat -c %X a >time"
	for name, c := range map[string]translated{
		"alone":              {edges: chain("touch -a -d @1200000000 a", show)},
		"with the other":     {edges: chain("touch -d @1200000000 a", show)},
		"of an earlier file": {edges: chain("echo 1 >a", "touch -a -d @1200000000 a", "chmod 600 a", show)},
		"of a directory":     {edges: chain("mkdir a; touch -a -d @1200000000 a", ":", show)},
		"with two names":     {edges: chain("touch -a -d @1200000000 b", "ln b a", show)},
		"of a new link":      {edges: chain("touch a; ln a b", "find a b -atime +1 >old")},
		"of a new file":      {edges: chain("touch a", "find a -atime +1 >old")},
		"the generator's":    {configure: "touch -a -d @1200000000 p/build/a", edges: chain(show)},
	} {
		t.Run(name, c.check)
	}
}

func TestTranslationHandsOnHighLimits(t *testing.T) {
	const high = `n=$(awk '/processes/ { print $4 == "unlimited" ? 1000000 : $4 }' /proc/self/limits); `
	for name, configure := range map[string]string{
		"processes":          high + "ulimit -u $((n - 9)) || ulimit -p $((n - 9))",
		"soft, on processes": high + "ulimit -S -u $((n - 9)) || ulimit -S -p $((n - 9))",
		"one below the hard": "ulimit -n 1000; ulimit -S -n 999",
		"the builder's own":  high + "ulimit -u $n || ulimit -p $n; ulimit -n $(ulimit -Hn)",
	} {
		t.Run(name, translated{configure: configure, edges: chain("grep -e files -e proc /proc/self/limits >limits")}.check)
	}
}
