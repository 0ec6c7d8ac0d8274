# A part of the input passed for the whole

Status: what is left is a limit of any system, stated in [the promises](../../docs/promises.md#limits-of-any-system).
Cases: none

Found by the project's own records. A glob that the shell expanded over a local folder fitted only the files of the client's machine.

**Fixed for two or more names.** The client forms the narrowest glob of the names. If that gives just those here, and more on other machines, the command is refused until the glob is quoted or `--no-upload` is said. It costs one more listing in that case. Test: `test_a_glob_that_the_shell_expanded...` in `tests/cli/test_which_files.py`.

**Open.** In each of these, all that the nodes can see is also what a sound input shows.

- A glob that expands to one name. The shell then passes the very arguments of a user who means that file. The next test there shows it.
- A machine with its own files under a shared name, down at every listing, and a disk that was neither declared nor seen. Waiting for every machine would let any dead one stop all jobs on a share. `tests/listing/test_false_declarations.py` shows both, and the declarations that end them.
- Old files under two bare mount points of a read-only share without a marker. It has a test there too.
