"""Certified changes of a network's members, keys, parameters and currencies."""

import enum
import re
from collections.abc import Iterable
from dataclasses import dataclass, replace
from datetime import date, timedelta
from typing import TypeVar

from ._borsh import (
    U8,
    U16,
    U32,
    U64,
    AccountName,
    Bytes32,
    CurrencyCode,
    String,
    decode_value,
    encode_value,
)
from .block import BlockHeader, EndOfEpoch
from .certificate import ResultCertificate, verify_certificate
from .crypto import hash_message
from .errors import UnsupportedProtocolError, VerificationError
from .genesis import PAYMENT_IDS_PROTOCOL, Currency, Genesis, Validator

_T = TypeVar("_T")
_RENEWAL_PROTOCOL = 3
_LATEST_PROTOCOL = 4
# Stands for a future version in a rehearsal of an upgrade. It changes no rule of a client.
_TEST_PROTOCOL = 65_535
_FIRST_DAY = date(1970, 1, 1)
_MAX_ACTIVATION_DELAY = timedelta(days=2)


class MemberStatus(enum.IntEnum):
    ACTIVE = 0
    SUSPENDED = 1
    REMOVED = 2


class ParameterName(enum.IntEnum):
    DELTA_MS = 0
    BLOCK_INTERVAL_MS = 1
    WINDOW_ROUNDS = 2
    STARTUP_TIMEOUT_MS = 3
    AVAILABILITY_TTL_MS = 4
    MAX_CLOCK_SKEW_MS = 5


@dataclass(frozen=True)
class Addresses:
    control: String
    bulk: String
    api: String


@dataclass(frozen=True)
class AddMember:
    member: AccountName
    key: Bytes32
    transport_key: Bytes32 | None
    admin_key: Bytes32
    addresses: Addresses


@dataclass(frozen=True)
class SetStatus:
    member: AccountName
    status: MemberStatus


@dataclass(frozen=True)
class SetValidatorKey:
    member: AccountName
    key: Bytes32


@dataclass(frozen=True)
class SetTransportKey:
    member: AccountName
    key: Bytes32


@dataclass(frozen=True)
class SetAddresses:
    member: AccountName
    addresses: Addresses


@dataclass(frozen=True)
class SetAccountKey:
    account: AccountName
    key: Bytes32


@dataclass(frozen=True)
class SetParameter:
    name: ParameterName
    value: U64


@dataclass(frozen=True)
class SetQuota:
    member: AccountName
    mib_s: U32


@dataclass(frozen=True)
class AddCurrency:
    code: CurrencyCode
    decimals: U8
    issuer: AccountName
    issuer_key: Bytes32


@dataclass(frozen=True)
class ProtectNames:
    """The ledger credits no account that has the name of another member's settlement account."""

    substituted_names: tuple[AccountName, ...]
    """Names of new members, of new issuers and of settlement accounts. Each gets a substitute."""


@dataclass(frozen=True)
class SetProtocolVersion:
    version: U16
    min_ready_count: U16


@dataclass(frozen=True)
class SetLastLegacyDate:
    day: U16
    """Counted from 1970-01-01."""


@dataclass(frozen=True)
class SetIdWindow:
    days: U16 | None


@dataclass(frozen=True)
class SetInstantTimeout:
    timeout_ms: U64


@dataclass(frozen=True)
class SetEncryptionKey:
    member: AccountName
    key: Bytes32


@dataclass(frozen=True)
class _VersionedPayload:
    action: (
        SetProtocolVersion | SetLastLegacyDate | SetIdWindow | SetInstantTimeout | SetEncryptionKey
    )


@dataclass(frozen=True)
class Versioned:
    """An action with its length, so that the changes of later releases decode too."""

    payload: tuple[U8, ...]


# The order of the members defines the encoded tags.
ChangeAction = (
    AddMember
    | SetStatus
    | SetValidatorKey
    | SetTransportKey
    | SetAddresses
    | SetAccountKey
    | SetParameter
    | SetQuota
    | AddCurrency
    | ProtectNames
    | Versioned
)


@dataclass(frozen=True)
class Change:
    chain_id: Bytes32
    epoch: U64
    expires_at_ms: U64
    actions: tuple[ChangeAction, ...]


@dataclass(frozen=True)
class CertifiedChange:
    """The previous committee has certified the results of `boundary`, which names `change`."""

    change: Change
    boundary: BlockHeader
    certificate: ResultCertificate


