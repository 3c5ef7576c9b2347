"""Drives the Python library or the CLI as a careful user would, at another validator each call."""

import itertools
import random
import time
from collections.abc import Iterator
from dataclasses import replace

from .record import Event, Instruction
from .shipped_clients import CommandLineClient, LibraryClient
from .wallet import OPENING_BALANCE, Wallet

_CALL_INTERVAL_S = 0.05
_PAYMENT_FILE_ROWS = 20
_MAX_LOG_LAG_BLOCKS = 10


def generate_calls(
    client: LibraryClient | CommandLineClient, wallet: Wallet, end_time_s: float
) -> Iterator[Event]:
    """Make calls until `end_time_s`. The first iteration makes one of every kind."""
    # The first account changes its key, so it cannot pay.
    accounts = wallet.list_accounts()[1:]
    instructions: list[Instruction] = []
    last_height = 1

    def move_client() -> None:
        time.sleep(_CALL_INTERVAL_S)
        client.select_validator(random.choice(wallet.genesis.validators).name)

    for number in itertools.count():
        payer, payee = random.sample(accounts, 2)
        amount, remittance = random.randint(1, OPENING_BALANCE), f"c{wallet.client_index}-{number}"
        instruction = Instruction(payer, wallet.take_sequence(payer), payee, amount, remittance)
        instructions.append(instruction)
        earlier = random.choice(instructions)
        conflicting = replace(earlier, amount=earlier.amount + number + 1)
        for current in (instruction, random.choice([earlier, conflicting])):
            while True:
                move_client()
                call = client.send_payment(current)
                last_height = max(last_height, call.height)
                yield call
                if time.time() >= end_time_s and number > 0:
                    return
                if call.status == "final" or time.time() >= end_time_s:
                    break
        move_client()
        yield from client.read_balance(random.choice([payer, payee] * 4 + ["no-such-account"]))
        move_client()
        target = random.choice([instruction, earlier])
        yield from client.look_up_payment(target.payer, target.sequence + random.choice([0, 0, 1]))
        move_client()
        yield client.read_log(max(1, last_height - random.randrange(_MAX_LOG_LAG_BLOCKS)))
        if isinstance(client, CommandLineClient) and number % 2 == 0:
            remittances = [f"{remittance}-row-{row}" for row in range(_PAYMENT_FILE_ROWS)]
            for _ in range(2):
                move_client()
                yield client.pay_file(payer, payee, remittances)
                random.shuffle(remittances)
