# The names of a submodule's other branches were uploaded

Found by a tester of the clients.

**How it showed.** A project that never asks git had a detached submodule with no tag. Any user could read the name of a private branch or a remote of that submodule among the generator's inputs.

**Cause.** `git submodule status` was stored whole, and its last resort is `git describe --all`.

**Fix.** A description is kept if it is by a tag, a hash or the branch that is checked out. Any other is withheld, and `submodule status` is then refused. Withholding all branches would have refused most fresh clones, so `main`, `master` and the `HEAD` of `origin` are kept too.

**Cost.** That refusal, and up to two more commands for such a submodule.

**Test.** `TestASubmodulesOtherBranchesAreNotUploaded`.