def apply_changes(genesis: Genesis, proofs: Iterable[bytes]) -> Genesis:
    """Verify encoded `CertifiedChange`s, oldest first, and return the network after the last."""
    for proof in proofs:
        certified = decode_value(CertifiedChange, proof)
        epoch, known_proofs = certified.change.epoch, genesis.list_change_proofs()
        if not 0 < epoch <= genesis.epoch:
            genesis = _create_successor(genesis, certified)
            continue
        known = decode_value(CertifiedChange, known_proofs[epoch - 1])
        if known.boundary != certified.boundary:
            raise VerificationError(f"two different changes begin epoch {epoch}")
        if known != certified:
            # Another quorum may have signed it.
            _create_successor(genesis.find_epoch(certified.boundary.height), certified)
    return genesis


def compute_revocation_delay_ms(genesis: Genesis, time_ms: int) -> int:
    """Return how long any node may accept a credential that was revoked at the Unix time `time_ms`.

    A node that has missed a change applies the parameters of its own epoch.
    """
    delay_ms = genesis.parameters.compute_revocation_delay_ms()
    for proof in reversed(genesis.list_change_proofs()):
        elapsed_ms = max(time_ms - decode_value(CertifiedChange, proof).boundary.timestamp_ms, 0)
        genesis = genesis.previous or genesis
        delay_ms = max(delay_ms, genesis.parameters.compute_revocation_delay_ms() - elapsed_ms)
    return delay_ms


def _create_successor(genesis: Genesis, certified: CertifiedChange) -> Genesis:
    change, boundary = certified.change, certified.boundary
    results = certified.certificate.statement
    digest = hash_message("vatrena/4/change", encode_value(change))
    if (
        (change.chain_id, change.epoch) != (genesis.chain_id, genesis.epoch + 1)
        or boundary.child_setting != EndOfEpoch(boundary.height, digest)
        or boundary.height <= genesis.first_height
        or (results.height, results.block_hash) != (boundary.height, boundary.compute_ref().hash)
    ):
        raise VerificationError(f"the proof does not end epoch {genesis.epoch} with its change")
    verify_certificate(certified.certificate, results, genesis)
    successor = replace(
        genesis,
        epoch=change.epoch,
        first_height=boundary.height + 1,
        previous=genesis,
        change_proof=encode_value(certified),
        transport_keys=genesis.transport_keys or (None,) * len(genesis.validators),
    )
    successor = _apply_rules(successor, genesis, certified)
    for action in change.actions:
        successor = _apply_action(successor, action)
    for action in change.actions:
        if isinstance(action, ProtectNames):
            for name in action.substituted_names:
                substitute = _derive_substitute(results.block_hash, name)
                successor = _substitute_name(successor, genesis, name, substitute)
    return successor


def _apply_rules(successor: Genesis, previous: Genesis, certified: CertifiedChange) -> Genesis:
    """Set the protocol version, the parameters and the horizon that `certified` leads to."""
    version, window_days = previous.protocol_version, previous.id_window_days
    had_payment_ids, legacy_days = version >= PAYMENT_IDS_PROTOCOL, []
    for entry in certified.change.actions:
        if not isinstance(entry, Versioned):
            continue
        match decode_value(_VersionedPayload, bytes(entry.payload)).action:
            case SetProtocolVersion(version):
                if not had_payment_ids and window_days is not None:
                    window_days = 2 * window_days + 2
            case SetLastLegacyDate(legacy_day):
                legacy_days.append(legacy_day)
            case SetIdWindow(days):
                window_days = days
            case SetInstantTimeout(timeout_ms):
                successor = replace(successor, instant_timeout_ms=timeout_ms)
    if _LATEST_PROTOCOL < version != _TEST_PROTOCOL:
        raise UnsupportedProtocolError(
            f"epoch {successor.epoch} requires protocol {version}, but this release supports only "
            f"versions up to {_LATEST_PROTOCOL}; install a newer release"
        )
    day = _FIRST_DAY + timedelta(milliseconds=certified.boundary.timestamp_ms)
    horizon = previous.min_id_horizon
    if had_payment_ids:
        horizon = previous.compute_id_horizon(day)
    elif version >= PAYMENT_IDS_PROTOCOL:
        horizon = day + _MAX_ACTIVATION_DELAY
        if legacy_days:
            horizon = min(horizon, max(day, _FIRST_DAY + timedelta(days=max(legacy_days) + 1)))
    successor = replace(
        successor, protocol_version=version, id_window_days=window_days, min_id_horizon=horizon
    )
    had_window = had_payment_ids and previous.id_window_days is not None
    if had_window or _find_base_protocol(successor) < _RENEWAL_PROTOCOL:
        return successor
    # Version 1 dates a claim on its last day.
    is_dated_by_last_day = not had_payment_ids and previous.id_window_days is not None
    first_date = day if is_dated_by_last_day else previous.compute_claim_horizon(day)
    return replace(successor, claim_renewal=(first_date, max(day, horizon)))


