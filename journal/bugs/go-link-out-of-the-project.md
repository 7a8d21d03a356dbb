# A Go source that is a link out of the project

**What happened.** Steps have only the project, so such a link leads nowhere there. For a `.go` file, go then failed with `no such file`. Any other source, such as a header, a C file or assembly, it passed over without a word, and the program had other bytes than on the user's machine.

**The fix.** The outline has a Go file that does not parse in the place of such a link. So go itself decides whether the name counts for this system, and which packages fail. The message names the link.
