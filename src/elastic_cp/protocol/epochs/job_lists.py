"""A coordinator's reading and writing of the file that has its job's lists."""

from msgspec.structs import replace

from elastic_cp.protocol.core import label_files
from elastic_cp.protocol.core.label_files import JobLists
from elastic_cp.protocol.core.records import Inputs, Spec
from elastic_cp.protocol.core.stored import Folder
from elastic_cp.protocol.epochs.view import Stall, View, some
from elastic_cp.protocol.storage.store import Store
from elastic_cp.tensor.source import InputOptions


async def load(view: View) -> None:
    """Makes the spec of a view that has just been opened whole."""
    writer, host = view.writer, view.cluster.host
    if (folder := writer.record.lists) and folder.path not in writer.lists:
        if view.inventory.missing(folder):
            holders = some(folder.files[0].holders)
            raise Stall(
                f"no live node has a copy of the job's filters and lists, which were on {holders}. If they "
                "are lost for good, cancel the job and repeat its command"
            )
        data = await Store(host, view.cluster.peers).fetch(view.inventory.locate(folder, 0))
        writer.lists = {folder.path: await host.threads.quick(lambda: label_files.unpack(data, JobLists))}
    spec = writer.whole_record.spec
    assert spec is not None
    view.spec = spec


async def save(view: View, spec: Spec, said: InputOptions, dataset: InputOptions | None) -> None:
    """Writes the job's record with these options."""
    writer, own = view.writer, _own(view)
    folder = await _saved(view, replace(JobLists.of(spec, said, dataset, own.uploads), listed=own.listed))
    bare = label_files.bare_spec(spec)
    if (folder, bare) != (writer.record.lists, writer.record.spec) or writer.record.said is None:
        write = writer.write_soon if folder == writer.record.lists else writer.write
        await write(lambda record: replace(record, spec=bare, said=label_files.bare(said), lists=folder))


async def inputs(view: View) -> Inputs | None:
    """The whole list of the job's files, once it is fixed."""
    return _whole(view, await view.cluster.registry.inputs(view.writer.record))


async def fix_inputs(view: View, listed: Inputs) -> Inputs:
    """The file comes first. If an earlier epoch's bare list lands meanwhile, it stands for this one."""
    if label_files.bare_inputs(listed, view.spec.known_folders) is not listed:
        folder = await _saved(view, replace(_own(view), listed=listed))
        await view.writer.write(lambda record: replace(record, lists=folder))
    return _whole(view, await view.cluster.registry.fix_inputs(view.writer.record, listed)) or listed


def _whole(view: View, found: Inputs | None) -> Inputs | None:
    return _own(view).listed if found and found.is_bare else found


def _own(view: View) -> JobLists:
    folder = view.writer.record.lists
    return view.writer.lists[folder.path] if folder else JobLists()


async def _saved(view: View, lists: JobLists) -> Folder | None:
    """Only lists that differ from the job's own need a new file."""
    if not lists or lists == _own(view):
        return view.writer.record.lists if lists else None
    data = await view.cluster.host.threads.quick(lambda: label_files.pack(lists))
    folder = await view.writer.save_file(label_files.LISTS, data)
    view.writer.lists[folder.path] = lists
    return folder
