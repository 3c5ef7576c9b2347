"""Seeded fault schedules, written as workloads of `vatrena-bench`.

Every schedule stays within the promises: with a Byzantine validator or a lost disk, at most f are
faulty at a time, apart from a simultaneous crash of all. Without one, anything is allowed (P7).
"""

import json
import math
import random
from collections.abc import Callable
from dataclasses import dataclass, field

from .damage import Damage, damage_random_files, delete_derived_files
from .packet_loss import API_PORT_OFFSET, BULK_PORT_OFFSET, CONTROL_PORT_OFFSET

_BEHAVIORS = [
    "equivocate",
    "withhold_body",
    "vary_body",
    "silent",
    "slow_leader",
    "censor",
    "false_ack",
    "flood",
    "bad_sync",
    "stale_read",
]
_TIMING_BEHAVIORS = [
    "stall_control",
    "delay_finality",
    "junk_headers",
    "complaint_flood",
    "starve_lane",
]
_WITHHOLDING_BEHAVIORS = [
    "use_deadlines",
    "fail_as_leader",
    "false_starvation",
    "free_ride",
    "reflect_batches",
    "withhold_body",
]
_DISK_FAULTS = ["wipe_disk", "rollback_disk"]
_RECOVERY_S = 3.0
"""The time after a fault's end for which its validators are taken to be still faulty."""
_QUIET_END_S = 3.0

Target = list[int] | str
Table = dict[str, object]


@dataclass(frozen=True)
class PacketLoss:
    """Applies to the connections that `validators` have accepted on the ports at `port_offsets`."""

    start_s: float
    end_s: float
    validators: list[int]
    port_offsets: tuple[int, ...]
    percent: float
    directions: tuple[str, ...] = ("sport", "dport")


@dataclass
class Scenario:
    family: str
    seed: int
    validator_count: int
    duration_s: float
    delta_ms: int = 100
    faults: list[Table] = field(default_factory=list)
    damages: list[tuple[float, int, Damage]] = field(default_factory=list)
    """The times at which a stopped validator's files are damaged, its index, and how."""
    losses: list[PacketLoss] = field(default_factory=list)
    has_stable_view: bool = False
    exceeds_delta: bool = False
    change_times_s: list[float] = field(default_factory=list)
    """When the members approve a change of a parameter. Each begins the next epoch."""
    snapshot_intervals: tuple[int, ...] = (32, 128, 4096)
    payment_bytes: int = 300
    bulk_mbit_s: int | None = None
    recovery_timeout_s: float = 10
    node_settings: Table = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.name = f"{self.family}-n{self.validator_count}-seed{self.seed}"
        self.random = random.Random(self.name)
        self.fault_limit = (self.validator_count - 1) // 2
        self.last_fault_s = self.duration_s - _QUIET_END_S
        self.validators = self.random.sample(range(self.validator_count), self.validator_count)

    def get_availability_ttl_s(self) -> int:
        """Return about the shortest valid TTL, since a lost disk counts as faulty for that long."""
        return 2 + math.ceil(40 * self.delta_ms / 1000)

    def add_fault(
        self, kind: str, target: Target, at_s: float, duration_s: float, **options: object
    ) -> float:
        """Add a fault, shortened or dropped if it would end too late, and return its end time."""
        duration_s = min(duration_s, self.last_fault_s - at_s)
        if duration_s > 0 and target:
            timing = {"at_s": round(at_s, 3), "duration_s": round(duration_s, 3)}
            self.faults.append({"kind": kind, "validators": target, **timing, **options})
        return at_s + max(duration_s, 0)

    def add_byzantine_fault(self, target: Target, at_s: float, behavior: str) -> None:
        self.add_fault("byzantine", target, at_s, self.duration_s, behavior=behavior)

    def narrow_links(self) -> None:
        """A validator that has missed the whole load then needs 15 s of its link to catch up."""
        self.payment_bytes, self.bulk_mbit_s, self.recovery_timeout_s = 2000, 20, 40

    def add_bulk_loss(self, percent: float) -> None:
        """Drop bulk and client packets until the last fault, which makes no validator faulty."""
        offsets = BULK_PORT_OFFSET, API_PORT_OFFSET
        self.losses.append(PacketLoss(0, self.last_fault_s, self.validators, offsets, percent))

    def crash_all(self, at_s: float) -> float:
        """Kill all validators at once, and restart them within a second of each other."""
        uniform = self.random.uniform
        return max(self.add_fault("kill", [v], at_s, uniform(0.1, 1)) for v in self.validators)

    def format_workload(self, rate: float) -> str:
        choose, seed = self.random.choice, self.random.getrandbits(32)
        sections: list[tuple[str, Table]] = [
            ("", {"name": self.name, "seed": seed, "validators": self.validator_count}),
            ("", {"clients": 8, "accounts": 50, "delta_ms": self.delta_ms}),
            ("[parameters]", {"availability_ttl_ms": self.get_availability_ttl_s() * 1000}),
            # Small segments, caches and snapshot intervals make a short run reach the disk paths.
            ("[node]", {"segment_mib": 1, "batch_cache_mib": choose([1, 256]), "api_threads": 1}),
            ("", {"snapshot_interval_blocks": choose(self.snapshot_intervals)}),
            ("", self.node_settings),
            ("[traffic]", {"payer_zipf": 1.0, "payee_zipf": 1.0, "ingress_zipf": 0.5}),
            ("[[traffic.payment_bytes]]", {"size": self.payment_bytes, "weight": 1}),
            ("[[phase]]", {"duration_s": self.duration_s, "rate": rate}),
            *(("[[fault]]", fault) for fault in self.faults),
        ]
        if self.bulk_mbit_s:
            sections.append(("[network]", {"bulk_mbit_s": self.bulk_mbit_s}))
        elif self.family != "smoke" and self.random.randrange(3):
            delays: Table = {"control_delay_ms": [0, 4], "bulk_delay_ms": [0, choose([10, 80])]}
            sections.append(("[network]", delays | {"bulk_jitter_ms": choose([0, 30])}))
        for index, time_s in enumerate(self.change_times_s):
            change: Table = {"parameter": "max_clock_skew_ms", "value": 1001 + index}
            sections.append(("[[change]]", change | {"at_s": round(time_s, 3)}))
        lines = []
        for heading, table in sections:
            lines += [heading, *(f"{key} = {json.dumps(value)}" for key, value in table.items())]
        return "\n".join(filter(None, lines)) + "\n"


