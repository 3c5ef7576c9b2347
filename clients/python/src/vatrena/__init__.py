"""Verifying client of the Vatrena payment ledger."""

from .account import Account, AccountProof, Customer, Issuer, Member
from .client import Client, Settlement
from .crypto import SecretKey
from .errors import (
    AccessDeniedError,
    FormatError,
    OutcomeUnknownError,
    UnavailableError,
    UnknownAccountError,
    VatrenaError,
    VerificationError,
)
from .genesis import Currency, Genesis
from .log import Block
from .receipt import (
    CommitReceipt,
    Outcome,
    Receipt,
    SettlementReceipt,
    encode_receipt_file,
    verify_receipt_file,
)
from .transaction import (
    Issue,
    OpenAccount,
    Operation,
    Pay,
    Redeem,
    RotateKey,
    SetCreditLimit,
    SetFrozen,
    Transaction,
    TransactionBody,
)

__all__ = [
    "AccessDeniedError",
    "Account",
    "AccountProof",
    "Block",
    "Client",
    "CommitReceipt",
    "Currency",
    "Customer",
    "FormatError",
    "Genesis",
    "Issue",
    "Issuer",
    "Member",
    "OpenAccount",
    "Operation",
    "Outcome",
    "OutcomeUnknownError",
    "Pay",
    "Receipt",
    "Redeem",
    "RotateKey",
    "SecretKey",
    "SetCreditLimit",
    "SetFrozen",
    "Settlement",
    "SettlementReceipt",
    "Transaction",
    "TransactionBody",
    "UnavailableError",
    "UnknownAccountError",
    "VatrenaError",
    "VerificationError",
    "encode_receipt_file",
    "verify_receipt_file",
]
