"""Pays files with released programs, upgrades the network, and sends every file again."""

import collections
import datetime
import itertools
import json
import random
import signal
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from decimal import Decimal
from pathlib import Path

from promise_check.history import Findings

from .instructions import Answer, Channel, Instruction, Row, Status, send_instruction
from .network import MEMBERS, Network

_PAYERS, _PAYEE = ("ids-a", "batches-a"), "payee-b"
_ROW_COUNT, _INTERRUPTED_ROW_COUNT = 3, 300
_CONCURRENT_COMMANDS = 24
_RERUN_DAYS = (0, 1, 2, 3, 5, 9)
"""The days after the upgrade on which every instruction is sent again."""
_ID_FIELDS = ("uetr", "tx_id", "instr_id")
_EASTERN_TIME_ZONE = "UTC-14"
"""In POSIX notation. At noon in UTC, its date is the next day."""
_ACTIVATION_OPTIONS = ("--protocol-version", "4")


@dataclass(frozen=True)
class UpgradeScenario:
    old_programs: tuple[Path, ...]
    """The first launches the network, and each pays its own files."""
    new_program: Path
    retention_days: int | None
    idle_days: int
    """The days between the last old payment and the upgrade."""
    states_last_date: bool
    """Whether the activation has the true `--last-legacy-date`."""


class Corpus:
    """Builds instructions in which each row has its own amount, which identifies it in the log."""

    def __init__(self) -> None:
        self._numbers = itertools.count(101)

    def generate_instructions(
        self, network: Network, needs_dates: bool, row_count: int
    ) -> Iterator[tuple[str, Instruction]]:
        today = network.get_time().date()
        for channel, features in self._list_kinds():
            number = next(self._numbers)
            date = today + datetime.timedelta(("tomorrow" in features) - ("yesterday" in features))
            count = 1 if channel is Channel.PAY else row_count
            rows = tuple(self._build_row(features, date) for _ in range(count))
            options = [f"--batch-id=batch-{number}"] if "batch" in features else []
            if needs_dates and rows[0].date is None:
                options.append(f"--business-date={date}")
            if "odd_title" in features and network.has_option("pay-file", "--ignore-title"):
                options.append("--ignore-title")
            titles = {"title": "Payroll", "dated_title": f"Payroll {date}", "odd_title": "Zephyr"}
            instruction = Instruction(
                channel,
                rows,
                tuple(options),
                message_id=f"MESSAGE-{number}",
                creation_date=date,
                title="".join(titles.get(feature, "") for feature in features),
                id_heading="reference" if "reference" in features else "payment_id",
                time_zone=_EASTERN_TIME_ZONE if "tomorrow" in features else "UTC",
            )
            yield f"{channel} {'+'.join(features)}", instruction

    @staticmethod
    def _list_kinds() -> list[tuple[Channel, list[str]]]:
        kinds = {
            Channel.PACS008: [
                *("uetr tx_id instr_id", "uetr tx_id instr_id end_to_end_id", "uetr tx_id"),
                *("uetr", "tx_id", "instr_id", "instr_id end_to_end_id", "end_to_end_id"),
                *("tx_id instr_id", "uetr instr_id", "tx_id uuid", "instr_id uuid"),
            ],
            Channel.CSV: [
                *("batch", "batch title", "batch dated_title", "batch odd_title", "sequence"),
                *("tx_id", "tx_id batch", "tx_id title", "tx_id odd_title", "tx_id uuid"),
                *("uetr", "uetr batch", "uetr tx_id", "tx_id reference batch", "tx_id sequence"),
                "tx_id reference sequence",
            ],
            Channel.PAY: ["tx_id", "uetr", "uetr tx_id", "tx_id uuid", "sequence"],
        }
        return [
            (channel, f"{features} {date}".split())
            for channel, variants in kinds.items()
            for features in variants
            for date in ("", "today", "yesterday", "tomorrow")
        ]

    def _build_row(self, features: list[str], date: datetime.date) -> Row:
        number = next(self._numbers)

        def build_id(feature: str, prefix: str) -> str:
            text = uuid.uuid4().hex.upper() if "uuid" in features else f"{prefix}-{number}"
            return text if feature in features else ""

        return Row(
            payer=_PAYERS["batch" in features],
            payee=_PAYEE,
            amount=str(Decimal(number).scaleb(-2)),
            remittance="" if "reference" in features else f"Invoice number {number}",
            uetr=str(uuid.uuid4()) if "uetr" in features else "",
            tx_id=build_id("tx_id", "INV"),
            instr_id=build_id("instr_id", "INSTR"),
            end_to_end_id=build_id("end_to_end_id", "END") or "NOTPROVIDED",
            date=date if {"today", "yesterday", "tomorrow"} & set(features) else None,
            sequence=number if "sequence" in features else None,
        )