def _schedule_smoke(scenario: Scenario) -> None:
    scenario.add_fault("wipe_disk", scenario.validators[:1], 3, 0.5)
    scenario.crash_all(6)


def _schedule_crashes(scenario: Scenario) -> None:
    """Crash the leader, a majority or all validators, also while they are restarting."""
    uniform, time_s = scenario.random.uniform, 1.0
    while time_s < scenario.last_fault_s:
        count = scenario.random.randint(1, scenario.validator_count)
        targets: list[Target] = ["leader", scenario.random.sample(scenario.validators, count)]
        if scenario.random.randrange(2):
            time_s = scenario.crash_all(time_s)
        else:
            time_s = scenario.add_fault(
                "kill", scenario.random.choice(targets), time_s, uniform(0.1, 2)
            )
        time_s += uniform(0.2, 3)


def _schedule_asynchrony(scenario: Scenario) -> None:
    """Overlap pauses, partitions, crashes and control delays far above a small delta."""
    scenario.delta_ms, scenario.exceeds_delta = 20, True
    uniform, choose = scenario.random.uniform, scenario.random.choice
    time_s = scenario.add_fault("slow_control", scenario.validators[:1], 0.5, 2, delay_ms=35)
    while time_s < scenario.last_fault_s:
        count = scenario.random.randint(1, scenario.validator_count - 1)
        targets: list[Target] = ["leader", scenario.random.sample(scenario.validators, count)]
        kind = choose(["pause", "partition", "partition", "slow_control", "kill"])
        options = {"delay_ms": choose([25, 60, 200])} if kind == "slow_control" else {}
        scenario.add_fault(kind, choose(targets), time_s, uniform(0.1, 2.5), **options)
        time_s += uniform(0.2, 2.5)


