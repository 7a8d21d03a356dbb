# A Go file whose name is not UTF-8 was dropped

Found by a tester of the clients.

**How it showed.** A file with a name in Latin-1 was left out of the program, with no word.

**Cause.** The listing dropped such names, on the guess that go cannot compile them. It can. And a pattern of `//go:embed` that matches one is an error for go, which we passed.

**Fix.** The listing keeps them as bytes, so go judges them. A recipe is JSON and cannot name such an input, so a source stands in the outline as a file that does not parse, and that quotes the reason. A name that go passes over, such as one for another system, does no harm.

**Cost.** A file that only a `//go:build` line excludes is refused too.

**Test.** `TestAGoFileWhoseNameIsNotUTF8IsNeverDropped`.