def generate_resendings(instruction: Instruction) -> Iterator[tuple[str, Instruction]]:
    """Yield each resending that keeps the date and one id of `instruction`, in any field."""
    first_row = instruction.rows[0]
    is_undated = first_row.date is None and instruction.channel is not Channel.PACS008
    for source, target in itertools.product(_ID_FIELDS, repeat=2):
        text = getattr(first_row, source)
        is_uuid = len(text) >= 32
        if not text or (target == "uetr" and not is_uuid) or (target == "instr_id" and is_undated):
            continue
        rows = []
        for row in instruction.rows:
            text = getattr(row, source)
            if is_uuid:
                text = str(uuid.UUID(text)) if target == "uetr" else uuid.UUID(text).hex
            uetr, tx_id, instr_id = (text if name == target else "" for name in _ID_FIELDS)
            rows.append(replace(row, uetr=uetr, tx_id=tx_id, instr_id=instr_id))
        resending = replace(
            instruction,
            channel=instruction.channel if is_undated else Channel.PACS008,
            rows=tuple(rows),
            options=instruction.options if is_undated else (),
            message_id=f"{instruction.message_id}-R",
        )
        yield f"its {source} as {target}", resending


class UpgradeCheck:
    def __init__(self, scenario: UpgradeScenario, directory: Path, base_port: int) -> None:
        self._scenario = scenario
        self._network = Network(directory, scenario.old_programs[0], base_port)
        self._findings = Findings()
        self._instructions: list[tuple[str, Instruction]] = []
        self._resendings: list[tuple[str, Instruction]] = []
        """Of other rows than `_instructions`, since a rerun would claim all of their ids."""
        self._answers: dict[str, list[tuple[str, Answer]]] = collections.defaultdict(list)
        """By amount, the description of each run and its answer."""

    def run_check(self) -> Findings:
        network, scenario, corpus = self._network, self._scenario, Corpus()
        network.directory.mkdir()
        network.set_time(network.get_time().replace(hour=12, minute=0))
        try:
            network.launch_members(scenario.retention_days)
            network.start_nodes()
            network.open_account(_PAYEE, MEMBERS[1], 0)
            for payer in _PAYERS:
                network.open_account(payer, MEMBERS[0], 10**10)
            for index, program in enumerate(scenario.old_programs):
                if index > 0:
                    self._install_program(program, 0)
                self._instructions += self._pay_corpus(corpus)
                self._resendings += [
                    (f"{name} with {change}", resending)
                    for name, instruction in self._pay_corpus(corpus)
                    for change, resending in generate_resendings(instruction)
                ]
            old_amounts = set(self._count_payments())
            self._findings.counts["payments of released programs"] = len(old_amounts)
            last_date = network.get_time().date() + datetime.timedelta(1)
            date_options = [f"--last-legacy-date={last_date}"] * scenario.states_last_date
            self._install_program(scenario.new_program, scenario.idle_days)
            self._send_instructions("before the activation", self._instructions)
            key_options = map(network.generate_encryption_key, MEMBERS)
            network.make_change(*_ACTIVATION_OPTIONS, *date_options, *key_options)
            self._send_instructions("without id_fields", self._instructions)
            network.set_option(f"{MEMBERS[0]}/client.toml", "id_fields", _ID_FIELDS)
            self._rerun_instructions()
            self._compare_answers()
        finally:
            network.stop_nodes()
        network.require_success("audit", "--genesis", "genesis.toml", MEMBERS[0])
        return self._findings

    def _install_program(self, program: Path, idle_days: int) -> None:
        network = self._network
        network.stop_nodes()
        network.program = program
        for member in MEMBERS:
            # Only 0.1.0 lacks this key.
            if network.get_option(f"{member}/node.toml", "anonymous_access") is None:
                network.set_option(f"{member}/node.toml", "bulk_mbit_s", 1000)
        network.restart_nodes(network.get_time() + datetime.timedelta(idle_days, seconds=1))

    def _pay_corpus(self, corpus: Corpus) -> Iterator[tuple[str, Instruction]]:
        """Yield the instructions that the installed program has accepted."""
        network, needs_dates = self._network, self._scenario.retention_days is not None
        version = network.require_success("--version").split()[1]
        large = list(corpus.generate_instructions(network, needs_dates, _INTERRUPTED_ROW_COUNT))
        instructions = [
            *corpus.generate_instructions(network, needs_dates, _ROW_COUNT),
            *random.sample(large, 8),
        ]

        def pay_instruction(instruction: Instruction) -> list[Answer]:
            is_interrupted = len(instruction.rows) == _INTERRUPTED_ROW_COUNT
            interruption = (random.uniform(0.1, 0.8), signal.SIGKILL) if is_interrupted else None
            return send_instruction(network, instruction, interruption=interruption)

        with ThreadPoolExecutor(_CONCURRENT_COMMANDS) as executor:
            results = executor.map(pay_instruction, (item for _, item in instructions))
            for (name, instruction), answers in zip(instructions, results, strict=True):
                if answers[0].status is not Status.REFUSED:
                    yield f"{version} {name}", instruction
                    self._answers |= {row.amount: [] for row in instruction.rows}
                    self._findings.counts["instructions of released programs"] += 1

    def _rerun_instructions(self) -> None:
        network, start_time = self._network, self._network.get_time()
        for day in _RERUN_DAYS:
            if day > 0:
                network.restart_nodes(start_time + datetime.timedelta(day))
                self._force_index_rebuild()
            # A sending renews the claims, so most instructions skip each day but the last.
            instructions = self._instructions + self._resendings
            count = len(instructions) // (1 if day == _RERUN_DAYS[-1] else 3)
            self._send_instructions(f"on day {day}", random.sample(instructions, count))
        today = network.get_time().date()
        row = Row(_PAYERS[0], _PAYEE, "1.00", tx_id="AFTER-UPGRADE", date=today)
        # Release 0.1.0 recorded no ids, so its network needs this statement about any payment.
        has_no_ids = network.get_option("genesis.toml", "version") == 1
        options = ("--unpaid-before-upgrade",) * has_no_ids
        [answer] = send_instruction(network, Instruction(Channel.PAY, (row,), options))
        message = f"a new payment after the upgrade got {answer}"
        self._findings.check_condition(answer.status is Status.SETTLED, "progress", message)

    def _force_index_rebuild(self) -> None:
        """Make the validator that the client asks first, or all of them, rebuild the id index."""
        network, is_wiped = self._network, bool(random.randrange(2))
        network.stop_nodes()
        if is_wiped:
            network.wipe_disk(MEMBERS[0])
        for member in () if is_wiped else MEMBERS:
            network.delete_id_index(member)
        network.start_nodes()

    def _send_instructions(self, phase: str, instructions: list[tuple[str, Instruction]]) -> None:
        with (
            ThreadPoolExecutor(_CONCURRENT_COMMANDS) as executor,
            (self._network.directory / "answers.log").open("a") as log,
        ):
            results = executor.map(lambda i: send_instruction(self._network, i[1]), instructions)
            for (name, instruction), answers in zip(instructions, results, strict=True):
                self._findings.counts["reruns"] += 1
                print(phase, name, answers[0].status, repr(answers[0].reason), sep="\t", file=log)
                for row, answer in zip(instruction.rows, answers, strict=True):
                    self._answers[row.amount].append((f"{name} {phase}", answer))
                    self._findings.counts[f"rows {answer.status}"] += 1

    def _count_payments(self) -> collections.Counter[str]:
        """Return the number of settled payments by amount."""
        lines = self._network.require_success("log", "--transactions", "--json").splitlines()
        return collections.Counter(
            transaction["amount"]
            for line in lines
            for transaction in json.loads(line)["transactions"]
            if (transaction["operation"], transaction["outcome"]) == ("pay", "settled")
        )

    def _compare_answers(self) -> None:
        counts, check_condition = self._count_payments(), self._findings.check_condition
        balance = json.loads(self._network.require_success("balance", _PAYEE, "--json"))["balance"]
        total = sum(map(Decimal, counts.elements()))
        check_condition(Decimal(balance) == total, "amount", f"{balance} is not the log's {total}")
        unknown_amounts = counts.keys() - self._answers.keys() - {"1.00"}
        check_condition(not unknown_amounts, "amount", f"no row has {unknown_amounts}")
        for amount, answers in self._answers.items():
            runs = [run for run, answer in answers if answer.status is Status.SETTLED]
            message = f"{amount} was paid {counts[amount]} times, and is ACSC in {runs[:3]}"
            check_condition(counts[amount] <= 1, "at most once", message)
            false_status = Status.REJECTED if counts[amount] else Status.SETTLED
            for run, answer in answers:
                message = f"{run}: {amount} was paid {counts[amount]} times: {answer.reason}"
                check_condition(answer.status is not false_status, f"true {false_status}", message)
