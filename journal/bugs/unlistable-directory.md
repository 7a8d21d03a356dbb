# A builder refused to start beside sshd

**How it showed.** By reading. A builder that is not root refused any system directory that it could enter and not list, since [the image](blind-spots-of-the-image.md) cannot cover its files.
Fedora's `openssh-server` has one: its package gives `/usr/share/empty.sshd` the mode 711. So `quarry up` and `--local` would have failed there for every ordinary user. This was shown with such a directory, and not on Fedora.

**Fix.** The scan lists those directories, and counts them as closed. The sandbox covers each with an empty, read-only mount of mode 0.
A cover goes when its directory is replaced, so while there are any, each new version of the image starts the sandbox again.

**Tests.** `TestAStepCannotEnterWhatTheImageCannotList` and `TestWhatCannotBeReadButCanBeUsed`.

**Cost.** A step cannot use a toolchain in such a directory. A replay on the user's machine covers nothing.
