"""The genesis file: the only thing that a client trusts."""

import functools
import os
import re
import tomllib
from dataclasses import dataclass, field
from datetime import date, timedelta
from decimal import Decimal
from typing import Any, Self

from ._arguments import convert_file_errors
from ._borsh import U8, U16, U32, U64, AccountName, Bytes32, CurrencyCode, String, encode_value
from .crypto import hash_message
from .directory import DEFAULT_MAX_ACCOUNTS, Directory, MemberProfile, normalize_routing_id
from .errors import FormatError, MissingKeyError
from .recovery import RecoveryRecord, parse_records

# The protocol version in which each version of the genesis file starts.
_FIRST_PROTOCOLS = {1: 1, 2: 1, 3: 1, 4: 1, 5: 2, 6: 3, 7: 4}
PAYMENT_IDS_PROTOCOL = 2
"""The protocol version in which one transaction claims all ids of a payment."""
_DEFAULT_INSTANT_TIMEOUT_MS = 7_000
_MAX_AMOUNT = 2**63 - 1
# The values of version 1's `commit_rule`, in tag order. Only the chain id depends on it.
_COMMIT_RULES = ("adaptive", "wide", "narrow", "alter_bft")


@dataclass(frozen=True)
class Parameters:
    delta_ms: U64
    block_interval_ms: U64
    window_rounds: U64
    startup_timeout_ms: U64
    availability_ttl_ms: U64
    max_clock_skew_ms: U64

    def compute_max_state_age_ms(self) -> int:
        """Return the age up to which a node serves its state. No leader can cause a higher one."""
        skew_ms = self.max_clock_skew_ms
        return skew_ms + max(1_000 + skew_ms + 40 * self.delta_ms, 4_000)

    def compute_revocation_delay_ms(self) -> int:
        """Return how long a node that is behind may accept a credential after its revocation."""
        return self.compute_max_state_age_ms() + 2 * self.max_clock_skew_ms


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
class _LeadingFields:
    """The start of the preimage of the chain id."""

    version: U32
    name: String
    accounts_sha256: Bytes32 | None
    parameters: Parameters


