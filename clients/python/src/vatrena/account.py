"""Accounts and proofs of their state."""

from dataclasses import dataclass

from ._borsh import I64, U16, U32, U64, AccountName, Bytes16, Bytes32, CurrencyCode, encode_value
from .certificate import StateCertificate, verify_certificate
from .crypto import hash_message
from .directory import MemberRecord
from .errors import VerificationError
from .genesis import Genesis
from .merkle import MerklePath, hash_leaf


@dataclass(frozen=True)
class Customer:
    """Holds funds at the member bank with validator index `member`."""

    member: U16
    currency: CurrencyCode


@dataclass(frozen=True)
class Member:
    """Administers the customer accounts of one member bank. Holds no funds."""

    member: U16


@dataclass(frozen=True)
class Issuer:
    """Issues and redeems a currency. Its balance is the negated money supply."""

    currency: CurrencyCode


@dataclass(frozen=True)
class Active:
    """The status of an account that is not frozen and has no member record."""


@dataclass(frozen=True)
class Frozen:
    """The status of a customer's account that can neither pay nor be paid."""


@dataclass(frozen=True)
class Salted:
    """The status of a customer's account on a network with a directory. `salt` hides its leaf."""

    is_frozen: bool
    salt: Bytes16


@dataclass(frozen=True)
class SecondKey:
    """The status of an issuer whose every transaction needs an approval by `key`."""

    key: Bytes32


@dataclass(frozen=True)
class DeclaredMember(MemberRecord):
    """The status of a member whose validator has declared the protocol version it is ready for."""

    declaration_serial: U32
    ready_protocol_version: U16


@dataclass(frozen=True)
class Restricted(Salted):
    """The status of a customer's account that has had a block or a reservation."""

    blocks_debits: bool
    blocks_credits: bool
    reserved_amount: U64


@dataclass(frozen=True)
class LimitedIssuer:
    """The status of an issuer whose currency has a largest payment."""

    second_key: Bytes32 | None
    max_payment: U64


@dataclass(frozen=True)
class Account:
    """The state of an account. Amounts are in minor units."""

    name: AccountName
    role: Customer | Member | Issuer
    key: Bytes32
    balance: I64
    credit_limit: U64
    status: (
        Active
        | Frozen
        | MemberRecord
        | Salted
        | SecondKey
        | DeclaredMember
        | Restricted
        | LimitedIssuer
    )
    sequences_digest: Bytes32

    @property
    def reserved_amount(self) -> int:
        """The part of `balance` that open instant payments of this account have reserved."""
        return self.status.reserved_amount if isinstance(self.status, Restricted) else 0

    @property
    def is_frozen(self) -> bool:
        if isinstance(self.status, Salted):
            return self.status.is_frozen
        return isinstance(self.status, Frozen)


@dataclass(frozen=True)
class SequenceRange:
    first: U64
    last: U64


@dataclass(frozen=True)
class _SequenceSummary:
    retired_below: U64
    paged_range_count: U32
    highest: SequenceRange | None


@dataclass(frozen=True)
class SequenceSet(_SequenceSummary):
    """The sequences that an account can no longer use."""

    pages: tuple[tuple[SequenceRange, ...], ...]

    def compute_digest(self) -> bytes:
        page_digests = tuple(
            hash_message("vatrena/1/sequence-page", encode_value(page, tuple[SequenceRange, ...]))
            for page in self.pages
        )
        summary = encode_value(self, _SequenceSummary)
        return hash_message(
            "vatrena/1/sequences", summary + encode_value(page_digests, tuple[Bytes32, ...])
        )


@dataclass(frozen=True)
class AccountProof:
    """Proves the state of an account after the block at `certificate.statement.height`."""

    account: Account
    sequences: SequenceSet | None
    path: MerklePath
    certificate: StateCertificate

    def verify_proof(self, genesis: Genesis) -> None:
        if self.sequences and self.sequences.compute_digest() != self.account.sequences_digest:
            raise VerificationError("the sequences do not match the account")
        state = self.certificate.statement
        self.path.verify_leaf(hash_leaf(encode_value(self.account)), state.accounts_root, "account")
        verify_certificate(self.certificate, state, genesis)
