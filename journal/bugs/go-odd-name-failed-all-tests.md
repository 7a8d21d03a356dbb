# A Go file that go passes over failed all tests for its name

**Found by.** A tester of the fix.

**How it showed.** A file for Windows had a name in Latin-1. `quarry test` failed for every package, and said that the file led out of the project.

**Cause.** [Since go sees such names](go-drops-odd-names.md), it lists the file for vet among the ignored ones. That list is JSON, which replaces the odd bytes, so the name led nowhere.

**Fix.** Vet's step does not ask for such a file. Under go, vet does not find it either.

**Test.** `TestAGoFileWhoseNameIsNotUTF8IsNeverDropped`, which now runs the package's tests too.

**Cost.** None.
