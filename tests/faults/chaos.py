"""Faults drawn at random, one after another, none of which loses two copies of a file for good."""

import itertools
import logging
import random
import signal
import time

from tests.faults.local_testbed import LocalTestbed
from tests.faults.testbed import LEDGER_HOSTS, until

LOADING_POINTS = ("Shuffle", "Deliver", "Offers", "SaveDictionaries", "Build")
SEARCHING_POINTS = ("GetExcerpt", "RunTrial", "KeepTrial")
RECOVERING_POINTS = ("Open", "Serve", "Work", "Recall")
ROW_POINTS = ("Collect", "Announce")
FITTING_POINTS = (
    "Stage",
    "Apply",
    "SaveShards",
    "Put",
    "ScoreBlock",
    "Confirm",
    "commit",
    "committed",
    "Render",
)
LONG_PAUSE_S = 30.0
FAULT_S = 8.0
REPAIR_S = 15.0
TRAP_PATIENCE_S = 15.0
CALM_PATIENCE_S = 60.0

log = logging.getLogger(__name__)


class Chaos:
    def __init__(self, bed, clients, seed, gap_s, share=(0, 1)):
        """With a `share` (k, n), runs of seeds s + k for each k below n draw every fault between them."""
        self._bed, self._clients, self._gap_s = bed, clients, gap_s
        self._random = random.Random(seed)
        self._damaged_at = 0.0
        self._faults = [getattr(self, name) for name in dir(self) if name.startswith("do_")]
        if isinstance(bed, LocalTestbed):
            self._faults = [fault for fault in self._faults if "etcd" not in fault.__name__]
            self._faults = [fault for fault in self._faults if "_cut_" not in fault.__name__]
        if not bed.has_rows():
            self._faults.remove(self.do_kill_relay_or_head)
            self._faults = [fault for fault in self._faults if "inner" not in fault.__name__]
        if not bed.last_zone():
            self._faults = [fault for fault in self._faults if "zone" not in fault.__name__]
        number, count = share
        self._faults = random.Random(seed - number).sample(self._faults, len(self._faults))[number::count]

    def run(self, is_over):
        """Goes through all the faults in a shuffled order, and then again until `is_over()`."""
        for turn in itertools.count():
            for fault in self._random.sample(self._faults, len(self._faults)):
                time.sleep(self._gap_s * self._random.uniform(0.5, 1.5))
                until(self._is_training, CALM_PATIENCE_S)
                if turn and is_over():
                    for point in LOADING_POINTS + SEARCHING_POINTS:
                        self._bed.switches.off(f"trap-{point}-kill")
                    self._bed.mend()
                    return
                log.info("%s", fault.__name__.removeprefix("do_").replace("_", " "))
                fault()
                self._bed.mend()

    def do_kill_owner(self):
        self._bed.kill_nodes(self._with_role("owner"), "kill owner")

    def do_kill_coordinator(self):
        self._bed.kill_nodes(self._with_role("coordinator"), "kill coordinator")

    def do_kill_workers(self):
        self._bed.kill_nodes(
            self._with_role("worker", max(1, len(self._bed.members()) // 100)), "kill workers"
        )

    def do_pause_owner(self):
        self._hold(self._bed.paused_nodes(self._with_role("owner"), "pause owner"), LONG_PAUSE_S)

    def do_pause_coordinator(self):
        self._hold(self._bed.paused_nodes(self._with_role("coordinator"), "pause coordinator"))

    def do_kill_while_loading(self):
        """Stays set during the next faults, since the next load may be far off."""
        self._bed.set_trap(self._random.choice(LOADING_POINTS), "kill")

    def do_kill_while_searching(self):
        """Stays set too."""
        self._bed.set_trap(self._random.choice(SEARCHING_POINTS), "kill")

    def do_kill_while_recovering(self):
        self._bed.set_trap(point := self._random.choice(RECOVERING_POINTS), "kill")
        self.do_kill_workers()
        self._bed.trapped(point, "kill", TRAP_PATIENCE_S)

    def do_kill_relay_or_head(self):
        self._trap(self._random.choice(ROW_POINTS), "kill")

    def do_kill_inner_node(self):
        """Only a node with others below it in the tree is asked to forward."""
        self._trap("Forward", "kill")

    def do_pause_inner_node(self):
        self._trap("Forward", "pause")

    def do_pause_inner_machine(self):
        self._hold(self._bed.paused(self._inner_machine()))

    def do_cut_off_inner_machine(self):
        self._hold(self._bed.partitioned([self._inner_machine()]))

    def do_kill_between_parts(self):
        self._trap("Stage", "kill")

    def do_kill_while_saving(self):
        self._trap(self._random.choice(FITTING_POINTS), "kill")

    def do_pause_while_saving(self):
        self._trap(self._random.choice(FITTING_POINTS), "pause")

    def do_kill_machine(self):
        self._hold(self._bed.down([self._machine()]))

    def do_kill_all(self):
        self._hold(self._bed.down(self._bed.machines, "all down"), 1)

    def do_kill_zone(self):
        self._hold(self._bed.down(self._bed.last_zone(), "zone down"))

    def do_bring_a_zone_back_during_a_change(self):
        """The change begins without the zone, and writes its files only once that has long been up."""
        self._bed.switches.on("rewrite")
        self.do_kill_zone()
        self._bed.mend()
        time.sleep(FAULT_S)
        self._bed.switches.off("rewrite")

    def do_empty_disk(self):
        self._hold(self._bed.emptied(self._machine_to_damage()), 0)

    def do_old_disk(self):
        backup = self._bed.snapshot(machine := self._machine_to_damage())
        time.sleep(FAULT_S)
        self._hold(self._bed.restored(machine, backup), 0)

    def do_old_etcd_disk_in_a_power_cut(self):
        self._machine_to_damage()
        backup = self._bed.snapshot(host := self._random.choice(self._bed.machines[:LEDGER_HOSTS]))
        time.sleep(FAULT_S)
        with self._bed.down([machine for machine in self._bed.machines if machine is not host], "all down"):
            self._hold(self._bed.restored(host, backup), 0)

    def do_corrupt_files(self):
        """The damage stays for the scrub to find. The restart spares a wait of two minutes for the repair."""
        self._bed.corrupt(machine := self._machine_to_damage())
        self.do_kill_owner()
        time.sleep(FAULT_S)
        self._hold(self._bed.down([machine]), 0)

    def do_full_disk(self):
        self._hold(self._bed.full_disks([self._machine()]))

    def do_drain(self):
        name = self._machine().name
        self._clients.cluster.drain(name)
        self._hold(self._bed.noted("drain"))
        self._clients.cluster.drain(name, undo=True)

    def do_cut_link(self):
        self._hold(self._bed.cut([self._random.sample(self._bed.machines, 2)]))

    def do_cut_off_minority(self):
        machines = self._bed.machines
        self._hold(self._bed.partitioned(self._random.sample(machines, (len(machines) - 1) // 2)))

    def do_cut_off_leader(self):
        """From the other nodes, and every other time from the ledger too."""
        leaders = [self._bed.machine_of(node) for node in self._with_role("coordinator")]
        self._hold(self._bed.partitioned(leaders, from_ledger=self._random.random() < 0.5))

    def do_kill_etcd(self):
        hosts = self._random.sample(self._bed.machines[:LEDGER_HOSTS], self._random.randint(1, LEDGER_HOSTS))
        self._hold(self._bed.ledger_signalled(hosts, signal.SIGKILL), 0)

    def do_pause_etcd_leader(self):
        self._hold(self._bed.ledger_signalled([self._bed.machines.leader()], signal.SIGSTOP))

    def do_pause_machine_of_etcd_leader(self):
        self._hold(self._bed.paused(self._bed.machines.leader()))

    def _is_training(self):
        return any(
            (self._clients.status(job) or {}).get("state") == "running" for job in self._clients.live[:]
        )

    def _machine(self):
        return self._random.choice(self._bed.machines)

    def _inner_machine(self):
        self._bed.set_trap("Forward", "name")
        node = self._bed.trapped("Forward", "name", TRAP_PATIENCE_S)
        return self._bed.machine_of(node) if node else self._machine()

    def _machine_to_damage(self):
        """Gives the cluster time to replace what the last damage took."""
        time.sleep(max(0, self._damaged_at + REPAIR_S - time.monotonic()))
        self._damaged_at = time.monotonic() + FAULT_S
        return self._machine()

    def _with_role(self, role, count=1):
        ids = sorted(node["id"] for node in self._clients.nodes() or () if role in node["roles"])
        return self._random.sample(ids, min(count, len(ids)))

    def _trap(self, point, action):
        self._bed.set_trap(point, action)
        node = self._bed.trapped(point, action, TRAP_PATIENCE_S)
        if node and action == "pause":
            time.sleep(FAULT_S)
            self._bed.resume_nodes([node])

    @staticmethod
    def _hold(fault, seconds=FAULT_S):
        with fault:
            time.sleep(seconds)
