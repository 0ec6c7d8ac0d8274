"""A coordinator's reading and writing of the file that has its job's lists."""

from msgspec.structs import replace

from elastic_cp.protocol.core import label_files
from elastic_cp.protocol.core.label_files import JobLists
from elastic_cp.protocol.core.records import Spec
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
    """Writes the job's record with these options. Only lists that differ from its own need a new file."""
    writer, cluster, lists = view.writer, view.cluster, JobLists.of(spec, said, dataset)
    folder = writer.record.lists if lists else None
    if lists and not (folder and writer.lists[folder.path] == lists):
        data = await cluster.host.threads.quick(lambda: label_files.pack(lists))
        folder = await writer.save_file(label_files.LISTS, data)
        writer.lists[folder.path] = lists
    if (folder, bare := label_files.bare_spec(spec)) != (writer.record.lists, writer.record.spec):
        await writer.write(
            lambda record: replace(record, spec=bare, said=label_files.bare(said), lists=folder)
        )
