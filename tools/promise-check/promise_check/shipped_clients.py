"""Adapters that turn calls of the Python library and of the CLI into events.

A read that fails makes no claim, so it yields no event.
"""

import io
import json
import random
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import vatrena

from .keys import KEY_FILE_PREFIX
from .ledger import parse_amount
from .record import BalanceCall, Instruction, LogCall, LookupCall, PaymentCall, PaymentFileCall
from .transaction import format_outcome
from .wallet import Wallet

_TIMEOUTS_S = [1, 4]
"""The first is shorter than many outages, so that calls end with an unknown outcome."""
_COMMAND_TIMEOUT_S = 120
_MAX_FOLLOWED_BLOCKS = 20
_MAX_FOLLOW_TIME_S = 0.3
_EXIT_SETTLED, _EXIT_ERROR, _EXIT_REJECTED, _EXIT_UNKNOWN = 0, 1, 3, 4


class LibraryClient:
    def __init__(self, wallet: Wallet, genesis_path: Path) -> None:
        self._wallet, self._genesis_path = wallet, genesis_path
        self._client = vatrena.Client(
            genesis_path, credential=wallet.credential_path, timeout_s=max(_TIMEOUTS_S)
        )

    def select_validator(self, name: str) -> None:
        self._client.close()
        self._client = vatrena.Client(
            self._genesis_path,
            credential=self._wallet.credential_path,
            timeout_s=random.choice(_TIMEOUTS_S),
            high_water_mark=self._client.high_water_mark,
            preferred_validator=name,
        )

    def send_payment(self, instruction: Instruction) -> PaymentCall:
        try:
            settlement = self._client.send_payment(
                vatrena.SecretKey(self._wallet.get_secret_key(instruction.payer)),
                payer=instruction.payer,
                payee=instruction.payee,
                amount=self._wallet.format_amount(instruction.amount),
                currency=self._wallet.genesis.currencies[0].code,
                sequence=instruction.sequence,
                remittance=instruction.remittance,
            )
        except vatrena.OutcomeUnknownError as error:
            return PaymentCall(instruction, "unknown", str(error))
        except vatrena.VatrenaError as error:
            return PaymentCall(instruction, "error", str(error))
        receipt_file = vatrena.encode_receipt_file(settlement.receipt, self._client.genesis)
        outcome = settlement.outcome.name.lower()
        return PaymentCall(instruction, "final", outcome, settlement.height, receipt_file)

    def read_balance(self, account: str) -> Iterator[BalanceCall]:
        try:
            balance = self._client.get_account(account).balance
            yield BalanceCall(account, balance, self._client.high_water_mark)
        except vatrena.UnknownAccountError:
            yield BalanceCall(account, None)
        except vatrena.UnavailableError:
            return

    def look_up_payment(self, payer: str, sequence: int) -> Iterator[LookupCall]:
        try:
            receipt = self._client.find_receipt(payer, sequence)
        except vatrena.UnavailableError:
            return
        content = vatrena.encode_receipt_file(receipt, self._client.genesis) if receipt else b""
        yield LookupCall(payer, sequence, content)

    def read_log(self, from_height: int) -> LogCall:
        blocks: list[list[Any]] = []
        deadline_s = time.monotonic() + _MAX_FOLLOW_TIME_S
        try:
            for block in self._client.follow_log(from_height):
                outcomes = [format_outcome(outcome) for _, outcome in block.results]
                blocks.append([block.height, block.hash, outcomes])
                if len(blocks) == _MAX_FOLLOWED_BLOCKS or time.monotonic() > deadline_s:
                    break
        except vatrena.UnavailableError:
            pass
        return LogCall(from_height, blocks, is_complete=False)