def _schedule_packet_loss(scenario: Scenario) -> None:
    """Overlap losses on any ports, also in one direction, with crashes and pauses."""
    uniform, choose, time_s = scenario.random.uniform, scenario.random.choice, 1.0
    all_offsets = CONTROL_PORT_OFFSET, BULK_PORT_OFFSET, API_PORT_OFFSET
    while time_s < scenario.last_fault_s:
        count = scenario.random.randint(1, scenario.validator_count)
        loss = PacketLoss(
            start_s=time_s,
            end_s=min(time_s + uniform(0.5, 5), scenario.last_fault_s),
            validators=scenario.random.sample(scenario.validators, count),
            port_offsets=choose([all_offsets, all_offsets[:1], all_offsets[:2]]),
            percent=choose([1, 3, 10, 30, 100]),
            directions=choose([("sport", "dport"), ("sport",), ("dport",)]),
        )
        scenario.losses.append(loss)
        if scenario.random.randrange(3) == 0:
            targets: list[Target] = ["leader", [choose(scenario.validators)]]
            scenario.add_fault(choose(["kill", "pause"]), choose(targets), time_s, uniform(0.1, 2))
        time_s += uniform(1, 4)


def _schedule_bare_quorum(scenario: Scenario) -> None:
    """Keep f validators down, while the others are killed, paused and exchanged with them."""
    uniform, choose, time_s = scenario.random.uniform, scenario.random.choice, 1.0
    while time_s < scenario.last_fault_s:
        validators = scenario.random.sample(scenario.validators, scenario.validator_count)
        down, running = validators[: scenario.fault_limit], validators[scenario.fault_limit :]
        duration_s = uniform(4, 8)
        for validator in down:
            scenario.add_fault(
                choose(["kill", "pause", "partition"]), [validator], time_s, duration_s
            )
        start_s = time_s + uniform(2.5, duration_s)
        scenario.add_fault(choose(["kill", "pause"]), [choose(running)], start_s, uniform(0.1, 1))
        time_s += duration_s + uniform(-0.5, 1)


def _schedule_full_windows(scenario: Scenario) -> None:
    """Keep f validators down on narrow links, while the quorum needs one that lags."""
    scenario.narrow_links()
    uniform, choose, limit = scenario.random.uniform, scenario.random.choice, scenario.fault_limit
    down, running = scenario.validators[:limit], scenario.validators[limit:]
    # This validator has finished its start-up, but still lags, when the quorum begins to need it.
    time_s = scenario.add_fault("kill", running[:1], 1, uniform(3, 6)) + 1.5
    scenario.add_fault(choose(["kill", "pause"]), down, time_s, scenario.duration_s)
    while (time_s := time_s + uniform(3, 5)) < scenario.last_fault_s:
        kind = choose(["slow_bulk", "slow_cpu"])
        delay = {"delay_ms": choose([500, 2000])}
        options = delay if kind == "slow_bulk" else {"withheld_percent": 80}
        time_s = scenario.add_fault(kind, [choose(running)], time_s, uniform(1, 4), **options)


def _schedule_withholding(scenario: Scenario) -> None:
    """Let the leader and f - 1 others withhold votes or data on narrow links; stall the others."""
    scenario.narrow_links()
    uniform, choose = scenario.random.uniform, scenario.random.choice
    behaviors = scenario.random.sample(_WITHHOLDING_BEHAVIORS, len(_WITHHOLDING_BEHAVIORS))
    step_s = (scenario.last_fault_s - 2) / len(behaviors)
    scenario.add_byzantine_fault(scenario.validators[: scenario.fault_limit - 1], 2, behaviors[0])
    scenario.add_byzantine_fault("leader", 2, behaviors[0])
    for index, behavior in enumerate(behaviors[1:], 1):
        scenario.add_byzantine_fault("byzantine", 2 + index * step_s, behavior)
        time_s = 2 + (index + scenario.random.random()) * step_s
        scenario.add_fault("pause", [choose(scenario.validators)], time_s, uniform(0.1, 0.8))


