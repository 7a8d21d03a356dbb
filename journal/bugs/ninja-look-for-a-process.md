# In a view, a look for a process found none

**Found by** an audit of the manual and the journal. A script that asks whether a server runs got "no" in every try, and was vouched for.

**Cause.** A view has its own processes. **Fix.** To list `/proc` and then ask for a process's name is an obstacle. The listing alone was too much: CMake does that to find its own children.

The same audit found that no script is checked without views, and that a command can race out of one. The first is what `unverified` is for, and the second takes intent. The manual now says both where it makes its promise.

**Test.** `machine/look_for_a_process`.
