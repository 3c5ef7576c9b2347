"""The genesis file: the only thing that a client trusts."""

import enum
import functools
import os
import re
import tomllib
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from typing import Any, Self

from ._borsh import U8, U32, U64, AccountName, Bytes32, CurrencyCode, String, encode_value
from .crypto import hash_message
from .errors import FormatError

_VERSION = 1
_MAX_AMOUNT = 2**63 - 1


class CommitRule(enum.IntEnum):
    ADAPTIVE = 0
    WIDE = 1
    NARROW = 2
    ALTER_BFT = 3


@dataclass(frozen=True)
class Parameters:
    delta_ms: U64
    block_interval_ms: U64
    window_rounds: U64
    startup_timeout_ms: U64
    availability_ttl_ms: U64
    max_clock_skew_ms: U64
    commit_rule: CommitRule


@dataclass(frozen=True)
class Currency:
    code: CurrencyCode
    decimals: U8
    issuer: AccountName
    issuer_key: Bytes32

    def parse_amount(self, amount: Decimal | str) -> int:
        """Convert `amount` to minor units. It is never rounded, and a float is refused."""
        text = f"{amount:f}" if isinstance(amount, Decimal) else amount
        if not isinstance(text, str) or not re.fullmatch(r"[0-9]{1,30}(\.[0-9]+)?", text):
            raise FormatError(f"invalid amount {amount!r}: expected a Decimal or text like '12.50'")
        whole, _, fraction = text.partition(".")
        if len(fraction) > self.decimals:
            raise FormatError(
                f"amount {text} has too many decimals: {self.code} has {self.decimals}"
            )
        minor_units = int(whole + fraction.ljust(self.decimals, "0"))
        if minor_units > _MAX_AMOUNT:
            raise FormatError(f"amount {text} exceeds the maximum of 2^63 - 1 minor units")
        return minor_units

    def convert_to_decimal(self, minor_units: int) -> Decimal:
        return Decimal(f"{minor_units}E-{self.decimals}")


@dataclass(frozen=True)
class Validator:
    name: AccountName
    key: Bytes32
    admin_key: Bytes32


@dataclass(frozen=True)
class _HashedFields:
    """The preimage of the chain id, which excludes the addresses."""

    version: U32
    name: String
    accounts_sha256: Bytes32 | None
    parameters: Parameters
    currencies: tuple[Currency, ...]
    validators: tuple[Validator, ...]


@dataclass(frozen=True)
class Genesis(_HashedFields):
    api_addresses: tuple[str, ...]

    @classmethod
    def load_file(cls, path: str | os.PathLike[str]) -> Self:
        return cls.parse_toml(Path(path).read_text(encoding="utf-8"))

    @classmethod
    def parse_toml(cls, text: str) -> Self:
        try:
            genesis = cls._convert_table(tomllib.loads(text))
            encode_value(genesis, _HashedFields)
        except (AttributeError, KeyError, TypeError, ValueError) as error:
            raise FormatError(f"malformed genesis file: {error!r}") from error
        return genesis

    @classmethod
    def _convert_table(cls, table: dict[str, Any]) -> Self:
        if table["version"] != _VERSION:
            raise ValueError(f"version {table['version']} is not supported, expected {_VERSION}")
        commit_rule = CommitRule[table["parameters"]["commit_rule"].upper()]
        accounts_sha256 = table.get("accounts_sha256")
        return cls(
            version=table["version"],
            name=table["name"],
            accounts_sha256=accounts_sha256 and bytes.fromhex(accounts_sha256),
            parameters=Parameters(**table["parameters"] | {"commit_rule": commit_rule}),
            currencies=tuple(
                Currency(**entry | {"issuer_key": bytes.fromhex(entry["issuer_key"])})
                for entry in table["currency"]
            ),
            validators=tuple(
                Validator(
                    entry["name"], bytes.fromhex(entry["key"]), bytes.fromhex(entry["admin_key"])
                )
                for entry in table["validator"]
            ),
            api_addresses=tuple(entry["api_address"] for entry in table["validator"]),
        )

    @functools.cached_property
    def chain_id(self) -> bytes:
        return hash_message("vatrena/1/genesis", encode_value(self, _HashedFields))

    def get_quorum(self) -> int:
        return len(self.validators) // 2 + 1

    def get_validator_index(self, name: str) -> int:
        for index, validator in enumerate(self.validators):
            if validator.name == name:
                return index
        raise FormatError(f"network {self.name!r} has no validator {name!r}")

    def get_currency(self, code: str) -> Currency:
        for currency in self.currencies:
            if currency.code == code:
                return currency
        raise FormatError(f"network {self.name!r} has no currency {code!r}")