def _schedule_disk_losses(scenario: Scenario) -> None:
    """Replace the disks of f validators at a time, sometimes while all the others crash."""
    time_s, validators, limit = (
        scenario.random.uniform(2, 4),
        scenario.validators,
        scenario.fault_limit,
    )
    while time_s < scenario.last_fault_s:
        end_s = scenario.crash_all(time_s) if scenario.random.randrange(2) else time_s
        for validator in validators[:limit]:
            kind, duration_s = scenario.random.choice(_DISK_FAULTS), scenario.random.uniform(0.1, 1)
            end_s = max(end_s, scenario.add_fault(kind, [validator], time_s, duration_s))
        # Interrupt the catch-up.
        end_s = scenario.add_fault("kill", validators[:1], end_s + scenario.random.random(), 0.1)
        validators = validators[limit:] + validators[:limit]
        time_s = end_s + scenario.get_availability_ttl_s() + _RECOVERY_S


def _schedule_damaged_files(scenario: Scenario) -> None:
    """Repeatedly damage files of the same f validators while they are down."""
    validators, time_s = scenario.validators[: scenario.fault_limit], scenario.random.uniform(3, 5)
    while time_s + 1 < scenario.last_fault_s:
        scenario.damages += (
            (time_s + 0.5, validator, damage_random_files) for validator in validators
        )
        time_s = scenario.add_fault("kill", validators, time_s, 1) + scenario.random.uniform(1, 4)


def _schedule_deleted_files(scenario: Scenario) -> None:
    """Crash all validators, and delete on each of them files that derive from the log."""
    validators, time_s = scenario.validators, scenario.random.uniform(3, 5)
    while time_s + 1 < scenario.last_fault_s:
        scenario.damages += ((time_s + 0.5, index, delete_derived_files) for index in validators)
        time_s = scenario.add_fault("kill", validators, time_s, 1) + scenario.random.uniform(1, 4)


def _schedule_outages(scenario: Scenario) -> None:
    """Remove the quorum for longer than `startup_timeout_ms` and `availability_ttl_ms`."""
    uniform, time_s = scenario.random.uniform, scenario.random.uniform(2, 4)
    while time_s < scenario.last_fault_s:
        kinds = scenario.random.choice([["kill"], ["kill", "pause", "partition"]])
        durations_s = [uniform(0.1, 1), *(uniform(5, 10) for _ in scenario.validators[1:])]
        scenario.random.shuffle(durations_s)
        time_s = uniform(0.5, 2) + max(
            scenario.add_fault(scenario.random.choice(kinds), [validator], time_s, duration_s)
            for validator, duration_s in enumerate(durations_s)
        )


def _schedule_last_holder(scenario: Scenario) -> None:
    """Let only a quorum receive the bodies; f of them lose their disks while all validators crash.

    The remaining holders restart last, though within `startup_timeout_ms` of the others.
    """
    uniform, limit = scenario.random.uniform, scenario.fault_limit
    time_s = uniform(3, 5)
    while time_s + _RECOVERY_S < scenario.last_fault_s:
        validators = scenario.random.sample(scenario.validators, scenario.validator_count)
        lost, holders, slow = validators[:limit], validators[limit:-limit], validators[-limit:]
        scenario.add_fault("slow_bulk", slow, time_s - 2, 2, delay_ms=3000)
        scenario.add_fault("kill", slow, time_s, uniform(0.1, 0.5))
        scenario.add_fault(scenario.random.choice(_DISK_FAULTS), lost, time_s, uniform(0.1, 0.5))
        time_s = scenario.add_fault("kill", holders, time_s, uniform(0.5, 3))
        time_s += scenario.get_availability_ttl_s() + _RECOVERY_S


def _schedule_byzantine_leader(scenario: Scenario) -> None:
    """Let the leader and f - 1 others collude; crash all validators midway."""
    behavior = scenario.random.choice(["equivocate"] * 5 + _BEHAVIORS[:7])
    time_s = scenario.random.uniform(2, 5)
    scenario.add_byzantine_fault(scenario.validators[: scenario.fault_limit - 1], time_s, behavior)
    scenario.add_byzantine_fault("leader", time_s, behavior)
    while (time_s := time_s + scenario.random.uniform(4, 7)) < scenario.last_fault_s:
        scenario.crash_all(time_s)


