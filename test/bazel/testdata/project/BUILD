load(":rules.bzl", "link", "script_test", "tree")

[genrule(name = n + "_o", srcs = [n + ".c", "answer.h"], outs = [n + ".o"], cmd = "cc -c %s.c -o $@" % n) for n in ["main", "answer"]]

genrule(name = "program", srcs = ["main.o", "answer.o"], outs = ["hello"], cmd = "cc $(SRCS) -o $@", executable = True)

tree(name = "tree", script = "mkdir -p a/b c/b && echo one > a/b/f && echo one > c/b/f && echo two > 'ü ñ#%.txt' && ln -s a/b/f near")

genrule(name = "from_tree", srcs = [":tree"], outs = ["from_tree.txt"], cmd = "cat $</c/b/f $</*.txt $</near > $@")

link(name = "link", target = "no/where")

genrule(name = "from_link", srcs = [":link"], outs = ["from_link.txt"], cmd = "readlink $< > $@")

genrule(name = "odd", srcs = glob(["odd/*"]), outs = ["日本 (1)%20.txt"], cmd = "cat odd/* > '$(RULEDIR)/日本 (1)%20.txt'; echo a warning >&2")

genrule(name = "large", outs = ["large.bin"], cmd = "head -c 200000000 /dev/zero > $@")

genrule(name = "from_large", srcs = ["large.bin"], outs = ["from_large.txt"], cmd = "wc -c < $< > $@")

script_test(name = "passes", data = ["hello"], script = "./hello | grep 42")

script_test(name = "fails", script = "echo it is broken; exit 3", tags = ["manual"])

script_test(name = "hangs", script = "echo so far; sleep 600", tags = ["manual"])

# The Go test decides how each run of this ends.
script_test(name = "flaky", data = ["flaky.txt"], script = ". ./flaky.txt", flaky = True, tags = ["manual"])

[genrule(name = "held_" + n, srcs = ["held.txt", "hello"], outs = ["held_%s.out" % n], cmd = "sh held.txt; $(location hello) > $@", tags = ["manual"]) for n in ["a", "b"]]

genrule(name = "held", srcs = ["held_a.out", "held_b.out"], outs = ["held.out"], cmd = "cat $(SRCS) > $@", tags = ["manual"])
