"""The accounts of one recording, and the sequences that one client process uses."""

import hashlib
import random
import time
from dataclasses import dataclass, field
from decimal import Decimal
from pathlib import Path

from .genesis import Genesis
from .transaction import Details, Operation, sign_transaction

OPENING_BALANCE = 100_000
_VALIDITY_MS = 3_600_000
_SEQUENCES_PER_CLIENT = 1 << 32


@dataclass
class Wallet:
    genesis: Genesis
    administrative_keys: dict[str, bytes]
    credential_path: Path
    run_id: int
    """Makes names and sequences unique, so that one network can be recorded repeatedly."""
    account_count: int
    client_index: int = 0
    _used_counts: dict[str, int] = field(default_factory=dict, init=False)

    def list_accounts(self) -> list[str]:
        return [f"check-{self.run_id:x}-{index}" for index in range(self.account_count)]

    def get_secret_key(self, name: str) -> bytes:
        """Return the first key of account `name`. Anyone can derive a customer's."""
        return self.administrative_keys.get(name) or hashlib.sha256(name.encode()).digest()

    def get_next_sequence(self, payer: str) -> int:
        client_number = self.run_id << 8 | self.client_index
        return client_number * _SEQUENCES_PER_CLIENT + self._used_counts.get(payer, 0)

    def take_sequence(self, payer: str) -> int:
        sequence = self.get_next_sequence(payer)
        self._used_counts[payer] = self._used_counts.get(payer, 0) + 1
        return sequence

    def format_amount(self, amount: int) -> str:
        return f"{Decimal(amount).scaleb(-self.genesis.currencies[0].decimals):f}"

    def sign_operation(
        self,
        payer: str,
        operation: Operation,
        *,
        sequence: int | None = None,
        remittance: bytes = b"",
        validity_ms: int = _VALIDITY_MS,
        secret_key: bytes = b"",
        chain_id: bytes = b"",
        details: Details | None = None,
    ) -> bytes:
        if sequence is None:
            sequence = random.getrandbits(64) if details else self.take_sequence(payer)
        return sign_transaction(
            chain_id or self.genesis.chain_id,
            secret_key or self.get_secret_key(payer),
            payer,
            sequence,
            int(time.time() * 1000) + validity_ms,
            operation,
            remittance,
            details,
        )
