"""The directory of members: their routing ids, their account numbers and their limits."""

from dataclasses import dataclass

from ._arguments import check_type
from ._borsh import U32, U64, AccountName, AccountPrefix, Bytes32, RoutingId

DEFAULT_MAX_ACCOUNTS = 100_000


def normalize_routing_id(text: str) -> str:
    """Return the canonical form: uppercase, no spaces, and a head office's BIC without `XXX`."""
    check_type("routing id", text, str)
    text = text.strip().replace(" ", "").upper()
    is_bic = len(text) == 11 and text[4:6].isalpha()
    return text.removesuffix("XXX") if is_bic else text


@dataclass(frozen=True)
class MemberProfile:
    name: AccountName
    routing_ids: tuple[RoutingId, ...] = ()
    account_prefixes: tuple[AccountPrefix, ...] = ()
    max_accounts: U32 = DEFAULT_MAX_ACCOUNTS


@dataclass(frozen=True)
class Directory:
    members: tuple[MemberProfile, ...]


@dataclass(frozen=True)
class MemberRecord:
    """The part of the state that only a member's account has."""

    directory: Directory | None
    """The directory in force, in the first member's account only."""
    approval: Bytes32 | None
    revoked_credentials: tuple[U64, ...]
