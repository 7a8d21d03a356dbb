# `quarry init` kept a path of the checkout, and offered a dangling link

**Found by.** A tester of `quarry init`.

**How it showed.** With `-DCMAKE_PREFIX_PATH=$PWD/site`, the program was built without that directory. For a library with a `VERSION`, the output was only a link.

**Cause.** Options were copied as typed, and CMake's name for such a library stands for its link.

**Fix.** The project's path in an option becomes `/build/project`. That name gives the library's file.

**Cost.** A path elsewhere on the user's machine is still not there in a step.

**Tests.** `TestInitMovesPathsInTheProject` and `TestInitOffersTheFileOfATargetWithAVersion`.
