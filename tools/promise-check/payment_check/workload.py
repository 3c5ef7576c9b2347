"""Generates payments, and versions of them with moved, added, dropped and respelled ids."""

import datetime
import itertools
import random
import threading
import uuid
from dataclasses import replace
from decimal import Decimal

from promise_check.transaction import canonicalize_id

from .instructions import Channel, Instruction, Row

OPENING_BALANCES = {
    f"{name}-{letter}": balance
    for letter in "ab"
    for name, balance in [("first", 10**10), ("second", 10**10), ("empty", 0), ("payee", 0)]
}
_MAX_ROW_COUNT = 12


class Workload:
    """A *family* is the versions of one payment. No two families share an id or an amount."""

    def __init__(self, generator: random.Random) -> None:
        self._random = generator
        self._numbers = itertools.count(100)
        self._families: dict[str, list[list[Row]]] = {"a": [], "b": []}
        self._instructions: list[Instruction] = []
        self._lock = threading.Lock()

    def build_instruction(self, now: datetime.datetime) -> Instruction:
        with self._lock:
            if self._instructions and self._random.randrange(4) == 0:
                return self._instructions[self._choose_index(len(self._instructions))]
            channel = self._random.choice([*Channel, Channel.PACS008, Channel.PYTHON])
            options = [f"--timeout={self._random.choice([1, 5, 5, 5])}"]
            if channel in (Channel.PAY, Channel.PYTHON) and self._random.randrange(3) == 0:
                deadline = now + datetime.timedelta(seconds=self._random.uniform(-0.1, 0.5))
                options.append(f"--deadline={deadline.isoformat(timespec='milliseconds')}")
            rows = self._build_rows(channel, now.date())
            message_id = f"MESSAGE-{next(self._numbers)}"
            instruction = Instruction(channel, rows, tuple(options), message_id, now.date())
            self._instructions.append(instruction)
            return instruction

    def _choose_index(self, count: int) -> int:
        """Return one of the newest indexes, which makes calls race, or else any."""
        return self._random.randrange(max(0, count - self._random.choice([4, 30, count])), count)

    def _build_rows(self, channel: Channel, today: datetime.date) -> tuple[Row, ...]:
        letter = self._random.choice("aab")
        families, rows = self._families[letter], dict[int, Row]()
        is_file = channel in (Channel.PACS008, Channel.CSV)
        is_dated = channel is Channel.PACS008 or self._random.randrange(5) > 0
        for _ in range(self._random.randint(1, _MAX_ROW_COUNT) if is_file else 1):
            if not families or self._random.randrange(5) == 0:
                families.append([self._build_payment(letter, today)])
            index = self._choose_index(len(families))
            row = self._random.choice(families[index])
            for _ in range(self._random.choice([0, 1, 1, 2])):
                row = self._mutate_row(row, families[index], today)
            families[index].append(row)
            if channel in (Channel.CSV, Channel.PAY):
                row = replace(row, tx_id=row.tx_id or row.instr_id, instr_id="")
            elif channel is Channel.PACS008 and self._random.randrange(8) == 0:
                row = self._invalidate_row(row)
            rows[index] = row if is_dated else replace(row, date=None)
        # A CSV file may have no empty cell in a column of ids.
        columns = _get_id_columns(self._random.choice(list(rows.values())))
        return tuple(
            row
            for row in rows.values()
            if channel is not Channel.CSV or _get_id_columns(row) == columns
        )

    def _build_payment(self, letter: str, today: datetime.date) -> Row:
        payer = f"{self._random.choice(['first'] * 7 + ['empty'])}-{letter}"
        row = Row(payer, f"payee-{self._random.choice('ab')}", self._create_amount(), date=today)
        ids = [self._create_id() for _ in range(self._random.randint(1, 3))]
        return self._assign_ids(row, ids)

    def _mutate_row(self, row: Row, family: list[Row], today: datetime.date) -> Row:
        choose, ids = self._random.choice, _list_ids(row)
        return choose(
            [
                self._assign_ids(row, ids),
                self._assign_ids(row, [choose(ids)]),
                self._assign_ids(row, [self._create_id(), *ids]),
                self._assign_ids(row, [self._create_id(), choose(ids)]),
                self._assign_ids(row, [choose(_list_ids(choose(family))), *ids]),
                self._assign_ids(row, [self._create_id()]),
                *[replace(row, date=today)] * 3,
                replace(row, date=today - datetime.timedelta(self._random.randrange(4))),
                replace(row, amount=choose([self._create_amount(), choose(family).amount])),
                replace(row, payer=f"{choose(['first', 'second'])}-{row.payer[-1]}"),
                replace(row, remittance=choose(["", "Rent"])),
            ]
        )

    def _invalidate_row(self, row: Row) -> Row:
        return self._random.choice(
            [
                replace(row, amount=row.amount.replace(".", ",")),
                replace(row, amount=f"{row.amount}1"),
                replace(row, currency="USD"),
                replace(row, payee=f"unknown-{row.payee[-1]}"),
                replace(row, payee=f"in/valid-{row.payee[-1]}"),
                replace(row, payer=f"unknown-{row.payer[-1]}"),
                replace(row, payer=f"in/valid-{row.payer[-1]}"),
            ]
        )

    def _assign_ids(self, row: Row, ids: list[str]) -> Row:
        """Put each of `ids` into a random free field that can hold it, in a random spelling."""
        fields = ["", "", ""]
        for text in ids:
            value = canonicalize_id(text)
            indexes = [i for i in range(isinstance(value, str), 3) if not fields[i]]
            if not indexes:
                continue
            index = self._random.choice(indexes)
            if isinstance(value, str):
                fields[index] = value
            elif index == 0:
                fields[index] = str(uuid.UUID(bytes=value))
            else:
                fields[index] = self._random.choice([value.hex(), value.hex().upper()])
        return replace(row, uetr=fields[0], tx_id=fields[1], instr_id=fields[2])

    def _create_id(self) -> str:
        value = uuid.UUID(int=self._random.getrandbits(128), version=4)
        return self._random.choice([str(value), f"INV-{next(self._numbers)}"])

    def _create_amount(self) -> str:
        return str(Decimal(next(self._numbers)).scaleb(-2))


def _get_id_columns(row: Row) -> tuple[bool, bool]:
    return bool(row.uetr), bool(row.tx_id)


def _list_ids(row: Row) -> list[str]:
    return [text for text in (row.uetr, row.tx_id, row.instr_id) if text]