@dataclass(frozen=True)
class Genesis(_LeadingFields):
    commit_rule: str | None
    currencies: tuple[Currency, ...]
    validators: tuple[Validator, ...]
    initial_directory: Directory | None
    """`None` in version 1. The members may have replaced it; see `Client.get_directory`."""
    api_addresses: tuple[str, ...]
    id_retention_days: int | None = None
    """The value of epoch 0. `id_window_days` has the one in force."""
    transport_keys: tuple[bytes | None, ...] = ()
    """By validator; see `get_transport_key`."""
    epoch: int = 0
    """The number of certified changes that the other fields include."""
    first_height: int = 0
    inactive_members: frozenset[int] = frozenset()
    """The indexes of the suspended and the removed members."""
    removed_members: frozenset[int] = frozenset()
    change_proof: bytes = field(default=b"", repr=False)
    """The encoded `CertifiedChange` that began the epoch."""
    previous: "Genesis | None" = field(default=None, compare=False, repr=False)
    substitutes: tuple[tuple[str, str], ...] = ()
    """Each name that a change has substituted, with its substitute; see `resolve_name`."""
    protects_names: bool = False
    """Whether a change up to this epoch has had the action `ProtectNames`."""
    protocol_version: int = 1
    id_window_days: int | None = None
    """The id window of this epoch; see `compute_id_horizon`. `None` is unlimited."""
    min_id_horizon: date = date(1970, 1, 1)
    """The horizon at the start of the epoch."""
    claim_renewal: tuple[date, date] | None = None
    """Every claim with a date from the first on counts as dated on the second at least."""
    initial_instant_timeout_ms: int | None = None
    """The file's `instant_timeout_ms`."""
    instant_timeout_ms: int = _DEFAULT_INSTANT_TIMEOUT_MS
    """How long the payee of an instant payment has to answer in this epoch."""
    encryption_keys: tuple[bytes | None, ...] = ()
    """By validator; see `get_encryption_key`."""
    recoveries: tuple[RecoveryRecord, ...] = ()
    """The recoveries that the log has passed through, oldest first."""

    @classmethod
    def load_file(cls, path: str | os.PathLike[str]) -> "Genesis":
        with convert_file_errors(path) as file_path:
            text = file_path.read_text(encoding="utf-8-sig")
        return cls.parse_toml(text)

    @classmethod
    def parse_toml(cls, text: str) -> "Genesis":
        """Parse a genesis file, and verify and apply its `[[change]]` tables."""
        # Verifying a change takes a `Genesis`, so that module imports this one.
        from .change import apply_changes

        try:
            table = tomllib.loads(text)
            genesis = cls._convert_table(table)
            genesis._encode_fields()
            proofs = [bytes.fromhex(entry["proof"]) for entry in table.get("change", ())]
        except (AttributeError, KeyError, TypeError, ValueError) as error:
            raise FormatError(f"malformed genesis file: {error!r}") from error
        return apply_changes(genesis, proofs)

    @classmethod
    def _convert_table(cls, table: dict[str, Any]) -> Self:
        if table["version"] not in _FIRST_PROTOCOLS:
            raise ValueError(f"version {table['version']} is not one of {tuple(_FIRST_PROTOCOLS)}")
        parameters = dict(table["parameters"])
        commit_rule = parameters.pop("commit_rule", None)
        id_retention_days = parameters.pop("id_retention_days", None)
        timeout_ms = parameters.pop("instant_timeout_ms", None)
        profiles = tuple(
            MemberProfile(
                entry["name"],
                tuple(map(normalize_routing_id, entry.get("routing_ids", ()))),
                tuple(map(str.upper, entry.get("account_prefixes", ()))),
                entry.get("max_accounts", DEFAULT_MAX_ACCOUNTS),
            )
            for entry in table.get("member", ())
        )
        accounts_sha256 = table.get("accounts_sha256")
        return cls(
            version=table["version"],
            name=table["name"],
            accounts_sha256=accounts_sha256 and bytes.fromhex(accounts_sha256),
            parameters=Parameters(**parameters),
            commit_rule=commit_rule,
            recoveries=parse_records(table.get("recovery", ())),
            id_retention_days=id_retention_days,
            id_window_days=id_retention_days,
            initial_instant_timeout_ms=timeout_ms,
            instant_timeout_ms=timeout_ms or _DEFAULT_INSTANT_TIMEOUT_MS,
            protocol_version=_FIRST_PROTOCOLS[table["version"]],
            initial_directory=Directory(profiles) if table["version"] > 1 else None,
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
            encryption_keys=tuple(
                bytes.fromhex(entry["encryption_key"]) if "encryption_key" in entry else None
                for entry in table["validator"]
            ),
            transport_keys=tuple(
                bytes.fromhex(entry["transport_key"]) if "transport_key" in entry else None
                for entry in table["validator"]
                if table["version"] >= 4
            ),
        )

    @functools.cached_property
    def chain_id(self) -> bytes:
        if self.previous:
            return self.previous.chain_id
        return hash_message("vatrena/1/genesis", self._encode_fields())

    def _encode_fields(self) -> bytes:
        """Return the preimage of the chain id, which excludes the addresses."""
        timeout_ms, keys = self.initial_instant_timeout_ms, self.encryption_keys
        return (
            encode_value(self, _LeadingFields)
            + (bytes([_COMMIT_RULES.index(self.commit_rule)]) if self.commit_rule else b"")
            + encode_value(self.currencies, tuple[Currency, ...])
            + encode_value(self.validators, tuple[Validator, ...])
            + (encode_value(self.initial_directory) if self.initial_directory else b"")
            + b"".join(encode_value(key, Bytes32 | None) for key in self.transport_keys)
            + (b"" if self.id_retention_days is None else encode_value(self.id_retention_days, U16))
            + (b"" if timeout_ms is None else encode_value(timeout_ms, U64))
            + (encode_value(keys, tuple[Bytes32 | None, ...]) if any(keys) else b"")
        )

    def compute_id_horizon(self, day: date) -> date:
        """Return the earliest business date that a block of this epoch on `day` accepts."""
        if self.id_window_days is None:
            return self.min_id_horizon
        return max(self.min_id_horizon, day - timedelta(days=self.id_window_days))

    def compute_claim_horizon(self, day: date) -> date:
        """Return the earliest date of a claim that is in force in this epoch on `day`."""
        horizon = self.compute_id_horizon(day)
        first_date, renewal_date = self.claim_renewal or (horizon, horizon)
        return first_date if horizon <= renewal_date else horizon

    def compute_first_follow_up_date(self, height: int, day: date) -> date:
        """Return the earliest claim date of a return or recall of a payment in this block."""
        return max(day, self._find_follow_up_epoch(height).compute_id_horizon(day))

    def select_follow_up_date(self, business_date: date) -> date:
        """Return the business date under which a return, a recall or a refusal is sent.

        Protocol version 1 had none of these, so the first horizon after it excludes none. But if
        version 2 has ended version 1, release 0.6.0 may have withheld one, which is final.
        """
        epoch = self._find_follow_up_epoch(0)
        # Only version 3 or later renews the claims when it ends version 1.
        return max(business_date, epoch.min_id_horizon) if epoch.claim_renewal else business_date

    def _find_follow_up_epoch(self, height: int) -> "Genesis":
        """Return the first epoch from block `height` on that has returns and recalls."""
        epoch = self
        while (
            epoch.previous
            and epoch.previous.protocol_version >= PAYMENT_IDS_PROTOCOL
            and height < epoch.first_height
        ):
            epoch = epoch.previous
        return epoch

    def get_transport_key(self, index: int) -> bytes:
        """Return the key that authenticates connections to validator `index`."""
        return (self.transport_keys and self.transport_keys[index]) or self.validators[index].key

    def get_encryption_key(self, index: int) -> bytes:
        """Return the X25519 key to which the payloads of member `index` are encrypted."""
        if not 0 <= index < len(self.validators):
            raise MissingKeyError(f"no member has index {index}")
        if key := self.encryption_keys and self.encryption_keys[index]:
            return key
        raise MissingKeyError(
            f"{self.validators[index].name} has no encryption key, so no payment from or to it can "
            "have a remittance or details; that member runs `vatrena member new-encryption-key`"
        )

    def select_recipients(self, member: int, other_member: int) -> tuple[bytes, bytes]:
        """Return the two members' keys. One that was removed without a key gets the other's."""

        def select_key(index: int, other_index: int) -> bytes:
            is_absent = index in self.removed_members and not self.encryption_keys[index]
            return self.get_encryption_key(other_index if is_absent else index)

        return select_key(member, other_member), select_key(other_member, member)

    def find_settling_member(self, account: str) -> int | None:
        """Return the member whose name and a currency code form the name `account`."""
        name, _, code = account.rpartition(".")
        names = [entry.name for entry in self.validators]
        is_match = name in names and any(entry.code == code for entry in self.currencies)
        return names.index(name) if is_match else None

    def list_active_members(self) -> list[int]:
        """Return the indexes of the validators that form the committee."""
        return sorted(set(range(len(self.validators))) - self.inactive_members)

    def resolve_name(self, name: str) -> str:
        """Return the substitute that a change has given to `name`, or else `name`."""
        return dict(self.substitutes).get(name, name)

    def get_quorum(self) -> int:
        return len(self.list_active_members()) // 2 + 1

    def get_fault_limit(self) -> int:
        return (len(self.list_active_members()) - 1) // 2

    def find_epoch(self, height: int) -> "Genesis":
        """Return the network as it was in the block at `height`."""
        genesis = self
        while genesis.previous and height < genesis.first_height:
            genesis = genesis.previous
        return genesis

    def list_change_proofs(self) -> list[bytes]:
        """Return the encoded `CertifiedChange` of each epoch, oldest first."""
        genesis, proofs = self, []
        while genesis.previous:
            proofs.append(genesis.change_proof)
            genesis = genesis.previous
        return proofs[::-1]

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