def _schedule_changing_behaviors(scenario: Scenario) -> None:
    """Let f validators go through `_BEHAVIORS`; a crash of all validators rotates the leader."""
    byzantine = scenario.validators[: scenario.fault_limit]
    step_s = (scenario.last_fault_s - 1) / len(_BEHAVIORS)
    for index, behavior in enumerate(scenario.random.sample(_BEHAVIORS, len(_BEHAVIORS))):
        scenario.add_byzantine_fault(byzantine, 1 + index * step_s, behavior)
        if index % 4 == 3:
            scenario.crash_all(1 + (index + scenario.random.random()) * step_s)


def _schedule_timing_attacks(scenario: Scenario) -> None:
    """Let the leader and f - 1 others go through `_TIMING_BEHAVIORS`; crash all validators once."""
    behaviors = scenario.random.sample(_TIMING_BEHAVIORS, len(_TIMING_BEHAVIORS))
    step_s = (scenario.last_fault_s - 2) / len(behaviors)
    scenario.add_byzantine_fault(scenario.validators[: scenario.fault_limit - 1], 2, behaviors[0])
    scenario.add_byzantine_fault("leader", 2, behaviors[0])
    for index, behavior in enumerate(behaviors[1:], 1):
        scenario.add_byzantine_fault("byzantine", 2 + index * step_s, behavior)
    scenario.crash_all(2 + scenario.random.uniform(2, 4) * step_s)


def _schedule_byzantine_and_recovery(scenario: Scenario) -> None:
    """Let f - 1 validators lie while one honest validator at a time fails and recovers."""
    byzantine = scenario.validators[: scenario.fault_limit - 1]
    behaviors = ["bad_sync", "stale_read", "false_ack", "withhold_body", "vary_body", "equivocate"]
    choose, time_s = scenario.random.choice, 2.0
    while time_s < scenario.last_fault_s:
        scenario.add_byzantine_fault(byzantine, time_s - 1, choose(behaviors))
        kind = choose(["kill", "pause", "partition", *_DISK_FAULTS])
        targets: list[Target] = ["leader", [choose(scenario.validators[len(byzantine) :])]]
        options = {"except_byzantine": True} if kind == "partition" else {}
        duration_s = scenario.random.uniform(0.2, 3)
        time_s = scenario.add_fault(kind, choose(targets), time_s, duration_s, **options)
        time_s += _RECOVERY_S + (scenario.get_availability_ttl_s() if kind in _DISK_FAULTS else 0)


def _schedule_slow_bulk(scenario: Scenario) -> None:
    """Delay only bulk data. Delta is generous, so that a busy machine changes no view either."""
    scenario.delta_ms, scenario.has_stable_view = 150, True
    time_s = 1.0
    while time_s < scenario.last_fault_s:
        count = scenario.random.randint(1, scenario.validator_count)
        targets = scenario.random.sample(scenario.validators, count)
        delay_ms = scenario.random.choice([300, 1000, 2500])
        time_s = scenario.add_fault("slow_bulk", targets, time_s, 6, delay_ms=delay_ms) + 1


def _schedule_state_transfers(scenario: Scenario) -> None:
    """Wipe f disks at a time; pause or cut off one of those validators, and then kill it."""
    scenario.delta_ms, scenario.snapshot_intervals = 200, (32,)
    uniform, choose = scenario.random.uniform, scenario.random.choice
    time_s = uniform(5, 7)
    while time_s + _RECOVERY_S < scenario.last_fault_s:
        validators = scenario.random.sample(scenario.validators, scenario.validator_count)
        time_s = scenario.add_fault("wipe_disk", validators[: scenario.fault_limit], time_s, 0.5)
        scenario.add_fault(
            choose(["pause", "partition"]), validators[:1], time_s + uniform(0.2, 1), 1
        )
        time_s = scenario.add_fault("kill", validators[:1], time_s + uniform(2.1, 3), 0.1)
        time_s += scenario.get_availability_ttl_s() + _RECOVERY_S


