"""No value of the ledger names a rider, judged at every write."""

import zlib

from msgspec.structs import replace

from elastic_cp.protocol.core import label_files, stored_format


class LabelChecker:
    def __init__(self, world):
        self._world = world
        self.secrets = set()
        """Labels, and the hashes and digests that stand for them, as bytes."""
        self._lists = {}

    def wrote(self, key, entry):
        data = zlib.decompress(entry.value[1:]) if self.secrets and key != "folders" else b""
        for secret in sorted(each for each in self.secrets if each in data):
            self._world.complain(f"D4: the ledger's {key} has {secret!r}")

    def with_paths(self, record):
        """As its client gave them, for the other checkers."""
        if record.lists and record.id not in self._lists:
            data = bytes(self._world.written[record.lists.name(0)][0].data)
            self._lists[record.id] = label_files.unpack(stored_format.as_array(data), label_files.JobLists)
        if not (record.spec and (own := self._lists.get(record.id))):
            return record
        return replace(
            record, spec=replace(record.spec, inputs=own.patterns or record.spec.inputs, add=own.add)
        )

    def with_quotes(self, record):
        """As a client shows it. Each file must have been durable before the record names it."""
        files = {}
        for folder in record.quotes:
            durable = [
                each for each in self._world.written[folder.name(0)] if each.durable_at <= self._world.now
            ]
            if not durable:
                self._world.complain(f"P1: {folder.path} is committed, and was never durable")
                continue
            files[folder.path] = label_files.unpack(stored_format.as_array(bytes(durable[0].data)), list[str])
        return label_files.with_quotes(record, files)
