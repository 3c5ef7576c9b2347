"""A reference ledger that remembers every past state.

It omits the rules that no recorded client reaches: retired sequences, keys of small order, the
members' limits and account prefixes, changes of the directory, the actions of a change, and
protocol version 1.
"""

import bisect
import collections
import csv
import enum
import hashlib
from dataclasses import dataclass, field, replace
from decimal import Decimal

from .change import Change
from .encoding import decode_value, require_condition
from .genesis import Genesis
from .payment_ids import IdClaims, IdWindow
from .transaction import (
    CHANGE_APPROVALS,
    FIRST_NON_CONSUMING_OUTCOME,
    PAYMENT_ID_VERSION,
    CanonicalId,
    Details,
    Identity,
    Kind,
    Operation,
    Outcome,
    Transaction,
    is_duplicate,
)

_MAX_AMOUNT = 2**63 - 1


class Role(enum.IntEnum):
    CUSTOMER = 0
    MEMBER = 1
    ISSUER = 2


@dataclass(frozen=True, slots=True)
class Account:
    role: Role
    member: int | None
    currency: str
    key: bytes
    balance: int = 0
    credit_limit: int = 0
    is_frozen: bool = False


@dataclass(frozen=True, slots=True)
class Execution:
    transaction: Transaction
    height: int
    lane: int
    outcome: int
    index: int
    """The number of earlier transactions in the log."""
    window: IdWindow
    renewal_dates: list[int] = field(default_factory=list, compare=False)
    """The day of each change that has renewed the claims of this execution."""

    def get_claim_date(self) -> int:
        details = self.transaction.details
        date = self.window.compute_claim_date(details.business_date if details else None)
        return max([date, *self.renewal_dates])


def parse_amount(text: str, decimals: int) -> int:
    return int(Decimal(text).scaleb(decimals))


