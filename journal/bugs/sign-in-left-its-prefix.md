# Under a path prefix, signing in posted the token to another application

Status: fixed.
Cases: public-7

**Found by** a model-run test of 94699a4e.

**How it showed.** At `https://host/cp/`, the form posted the token to `/sign-in` of whatever served the host's root. The cookie, which holds the token, had `Path=/`.

**Cause.** The pages' addresses were absolute.

**Fix.** All are relative, and the cookie has no path, so the browser keeps it to the folder of the form's address. The gateway need not be told its prefix.

**What failed.** Relative addresses alone, on paper: some proxies serve `/cp` as they do `/cp/`, and from there `sign-in` is again the root's. So the first page posts to its own address. If the `Referer` shows that this has no slash, the cookie gets that path, and the reader is sent on with a slash.

**Test.** `test_under_a_prefix_the_token_and_its_cookie_stay_there` in `tests/gateway/test_pages.py`.
