# An edge failed after an earlier one had removed a link above its output

Fixed.

**Found by.** A comparison of small projects with ninja, and again by an audit.

**Cause.** The output's directory was made where the link had led when the generator ran.

**Fix.** It is made by the manifest's own spelling, at the edge's turn, as ninja does. A compile with such an output runs as a script does, since its place is not known beforehand.

**Cost.** Such a compile is slower. If the link has moved, select its file from `build-directory`.

**Test.** `TestTranslatedEdgesFindWhatEarlierOnesLeft`. It also refutes that two unordered edges can add to one undeclared archive unseen: that fails by name.
Of a file that both only overwrite, such as a linker's map, ninja too leaves either.