def _schedule_epoch_change(scenario: Scenario) -> None:
    """Let validators fail around the boundary of an epoch, and wipe a disk after it."""
    scenario.delta_ms, scenario.snapshot_intervals = 200, (32,)
    uniform, choose = scenario.random.uniform, scenario.random.choice
    time_s = uniform(5, 7)
    scenario.change_times_s = [time_s]
    if scenario.random.randrange(3) == 0:
        time_s = scenario.crash_all(time_s + uniform(0.1, 1.5))
    else:
        kinds = ["kill", "pause", "partition", *_DISK_FAULTS]
        time_s = max(
            scenario.add_fault(choose(kinds), [validator], time_s + uniform(-1, 1), uniform(0.5, 4))
            for validator in scenario.validators[: scenario.fault_limit]
        )
    time_s += scenario.get_availability_ttl_s() + _RECOVERY_S
    scenario.add_fault(choose(_DISK_FAULTS), scenario.validators[-1:], time_s, 0.5)


def _schedule_byzantine_changes(scenario: Scenario) -> None:
    """Let the leader and f - 1 others lie at each of several boundaries, while another stalls."""
    uniform, choose = scenario.random.uniform, scenario.random.choice
    behaviors = ["equivocate"] * 5 + _BEHAVIORS + _TIMING_BEHAVIORS
    scenario.add_byzantine_fault(scenario.validators[: scenario.fault_limit - 1], 2, "bad_sync")
    scenario.add_byzantine_fault("leader", 2, "bad_sync")
    time_s = 2.0
    while (time_s := time_s + uniform(3, 5)) < scenario.last_fault_s - _RECOVERY_S:
        scenario.change_times_s.append(time_s)
        scenario.add_byzantine_fault("byzantine", time_s + uniform(-0.5, 0.3), choose(behaviors))
        # Neither fault counts toward f: a short stall closes no link, and bulk data has no bound.
        target, start_s = [choose(scenario.validators)], time_s + uniform(-0.2, 0.4)
        if scenario.random.randrange(2):
            scenario.add_fault("pause", target, start_s, uniform(0.1, 0.8))
        else:
            scenario.add_fault("slow_bulk", target, start_s, 2, delay_ms=choose([300, 1500]))


_FAMILIES: dict[str, Callable[[Scenario], None]] = {
    "smoke": _schedule_smoke,
    "crashes": _schedule_crashes,
    "asynchrony": _schedule_asynchrony,
    "packet-loss": _schedule_packet_loss,
    "bare-quorum": _schedule_bare_quorum,
    "full-windows": _schedule_full_windows,
    "withholding": _schedule_withholding,
    "disk-losses": _schedule_disk_losses,
    "damaged-files": _schedule_damaged_files,
    "deleted-files": _schedule_deleted_files,
    "outages": _schedule_outages,
    "last-holder": _schedule_last_holder,
    "byzantine-leader": _schedule_byzantine_leader,
    "changing-behaviors": _schedule_changing_behaviors,
    "byzantine-and-recovery": _schedule_byzantine_and_recovery,
    "timing-attacks": _schedule_timing_attacks,
    "slow-bulk": _schedule_slow_bulk,
    "state-transfers": _schedule_state_transfers,
    "epoch-change": _schedule_epoch_change,
    "byzantine-changes": _schedule_byzantine_changes,
}

CAMPAIGN = [
    "crashes:7",
    "outages:4",
    "asynchrony:5",
    "bare-quorum:7",
    "full-windows:5",
    "withholding:5",
    "disk-losses:7",
    "last-holder:5",
    "damaged-files:5",
    "deleted-files:4",
    "byzantine-leader:5",
    "changing-behaviors:4",
    "changing-behaviors:7",
    "byzantine-and-recovery:5",
    "timing-attacks:7",
    "slow-bulk:5",
    "state-transfers:5",
    "epoch-change:5",
    "byzantine-changes:5",
]


def build_scenario(specification: str, seed: int, duration_s: float) -> Scenario:
    """Build the scenario `FAMILY:VALIDATOR_COUNT`."""
    family, _, count = specification.partition(":")
    if family not in _FAMILIES or not count.isdecimal() or int(count) < 3:
        raise ValueError(
            f"invalid scenario {specification!r}: expected FAMILY:N with N of at least 3, "
            f"and FAMILY one of {', '.join(_FAMILIES)}"
        )
    scenario = Scenario(family, seed, int(count), duration_s)
    _FAMILIES[family](scenario)
    return scenario
