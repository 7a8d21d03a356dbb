# The commands of `compdb` fail with a precompiled header

**Found by** a tester of daily work. It is open.

**How it shows.** So do those of a unity build.

**Cause, as read.** CMake's generated files include sources by their paths on a builder, and only arguments are rewritten.

**A fix to try.** Rewrite that prefix in the copies.

**Test.** `compdb-fails-with-a-precompiled-header.sh`, in `test/known`, is marked.
