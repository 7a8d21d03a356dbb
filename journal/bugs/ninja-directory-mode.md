# An output's directory kept an old mode, which reached an archive

**Found by** a tester of CMake and Meson projects. Ninja had made the directory under another umask.

**Cause.** A try saw the directory as it was.

**Fix.** If a script asks about such a directory, it is tried again with the mode that ninja would give now. Records note the directories that an edge changes itself, and those keep theirs. The directory on the disk stays as it is.

**Test.** `machine/directory_from_another_umask`.