def requires_renewal_proof(genesis: Genesis) -> bool:
    """Return whether ids can end, and an answer to a resending proves that it has renewed them."""
    return genesis.id_window_days is not None and _find_base_protocol(genesis) >= _RENEWAL_PROTOCOL


def _find_base_protocol(genesis: Genesis) -> int:
    """Return the version whose rules apply, which for the test version is the one before it."""
    while genesis.protocol_version == _TEST_PROTOCOL and genesis.previous:
        genesis = genesis.previous
    return genesis.protocol_version


def _derive_substitute(boundary_hash: bytes, name: str) -> str:
    digest = hash_message("vatrena/5/substitute", boundary_hash + encode_value(name, AccountName))
    stem, suffix = (name[:-4], name[-4:]) if re.search(r"\.[A-Z]{3}$", name) else (name, "")
    return f"{stem[:10]}-{digest.hex()[:19]}{suffix}"


def _substitute_name(successor: Genesis, previous: Genesis, name: str, substitute: str) -> Genesis:
    """Record `substitute`, and give it to a member or an issuer that `previous` lacks."""
    validators = (
        replace(entry, name=substitute)
        if entry.name == name and index >= len(previous.validators)
        else entry
        for index, entry in enumerate(successor.validators)
    )
    currencies = (
        replace(entry, issuer=substitute)
        if entry.issuer == name and index >= len(previous.currencies)
        else entry
        for index, entry in enumerate(successor.currencies)
    )
    return replace(
        successor,
        validators=tuple(validators),
        currencies=tuple(currencies),
        substitutes=(*successor.substitutes, (name, substitute)),
    )


def _replace_item(items: tuple[_T, ...], index: int, item: _T) -> tuple[_T, ...]:
    return (*items[:index], item, *items[index + 1 :])


def _apply_action(genesis: Genesis, action: ChangeAction) -> Genesis:
    match action:
        case AddMember(member, key, transport_key, admin_key, addresses):
            return replace(
                genesis,
                validators=(*genesis.validators, Validator(member, key, admin_key)),
                transport_keys=(*genesis.transport_keys, transport_key),
                encryption_keys=(*genesis.encryption_keys, None),
                api_addresses=(*genesis.api_addresses, addresses.api),
            )
        case SetParameter(name, value):
            parameters = replace(genesis.parameters, **{name.name.lower(): value})
            return replace(genesis, parameters=parameters)
        case AddCurrency(code, decimals, issuer, issuer_key):
            currency = Currency(code, decimals, issuer, issuer_key)
            return replace(genesis, currencies=(*genesis.currencies, currency))
        case ProtectNames():
            return replace(genesis, protects_names=True)
        case Versioned(payload):
            versioned = decode_value(_VersionedPayload, bytes(payload)).action
            if not isinstance(versioned, SetEncryptionKey):
                # `_apply_rules` has applied it.
                return genesis
            index = genesis.get_validator_index(versioned.member)
            keys = _replace_item(genesis.encryption_keys, index, versioned.key)
            return replace(genesis, encryption_keys=keys)
        case SetAccountKey() | SetQuota():
            # A client reads accounts from the ledger, and only nodes apply quotas.
            return genesis
        case _:
            return _alter_member(genesis, genesis.get_validator_index(action.member), action)


def _alter_member(
    genesis: Genesis,
    index: int,
    action: SetStatus | SetValidatorKey | SetTransportKey | SetAddresses,
) -> Genesis:
    match action:
        case SetStatus(_, status):
            others = genesis.inactive_members - {index}
            inactive = others if status is MemberStatus.ACTIVE else others | {index}
            removed = genesis.removed_members | (
                {index} if status is MemberStatus.REMOVED else set()
            )
            return replace(genesis, inactive_members=inactive, removed_members=removed)
        case SetValidatorKey(_, key):
            validator = replace(genesis.validators[index], key=key)
            return replace(genesis, validators=_replace_item(genesis.validators, index, validator))
        case SetTransportKey(_, key):
            keys = _replace_item(genesis.transport_keys, index, key)
            return replace(genesis, transport_keys=keys)
        case SetAddresses(_, addresses):
            api_addresses = _replace_item(genesis.api_addresses, index, addresses.api)
            return replace(genesis, api_addresses=api_addresses)
