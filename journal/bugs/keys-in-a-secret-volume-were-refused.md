# Keys in a read-only Secret volume were refused, with advice that could not work

Status: fixed.
Cases: a later find

**Found by** independent testing (model-run).

**Cause.** Only the folder's mode was checked. Such a volume has 1777, and `chmod` fails on it.

**Fix.** On a read-only volume the modes of the secret and the private key count, and the refusal names `defaultMode`. A writable folder is judged as before.

**Test.** `tests/cluster/test_keys.py`. Kubernetes itself was not run.
