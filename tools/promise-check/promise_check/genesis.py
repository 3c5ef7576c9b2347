"""The genesis file and the chain id."""

import tomllib
from dataclasses import dataclass
from typing import Any, Self

from .encoding import encode_integer, encode_name, encode_strings, hash_message

_COMMIT_RULES = ["adaptive", "wide", "narrow", "alter_bft"]
_DEFAULT_MAX_ACCOUNTS = 100_000
_INTEGER_PARAMETERS = [
    "delta_ms",
    "block_interval_ms",
    "window_rounds",
    "startup_timeout_ms",
    "availability_ttl_ms",
    "max_clock_skew_ms",
]


@dataclass(frozen=True)
class Validator:
    name: str
    key: bytes
    admin_key: bytes
    api_address: str
    routing_ids: tuple[str, ...]
    transport_key: bytes
    """Empty if `key` authenticates connections."""


@dataclass(frozen=True)
class Currency:
    code: str
    decimals: int
    issuer: str
    issuer_key: bytes


@dataclass(frozen=True)
class Genesis:
    chain_id: bytes
    accounts_sha256: bytes
    """Empty if the network has no opening accounts."""
    max_clock_skew_ms: int
    id_retention_days: int | None
    currencies: tuple[Currency, ...]
    validators: tuple[Validator, ...]

    @classmethod
    def parse_toml(cls, text: str) -> Self:
        table = tomllib.loads(text)
        accounts_sha256 = bytes.fromhex(table.get("accounts_sha256", ""))
        currencies = tuple(
            Currency(row["code"], row["decimals"], row["issuer"], bytes.fromhex(row["issuer_key"]))
            for row in table["currency"]
        )
        profiles = {row["name"]: row for row in table.get("member", [])}
        validators = tuple(
            _parse_validator(row, profiles.get(row["name"], {})) for row in table["validator"]
        )
        name, parameters = table["name"].encode(), table["parameters"]
        fields = [
            encode_integer(table["version"], 4),
            encode_integer(len(name), 4) + name,
            bytes([bool(accounts_sha256)]) + accounts_sha256,
            *(encode_integer(parameters[key]) for key in _INTEGER_PARAMETERS),
            bytes(
                [_COMMIT_RULES.index(parameters["commit_rule"])]
                if "commit_rule" in parameters
                else []
            ),
            encode_integer(len(currencies), 4),
            *(
                row.code.encode() + bytes([row.decimals]) + encode_name(row.issuer) + row.issuer_key
                for row in currencies
            ),
            encode_integer(len(validators), 4),
            *(encode_name(row.name) + row.key + row.admin_key for row in validators),
        ]
        if table["version"] > 1:
            fields += [encode_integer(len(profiles), 4), *map(_encode_profile, profiles.values())]
        if table["version"] > 3:
            fields += [bytes([bool(row.transport_key)]) + row.transport_key for row in validators]
        if "id_retention_days" in parameters:
            fields.append(encode_integer(parameters["id_retention_days"], 2))
        keys = [bytes.fromhex(row.get("encryption_key", "")) for row in table["validator"]]
        if any(keys):
            fields += [encode_integer(len(keys), 4), *(bytes([bool(key)]) + key for key in keys)]
        chain_id = hash_message("vatrena/1/genesis", b"".join(fields))
        skew_ms, retention_days = (
            parameters["max_clock_skew_ms"],
            parameters.get("id_retention_days"),
        )
        return cls(chain_id, accounts_sha256, skew_ms, retention_days, currencies, validators)


def _parse_validator(row: dict[str, Any], profile: dict[str, Any]) -> Validator:
    keys = bytes.fromhex(row["key"]), bytes.fromhex(row["admin_key"])
    routing_ids = tuple(profile.get("routing_ids", []))
    transport_key = bytes.fromhex(row.get("transport_key", ""))
    return Validator(row["name"], *keys, row["api_address"], routing_ids, transport_key)


def _encode_profile(row: dict[str, Any]) -> bytes:
    """Require the canonical spelling of routing ids and prefixes, which `vatrena` writes."""
    lists = (encode_strings(row.get(key, [])) for key in ("routing_ids", "account_prefixes"))
    max_accounts = encode_integer(row.get("max_accounts", _DEFAULT_MAX_ACCOUNTS), 4)
    return encode_name(row["name"]) + b"".join(lists) + max_accounts
