"""A working folder that lasts as long as any result that holds it. Imports nothing heavy."""

import contextlib

from elastic_cp.client.scratch import finalize, working_folder
from elastic_cp.resources import work_folder


class HeldFolder:
    def __init__(self) -> None:
        cleanup = contextlib.ExitStack()
        self.remove = finalize(self, cleanup.close)
        self.folder = cleanup.enter_context(working_folder(work_folder()))
