"""The business identity of a payment, and the details that travel with it."""

import enum
import re
import uuid
from collections.abc import Iterable
from dataclasses import dataclass, fields

from ._arguments import check_type
from ._borsh import U16, Reference, RoutingId, String, Uetr
from .directory import normalize_routing_id

PaymentId = uuid.UUID | str

_UUID_PATTERN = re.compile(
    r"(?:(?-i:urn:uuid:)|(\{))?([0-9a-f]{8}(-?)(?:[0-9a-f]{4}\3){3}[0-9a-f]{12})(?(1)\})",
    re.ASCII | re.IGNORECASE,
)


def normalize_id(payment_id: PaymentId) -> PaymentId:
    """Return a form that is equal for all encodings of a UUID, of any version."""
    match = isinstance(payment_id, str) and _UUID_PATTERN.fullmatch(payment_id)
    return uuid.UUID(match[2]) if match else payment_id


def canonicalize_id(payment_id: PaymentId) -> PaymentId:
    """Return the id that the ledger claims: a text that encodes a version 4 UUID is that UETR."""
    normal = normalize_id(payment_id)
    return normal if isinstance(normal, uuid.UUID) and normal.version == 4 else payment_id


class FollowUp(enum.IntEnum):
    """A later event of a payment."""

    RESOLUTION = 0
    RETURN = 1
    RECALL = 2
    RECALL_REFUSAL = 3


class IdNamespace(enum.IntEnum):
    """A set of ids. The same text in two namespaces is two ids."""

    PAYMENT = 0
    RETURN = 1
    RECALL = 2
    RECALL_REFUSAL = 3
    ANSWER = 4
    ISSUER = 5
    DEFUNDING = 6


@dataclass(frozen=True)
class SequenceClaim:
    payer: str
    sequence: int

    def __str__(self) -> str:
        return f"sequence {self.sequence} of {self.payer}"


@dataclass(frozen=True)
class PaymentClaim:
    """A payment id of the member with validator index `member`."""

    member: int
    id: PaymentId
    namespace: IdNamespace = IdNamespace.PAYMENT

    def __str__(self) -> str:
        return f"reference {self.id!r}" if isinstance(self.id, str) else f"UETR {self.id}"


# What identifies a transaction. Only the first transaction with a claim is executed.
Claim = SequenceClaim | PaymentClaim


@dataclass(frozen=True)
class Attribute:
    name: String
    text: String


@dataclass(frozen=True)
class PaymentDetails:
    """The signed details of a payment. The ledger enforces the ids and the agents."""

    member: U16
    """The validator index of the payer's member, which owns the ids."""
    uetr: Uetr | None = None
    reference: Reference | None = None
    debtor_agent: RoutingId | None = None
    creditor_agent: RoutingId | None = None
    end_to_end_id: String = ""
    debtor_name: String = ""
    creditor_name: String = ""
    attributes: tuple[Attribute, ...] = ()
    instruction_id: Reference | None = None
    """A third id, such as the `InstrId` of pacs.008."""
    namespace: IdNamespace = IdNamespace.PAYMENT
    sealed_payload: bytes | None = None
    """Bytes that the ledger carries without reading them."""
    original: bytes | None = None
    """The encoded payment and proof that a return, a recall or its refusal is about."""

    def __post_init__(self) -> None:
        # A list is encoded like a tuple, but is not equal to the tuple in its decoded receipt.
        check_type("attributes", self.attributes, Iterable)
        object.__setattr__(self, "attributes", tuple(self.attributes))
        for attribute in self.attributes:
            check_type("an element of attributes", attribute, Attribute)
        for name in ("debtor_agent", "creditor_agent"):
            if (agent := getattr(self, name)) is not None:
                object.__setattr__(self, name, normalize_routing_id(agent))

    def covers_details(self, other: "PaymentDetails") -> bool:
        """Return whether each field that `other` states is equal here, except for the agents.

        An agent only checks the accounts, and its id may change between two attempts.
        """
        names = (field.name for field in fields(self) if not field.name.endswith("_agent"))
        values = ((getattr(self, name), getattr(other, name)) for name in names)
        return all(stated in (None, "", (), own) for own, stated in values)

    def get_id_fields(self) -> tuple[PaymentId | None, ...]:
        """Return the three ids in the order of the bits in the mask of a duplicate."""
        return self.uetr, self.reference, self.instruction_id

    def list_ids(self) -> list[PaymentId]:
        """Return the canonical ids."""
        return [canonicalize_id(id_) for id_ in self.get_id_fields() if id_ is not None]

    def list_claims(self) -> list[Claim]:
        return [
            PaymentClaim(self.member, id_, self.namespace)
            for id_ in self.get_id_fields()
            if id_ is not None
        ]
