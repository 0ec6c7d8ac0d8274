# Machines that joined after a listing were taken to have its files, so their real holders could go

Status: fixed.
Cases: a lead about `forget`, and a later find about `drain`

**Found by** independent testing of the latest fixes to jobs (model-run).

**How it showed.** Three machines had a shared folder, and a job on it was queued. A machine without the folder joined, and the three were drained. They were called safe to stop, `forget` took them without a word, and the job failed since its file had "vanished".

**Cause.** A file that every listing machine sees alike is recorded as being on "all", with no names. The drains read that as all machines known now, less those recorded as lacking it. `forget` skipped such files.

**Fix.** The list records who "all" were (`Inputs.seen_on`, in place of `without`), and `Inputs.by_holders` is the one place that says who had a file. `forget` asks the running machines for the files before it refuses, as it did for named holders.

**Rejected.** Having `forget` look for every such file on the running machines. It would then refuse any machine once last week's input has been deleted. Now only the last of the listing machines is in question.

**Tests.** `tests/simulation/test_later_machines.py`.

**Cost.** If all machines that listed a queued job's input are drained, they stay `draining` until it has loaded, also where the new ones share the folder. Forgetting the last of them needs `--lose-input` if a kept job's input has been deleted. Lists of earlier releases have no names, and protect nothing.
