# A command can race past a view's guard

**Open.** Found by an audit. A command that changes a path during its own call reads a FIFO outside the view's overlays, and so takes its bytes. Before Landlock's version 9 it can reach a socket too. The command is the user's own, and gains no right that it lacks under ninja.

**Cause.** The guard looks at the path, and then the kernel does. Landlock has one right for reading files and FIFOs, and no mount option shuts out FIFOs.

**A way to a fix.** The tracer could open each file itself, check what it got, and hand the command that descriptor. That was not tried.

**Test.** `TestAFIFOIsOutOfReachOfAPathThatChanges`, expected to fail.
