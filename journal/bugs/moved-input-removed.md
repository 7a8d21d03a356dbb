# A cleaner removed an input that the step had moved

**How it showed.** A step moved its inputs into a directory of its own. A second later `find -delete` removed one of them, the step's `cat *.txt` passed over it, and the short output entered the trace, 3 times of 3.

**Found by.** A review of [the fix that caused it](du-fails-a-build.md).

**Cause.** That fix followed moved copies by inode. For one that was nowhere, it asked only whether its first directory had changed before the first visit. The removal changed the second.

**Fix.** Moved copies are no longer followed. After a visit, a run counts only if every copy is still in its place, with its inode, and last changed before the visit.
Asking that no directory changed late would have doubted nearly every such step as well, since creating an output changes one.

**Test.** `TestAnEarlyChangeHidesNoLaterDamage`, in the cases with `mkdir w`.

**Cost.** A step that moves, replaces or removes an input [runs again](visitors-rerun-steps.md) after a visit at any time in its run. `sed -i` replaces its file. Not measured.
