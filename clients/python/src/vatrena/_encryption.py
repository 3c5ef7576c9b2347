"""Selects the two members that can read a payment, and encrypts its payload to them."""

import collections
import functools
import time
from collections.abc import Callable
from dataclasses import replace

from ._connection import parse_credential_member
from ._plaintext import Payload
from ._validators import ValidatorPool
from .errors import (
    MissingKeyError,
    NotSentError,
    UnavailableError,
    UnknownAccountError,
    VerificationError,
)
from .genesis import PAYMENT_IDS_PROTOCOL
from .payment import PaymentDetails
from .status import Answer
from .transaction import (
    Accept,
    Pay,
    Recall,
    RefuseRecall,
    Reject,
    Reserve,
    Return,
    Transaction,
    TransactionBody,
    Void,
)
from .v1 import ledger_pb2

_MAX_CACHED_ACCOUNTS = 1 << 16
_RETRY_PAUSE_S = 0.2
# How long after a rotation a payload may still be encrypted to the previous key.
_MAX_EPOCH_AGE_S = 10


class Encryptor:
    def __init__(self, pool: ValidatorPool, refresh_genesis: Callable[[], None]) -> None:
        self._pool, self._refresh_genesis = pool, refresh_genesis
        # An account never changes its member.
        self._members: dict[str, int] = {}

    def encrypt_payload(
        self, body: TransactionBody, details: PaymentDetails | None, remittance: bytes
    ) -> tuple[PaymentDetails, Payload] | None:
        """Return the details to sign and the payload in them, or `None` if nothing is encrypted.

        That is so for an empty payload, and until the network activates protocol version 2.
        """
        operation = body.operation
        if isinstance(operation, Pay | Reserve | Return | Recall):
            other_account = operation.payee
        elif isinstance(operation, RefuseRecall):
            other_account = operation.payer
        elif isinstance(operation, Void | Accept | Reject):
            other_account = body.payer
        else:
            return None
        if Payload(details or PaymentDetails(0), remittance).is_empty():
            return None
        try:
            is_recent = time.time() <= self._pool.epoch_confirmed_at_s + _MAX_EPOCH_AGE_S
            if not is_recent or self._pool.genesis.protocol_version < PAYMENT_IDS_PROTOCOL:
                self._refresh_genesis()
                if self._pool.genesis.protocol_version < PAYMENT_IDS_PROTOCOL:
                    return None
            details = details or PaymentDetails(self.get_member(body.payer))
            other_member = self._find_member(other_account)
            payload = Payload(details, remittance)
            # If another member opens an absent account now, the ledger still rejects this payload.
            encrypt_to_members = functools.partial(
                self._pool.keyring.encrypt_payload,
                signer=body.payer,
                other_member=details.member if other_member is None else other_member,
                payload=payload,
            )
            try:
                return encrypt_to_members(self._pool.genesis), payload
            except MissingKeyError:
                self._refresh_genesis()
                return encrypt_to_members(self._pool.genesis), payload
        except UnavailableError as error:
            raise NotSentError(f"cannot encrypt the payment's details: {error}") from error

    def get_member(self, account: str) -> int:
        """Return the member of a customer account, also of an unreadable one."""
        if (member := self._find_member(account)) is None:
            raise UnknownAccountError(f"customer account {account} does not exist")
        return member

    def _find_member(self, account: str) -> int | None:
        if account not in self._members:
            member = self._pool.genesis.find_settling_member(account)
            member = self._read_member(account) if member is None else member
            if member < 0:
                # An absence holds only up to the high-water mark.
                self._pool.read_value(self._pool.raise_to_current_height)
                member = self._read_member(account)
            if member < 0:
                return None
            if len(self._members) == _MAX_CACHED_ACCOUNTS:
                self._members.clear()
            self._members[account] = member
        return self._members[account]

    def _read_member(self, account: str) -> int:
        """The answer has no proof, so it takes the own member's validator, or a quorum."""
        pool = self._pool
        own_name = pool.credential and parse_credential_member(pool.credential)
        request = ledger_pb2.GetAccountMembersRequest(
            names=[account], minimum_height=pool.high_water_mark
        )
        # By epoch and answer. The fault limit holds for each epoch alone.
        witnesses: dict[tuple[int, int], set[int]] = collections.defaultdict(set)
        deadline, unresponsive = time.monotonic() + pool.timeout_s, set[int]()
        timeout_s = min(pool.attempt_timeout_s, pool.timeout_s)
        pool.denials.clear()
        while time.monotonic() < deadline:
            names = [validator.name for validator in pool.genesis.validators]
            ranks = {
                index: (pool.is_unreliable(index), names[index] != own_name) for index in pool.queue
            }
            for index in sorted(ranks, key=ranks.__getitem__):
                if (started_at_s := time.monotonic()) >= deadline:
                    break
                with pool.absorb_failure(index), pool.judge_duration(index):
                    response = pool.connect_validator(index).call_method(
                        "GetAccountMembers",
                        request,
                        ledger_pb2.GetAccountMembersResponse,
                        timeout_s,
                    )
                    if len(response.members) != 1:
                        raise VerificationError(f"{len(response.members)} members, expected 1")
                    member: int = response.members[0]
                    agreeing = witnesses[pool.genesis.epoch, member]
                    agreeing.add(index)
                    if names[index] == own_name or len(agreeing) >= pool.genesis.get_quorum():
                        return member
                    continue
                # Like any read, it does not count the first failure of up to f validators.
                if index not in unresponsive and len(unresponsive) < pool.genesis.get_fault_limit():
                    unresponsive.add(index)
                    deadline += time.monotonic() - started_at_s
            time.sleep(_RETRY_PAUSE_S)
        raise UnavailableError(pool.describe_timeout(f"member of {account}"))


def recognize_answer(pool: ValidatorPool, payment: Transaction, answer: Answer) -> Answer:
    """Give each unreadable transaction of `answer` the payload of `payment`, if it has that."""
    receipts = [answer.own, *answer.holders]
    if payment.has_unreadable_payload() or not any(
        receipt.transaction.has_unreadable_payload() for receipt in receipts
    ):
        return answer
    expected = Payload(payment.details or PaymentDetails(0), payment.remittance)
    own, *holders = (
        replace(
            receipt, transaction=pool.keyring.recognize_transaction(receipt.transaction, expected)
        )
        for receipt in receipts
    )
    return Answer(own, holders)
