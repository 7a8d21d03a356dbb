# A step had other tools than the user's shell

**How it showed.** A compile used the system's `cc` although an earlier edge had put another on the `PATH`. A link ignored `LPATH`. A `CPATH` in Latin-1 was ignored too.

**Cause.** Where a name leads on the `PATH` was remembered from its first use, before the edge ran, and the result was verified against that memory. `LPATH` was on no list. A recipe is JSON, which replaces bytes that are not UTF-8.

**Fix.** A command whose program an edge may make runs on the user's machine, and a result is verified against a fresh search. Steps get `LPATH`. A variable that is not UTF-8 keeps its edges on the user's machine.

The variables are still a list, from the tools' manuals. I thought of refusing every variable whose name is in a tool's bytes. Short names such as `CC` would match by chance, so I did not try it.

**Tests.** The ninja scripts `compiler_put_on_the_path` and `variables_of_the_tools`.

**Cost.** One search of the `PATH` for each program and round. Not measured.
