# A submodule without its repository uploaded ignored files

Found by a tester of the clients, by reading.

**How it showed.** A submodule's directory is mounted in a container without its project, or the disk of a `--separate-git-dir` is away. The directory counted as no checkout, so all of it was uploaded. The same held for a `.git` that is a link, and for any error but a lack of permission.

**Cause.** Such a directory was taken for a copy, on purpose, and a test demanded that. But a copy has the ignored files too.

**Fix.** A `.git` that leads elsewhere always stands for a repository. If that is out of reach, the client refuses, and says what to do.
One case has an answer from git: the checkout around tracks the directory's files, as after somebody has copied a submodule in and added it. That checkout's rules then hold.

**Cost.** Whoever builds from a bare copy of a submodule must delete its `.git` file.

**Tests.** `TestACheckoutThatCannotBeReadIsRefused`, and "a tracked copy of a submodule" in `TestWhatGitIgnoresIsLeftOut`.