class Ledger:
    def __init__(self, genesis: Genesis, accounts_file: bytes) -> None:
        self.log: list[Execution] = []
        self.epoch = 0
        self.window = IdWindow()
        """That of the block that is being executed."""
        self.executions: dict[bytes, list[Execution]] = collections.defaultdict(list)
        """By transaction id, every occurrence in the log."""
        self._first_executions: dict[Identity, Execution] = {}
        self._sequences: dict[str, list[tuple[int, int, int]]] = collections.defaultdict(list)
        """By payer, the first and the last of the sequences that a height has used."""
        self._skipped_ranges: dict[str, list[range]] = collections.defaultdict(list)
        self._claims = IdClaims()
        self._holders: dict[CanonicalId, list[Execution]] = collections.defaultdict(list)
        self._versions: dict[str, list[tuple[int, Account]]] = {}
        self._height = 0
        self._routing_ids = [validator.routing_ids for validator in genesis.validators]
        self._currencies = {currency.code: currency for currency in genesis.currencies}
        for index, validator in enumerate(genesis.validators):
            self._put_account(validator.name, Account(Role.MEMBER, index, "", validator.admin_key))
        for currency in genesis.currencies:
            issuer = Account(Role.ISSUER, None, currency.code, currency.issuer_key)
            self._put_account(currency.issuer, issuer)
        if genesis.accounts_sha256:
            is_pinned = hashlib.sha256(accounts_file).digest() == genesis.accounts_sha256
            require_condition(is_pinned, "accounts.csv does not match accounts_sha256")
            for row in csv.DictReader(accounts_file.decode().splitlines()):
                self._open_genesis_account(row)

    def get_account(self, name: str, height: int) -> Account | None:
        """Return the state of account `name` after the block at `height`."""
        versions = self._versions.get(name, [])
        index = bisect.bisect_right(versions, height, key=lambda version: version[0])
        return versions[index - 1][1] if index > 0 else None

    def find_consumer(self, payer: str, sequence: int) -> Execution | None:
        return self._first_executions.get((payer, sequence))

    def find_first_execution(self, transaction: Transaction) -> Execution | None:
        """Return the first final execution with the identity of `transaction`."""
        return self._first_executions.get(transaction.get_identity())

    def list_holders(self, execution: Execution) -> list[Execution]:
        """Return the executed transactions because of which `execution` is a duplicate."""
        return [
            holder
            for payment_id in execution.transaction.get_canonical_ids().values()
            for holder in self._holders[payment_id]
            if holder.index < execution.index
            and holder.get_claim_date() >= execution.window.horizon
        ]

    def list_used_ranges(self, payer: str, height: int) -> list[tuple[int, int]]:
        ranges: list[tuple[int, int]] = []
        for first, last, _ in sorted(item for item in self._sequences[payer] if item[2] <= height):
            if ranges and ranges[-1][1] + 1 >= first:
                ranges[-1] = (ranges[-1][0], max(ranges[-1][1], last))
            else:
                ranges.append((first, last))
        return ranges

    def renew_claims(self) -> None:
        """Apply rule 5 of "Forgetting ids" in docs/ledger.md, in the boundary block."""
        self._claims.renew_claims(self.window)
        for execution in self.log:
            if execution.get_claim_date() >= self.window.horizon:
                execution.renewal_dates.append(self.window.today)

    def execute_transaction(
        self, transaction: Transaction, height: int, timestamp_ms: int, lane: int
    ) -> int:
        self._height = height
        outcome = self._decide_outcome(transaction, timestamp_ms)
        execution = Execution(transaction, height, lane, outcome, len(self.log), self.window)
        self.log.append(execution)
        self.executions[transaction.id].append(execution)
        if outcome >= FIRST_NON_CONSUMING_OUTCOME:
            return outcome
        self._first_executions.setdefault(transaction.get_identity(), execution)
        ids, last = transaction.get_canonical_ids(), transaction.sequence
        if not ids:
            first = self._find_first_skipped(transaction)
            self._sequences[transaction.payer].append((first, last, height))
            if first < last:
                self._skipped_ranges[transaction.payer].append(range(first, last))
        elif not is_duplicate(outcome):
            for payment_id in ids.values():
                self._holders[payment_id].append(execution)
        return outcome

    def _decide_outcome(self, transaction: Transaction, timestamp_ms: int) -> int:
        payer = self._find_account(transaction.payer)
        details, has_ids = transaction.details, bool(transaction.get_canonical_ids())
        if payer is None:
            return Outcome.UNKNOWN_PAYER
        if has_ids and transaction.version != PAYMENT_ID_VERSION:
            return Outcome.INACTIVE_VERSION
        if details and (payer.role, payer.member) != (Role.CUSTOMER, details.member):
            return Outcome.WRONG_MEMBER
        if not has_ids and self._is_sequence_used(transaction.payer, transaction.sequence):
            return Outcome.SEQUENCE_USED
        if transaction.key != payer.key:
            return Outcome.WRONG_KEY
        if timestamp_ms > transaction.expires_at_ms and not self._is_renewal(transaction):
            return Outcome.EXPIRED
        if details and has_ids:
            if not self.window.accepts_date(details.business_date):
                return Outcome.DATE_OUT_OF_RANGE
            if mask := self._claims.claim_ids(details, self.window):
                return Outcome.DUPLICATE + mask
        if transaction.operation.kind is Kind.VOID:
            return Outcome.VOIDED
        if transaction.operation.kind in CHANGE_APPROVALS and payer.role is Role.MEMBER:
            change = decode_value(transaction.remittance, Change.read_from)
            return Outcome.SETTLED if change.epoch == self.epoch + 1 else Outcome.INVALID_CHANGE
        return self._apply_operation(transaction.payer, payer, transaction.operation, details)

    def _is_renewal(self, transaction: Transaction) -> bool:
        """Return whether `transaction` is a duplicate even if it has expired."""
        details = transaction.details
        return (
            self.window.retention_days is not None
            and details is not None
            and bool(details.get_canonical_ids())
            and transaction.operation.kind is not Kind.VOID
            and details.business_date is not None
            and self.window.horizon <= details.business_date < self.window.today
            and self._claims.has_all_ids(details, self.window)
        )

    def _find_first_skipped(self, transaction: Transaction) -> int:
        """Return the lowest sequence that `transaction` uses. Skipping ends at a used one."""
        last, count = transaction.sequence, transaction.skipped_sequence_count
        used = self._sequences[transaction.payer] if count else []
        return max(last - count, 0, *(end + 1 for _, end, _ in used if end < last))

    def _is_sequence_used(self, payer: str, sequence: int) -> bool:
        is_skipped = any(sequence in item for item in self._skipped_ranges[payer])
        return is_skipped or self.find_consumer(payer, sequence) is not None

    def _apply_operation(
        self, signer_name: str, signer: Account, operation: Operation, details: Details | None
    ) -> Outcome:
        name, value = operation.account, operation.value
        target = self._find_account(name)
        if signer.is_frozen:
            return Outcome.PAYER_FROZEN
        if operation.kind is Kind.OPEN_ACCOUNT:
            return self._open_account(signer, operation)
        if operation.kind in (Kind.REVOKE_CREDENTIAL, *CHANGE_APPROVALS):
            return Outcome.SETTLED if signer.role is Role.MEMBER else Outcome.NOT_PERMITTED
        if target is None:
            return Outcome.UNKNOWN_ACCOUNT
        is_customer = target.role is Role.CUSTOMER
        is_member = is_customer and signer.role is Role.MEMBER and signer.member == target.member
        is_issuer = (
            is_customer and signer.role is Role.ISSUER and signer.currency == target.currency
        )
        match operation.kind:
            case Kind.PAY:
                for party in (signer, target):
                    if party.role is not Role.CUSTOMER:
                        return Outcome.NOT_PERMITTED
                    if party.currency != operation.currency:
                        return Outcome.CURRENCY_MISMATCH
                if details and not self._is_agent(signer, details.debtor_agent):
                    return Outcome.WRONG_DEBTOR_AGENT
                if details and not self._is_agent(target, details.creditor_agent):
                    return Outcome.WRONG_CREDITOR_AGENT
                return self._transfer_funds(signer_name, name, value, -signer.credit_limit)
            case Kind.ISSUE if is_issuer:
                return self._transfer_funds(signer_name, name, value, None)
            case Kind.REDEEM if is_issuer:
                return self._transfer_funds(name, signer_name, value, 0)
            case Kind.SET_FROZEN if is_member:
                self._put_account(name, replace(target, is_frozen=bool(value)))
            case Kind.ROTATE_KEY if is_member or name == signer_name:
                self._put_account(name, replace(target, key=operation.key))
            case Kind.SET_CREDIT_LIMIT if is_issuer:
                if value > _MAX_AMOUNT:
                    return Outcome.INVALID_AMOUNT
                self._put_account(name, replace(target, credit_limit=value))
            case _:
                return Outcome.NOT_PERMITTED
        return Outcome.SETTLED

    def _is_agent(self, customer: Account, agent: str | None) -> bool:
        if agent is None or customer.member is None:
            return True
        head_office = agent[:8] if len(agent) == 11 and agent[4:6].isalpha() else agent
        return not {agent, head_office}.isdisjoint(self._routing_ids[customer.member])

    def _open_account(self, signer: Account, operation: Operation) -> Outcome:
        if signer.role is not Role.MEMBER:
            return Outcome.NOT_PERMITTED
        if operation.currency not in self._currencies:
            return Outcome.UNKNOWN_CURRENCY
        if operation.account in self._versions:
            return Outcome.ACCOUNT_EXISTS
        account = Account(Role.CUSTOMER, signer.member, operation.currency, operation.key)
        self._put_account(operation.account, account)
        return Outcome.SETTLED

    def _transfer_funds(
        self, source_name: str, destination_name: str, amount: int, minimum_balance: int | None
    ) -> Outcome:
        source, destination = self._get_latest(source_name), self._get_latest(destination_name)
        if source.is_frozen:
            return Outcome.PAYER_FROZEN
        if destination.is_frozen:
            return Outcome.PAYEE_FROZEN
        if not 0 < amount <= _MAX_AMOUNT:
            return Outcome.INVALID_AMOUNT
        debited, credited = source.balance - amount, destination.balance + amount
        if minimum_balance is not None and debited < minimum_balance:
            return Outcome.INSUFFICIENT_FUNDS
        if source_name != destination_name:
            if max(-debited, credited) > _MAX_AMOUNT:
                return Outcome.INVALID_AMOUNT
            self._put_account(source_name, replace(source, balance=debited))
            self._put_account(destination_name, replace(destination, balance=credited))
        return Outcome.SETTLED

    def _open_genesis_account(self, row: dict[str, str]) -> None:
        currency = self._currencies[row["currency"]]
        member, key = self._get_latest(row["member"]).member, bytes.fromhex(row["key"])
        credit_limit = parse_amount(row["credit_limit"], currency.decimals)
        account = Account(Role.CUSTOMER, member, currency.code, key, 0, credit_limit)
        self._put_account(row["account"], account)
        balance = parse_amount(row["balance"], currency.decimals)
        self._transfer_funds(currency.issuer, row["account"], balance, None)

    def _find_account(self, name: str) -> Account | None:
        return self._get_latest(name) if name in self._versions else None

    def _get_latest(self, name: str) -> Account:
        return self._versions[name][-1][1]

    def _put_account(self, name: str, account: Account) -> None:
        versions = self._versions.setdefault(name, [])
        if versions and versions[-1][0] == self._height:
            versions.pop()
        versions.append((self._height, account))
