# Go's cache mixed two compilers of one version

**How it showed.** A writer's patched compiler had a release's version text. A clean machine with the usual compiler got its code. 0.8 does that too.

**Found by.** A tester of the connectors.

**Cause.** Go keys a released compiler by its version alone.

**Fix.** A shared result's key also has the digest of `go`, `compile`, `asm`, `cover` and `preprofile`. Nothing is shared if they changed during the command. If one is a wrapper, the program behind it is not seen.

**Tests.** `TestGoSharesNothingBetweenTwoCompilersOfOneVersion`.

**Cost.** Each go command hashes about 55 MB, and a writer that compiled does so twice. Machines of different systems no longer share what they cross-compile.