class CommandLineClient:
    def __init__(self, wallet: Wallet, genesis_path: Path, program: Path, directory: Path) -> None:
        self._wallet, self._genesis_path = wallet, genesis_path
        self._program, self._directory = program, directory
        self._receipt_path = directory / "last.receipt"
        (directory / "keys").mkdir(parents=True)
        for name in wallet.list_accounts():
            path = directory / "keys" / f"{name}.key"
            path.touch(0o600)
            path.write_text(KEY_FILE_PREFIX + wallet.get_secret_key(name).hex() + "\n")
        self.select_validator(wallet.genesis.validators[0].name)

    def select_validator(self, name: str) -> None:
        settings = {
            "genesis": str(self._genesis_path),
            "credential": str(self._wallet.credential_path),
            "preferred_validator": name,
            "timeout_s": random.choice(_TIMEOUTS_S),
        }
        lines = (f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
        (self._directory / "client.toml").write_text("".join(lines))

    def send_payment(self, instruction: Instruction) -> PaymentCall:
        result = self._run_command(
            *("pay", "--json", "--from", instruction.payer, "--to", instruction.payee),
            *("--amount", self._wallet.format_amount(instruction.amount)),
            *("--sequence", instruction.sequence, "--remittance", instruction.remittance),
            *("--receipt", self._receipt_path),
        )
        if result.returncode == _EXIT_UNKNOWN:
            return PaymentCall(instruction, "unknown", result.stderr)
        if result.returncode == _EXIT_ERROR:
            return PaymentCall(instruction, "error", result.stderr)
        output = json.loads(result.stdout)
        outcome = "settled" if result.returncode == _EXIT_SETTLED else output["reason"]
        if outcome == "sequence_used":
            # `pay` writes only the payment's own receipt, so a lookup gets that of the holder.
            lookup = next(self.look_up_payment(instruction.payer, instruction.sequence), None)
            if lookup is None:
                return PaymentCall(instruction, "unknown", "the lookup of the holder has failed")
            receipt_file = lookup.receipt_file
        else:
            receipt_file = self._receipt_path.read_bytes()
        return PaymentCall(instruction, "final", outcome, output["height"], receipt_file)

    def pay_file(self, payer: str, payee: str, remittances: list[str]) -> PaymentFileCall:
        amount, path = self._wallet.format_amount(1), self._directory / "payments.csv"
        rows = (f"{payer},{payee},{amount},{remittance}\n" for remittance in remittances)
        path.write_text("payer,payee,amount,remittance\n" + "".join(rows))
        result = self._run_command("pay-file", path, "--batch-id", min(remittances))
        return PaymentFileCall(payer, list(remittances), result.returncode)

    def read_balance(self, account: str) -> Iterator[BalanceCall]:
        result = self._run_command("balance", "--json", account)
        if result.returncode != _EXIT_ERROR:
            output, decimals = (
                json.loads(result.stdout),
                self._wallet.genesis.currencies[0].decimals,
            )
            yield BalanceCall(account, parse_amount(output["balance"], decimals), output["height"])
        elif "does not exist" in result.stderr:
            yield BalanceCall(account, None)

    def look_up_payment(self, payer: str, sequence: int) -> Iterator[LookupCall]:
        result = self._run_command(
            "lookup", "--payer", payer, "--sequence", sequence, "--receipt", self._receipt_path
        )
        if result.returncode == _EXIT_UNKNOWN:
            yield LookupCall(payer, sequence, b"")
        elif result.returncode != _EXIT_ERROR:
            yield LookupCall(payer, sequence, self._receipt_path.read_bytes())

    def read_log(self, from_height: int) -> LogCall:
        result = self._run_command("log", "--json", "--transactions", "--from", from_height)
        blocks = [
            [row["height"], bytes.fromhex(row["hash"]), [t["outcome"] for t in row["transactions"]]]
            for row in map(json.loads, io.StringIO(result.stdout))
        ]
        return LogCall(from_height, blocks, is_complete=result.returncode != _EXIT_ERROR)

    def _run_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        self._receipt_path.unlink(missing_ok=True)
        command = [
            *map(str, (self._program, *arguments)),
            f"--config={self._directory}/client.toml",
        ]
        result = subprocess.run(command, capture_output=True, text=True, timeout=_COMMAND_TIMEOUT_S)
        if result.returncode not in (_EXIT_SETTLED, _EXIT_ERROR, _EXIT_REJECTED, _EXIT_UNKNOWN):
            raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr}")
        return result
