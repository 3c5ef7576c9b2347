"""The business identity of a payment, and the details that travel with it."""

import uuid
from collections.abc import Iterable
from dataclasses import dataclass, fields

from ._arguments import check_type
from ._borsh import U16, Reference, RoutingId, String, Uetr
from .directory import normalize_routing_id


@dataclass(frozen=True)
class SequenceClaim:
    payer: str
    sequence: int

    def __str__(self) -> str:
        return f"sequence {self.sequence} of {self.payer}"


@dataclass(frozen=True)
class PaymentClaim:
    """A UETR or a reference of the member with validator index `member`."""

    member: int
    id: uuid.UUID | str

    def __str__(self) -> str:
        return f"reference {self.id!r}" if isinstance(self.id, str) else f"UETR {self.id}"


# What a transaction consumes. One transaction at most consumes each claim.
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

    def list_claims(self) -> list[Claim]:
        ids = (self.uetr, self.reference)
        return [PaymentClaim(self.member, id_) for id_ in ids if id_ is not None]
