"""A cluster's entry script whose nodes count the requests they get, each in a file in its own folder."""

from pathlib import Path

import numpy as np

from elastic_cp.cluster.processes import parent
from elastic_cp.protocol.node import Node

ENTRY = (__file__,)
_FILE_NAME = "requests"


class CountedNode(Node):
    def __init__(self, host, *arguments):
        super().__init__(host, *arguments)
        self._requests = memoryview(np.memmap(Path(host.me.data_dir, _FILE_NAME), np.int64, "w+", shape=1))

    def counts(self, request):
        return True

    async def handle(self, request):
        self._requests[0] += self.counts(request)
        return await super().handle(request)


def requests_of(data_dir: str) -> int:
    return int(np.fromfile(Path(data_dir, _FILE_NAME), np.int64)[0])


if __name__ == "__main__":
    parent.main(CountedNode)
