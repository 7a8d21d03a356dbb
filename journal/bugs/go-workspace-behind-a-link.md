# A Go workspace behind a link was passed over

Found by a tester of the clients.

**How it showed.** A `go.work` used a link to a module elsewhere. `quarry init` in that link wrote a recipe without the workspace, so the program had a published module in place of the local one.

**Cause.** go looks for `go.work` above `$PWD`, and we asked it in the resolved directory.

**Fix.** go is asked in both. If they name different files, `init` refuses, since a recipe's paths start at its real directory. At the top of such a workspace it refuses too, where the build used to fail on a link to nothing. A link above the whole workspace changes nothing.

**Cost.** One more `go env`, behind a link.

**Test.** `TestAGoWorkspaceBehindALinkIsNotPassedOver`.
