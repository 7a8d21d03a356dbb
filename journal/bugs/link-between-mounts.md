# A link between mounts was sealed as another file

**Found by.** A tester of the sandbox.

**How it showed.** A generator saw its input `next` at `/w/src`, and made a link to `../src/version` in another mount. Its recipe got the file of the input named `src`, or failed if there was none. A report behind such a link was lost.

**Cause.** The builder took `..` from the top of a mount to the root of the inputs, where names are those of the mounts, and not of their paths.

**Fix.** A link's target is walked by the paths that the step saw, also among the parents of the mounts (`outputs/resolve.go`). A path that a recipe spells itself keeps the shape of the inputs. It costs nothing.

**A wrong guess.** At first a link had to end in a mount. That refused `up/src/version`, where `up` leads to the mounts' parent.

**Test.** `TestALinkBetweenMountsLeadsWhereTheStepSawIt`.
