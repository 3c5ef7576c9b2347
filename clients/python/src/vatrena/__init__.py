"""Verifying client of the Vatrena payment ledger."""

from .account import Account, AccountProof, Customer, Issuer, Member
from .assertion import FeedCursor
from .client import Client, Settlement
from .crypto import SecretKey, SigningKey
from .directory import Directory, MemberProfile, MemberRecord
from .errors import (
    AccessDeniedError,
    ExpiredError,
    FormatError,
    IdUsedError,
    NotSentError,
    OutcomeUnknownError,
    QuotaExceededError,
    UnavailableError,
    UnknownAccountError,
    VatrenaError,
    VerificationError,
)
from .feed import FeedEntry, FeedPage
from .genesis import Currency, Genesis
from .log import Block
from .payment import Attribute, PaymentDetails
from .receipt import (
    CommitReceipt,
    Outcome,
    Receipt,
    SettlementReceipt,
    encode_receipt_file,
    verify_receipt_file,
)
from .transaction import (
    ApproveChange,
    ApproveDirectory,
    Issue,
    OpenAccount,
    Operation,
    Pay,
    Redeem,
    ReserveId,
    RevokeCredential,
    RotateKey,
    SetCreditLimit,
    SetFrozen,
    SetSecondKey,
    Transaction,
    TransactionBody,
)

__all__ = [
    "AccessDeniedError",
    "Account",
    "AccountProof",
    "ApproveChange",
    "ApproveDirectory",
    "Attribute",
    "Block",
    "Client",
    "CommitReceipt",
    "Currency",
    "Customer",
    "Directory",
    "ExpiredError",
    "FeedCursor",
    "FeedEntry",
    "FeedPage",
    "FormatError",
    "Genesis",
    "IdUsedError",
    "Issue",
    "Issuer",
    "Member",
    "MemberProfile",
    "MemberRecord",
    "NotSentError",
    "OpenAccount",
    "Operation",
    "Outcome",
    "OutcomeUnknownError",
    "Pay",
    "PaymentDetails",
    "QuotaExceededError",
    "Receipt",
    "Redeem",
    "ReserveId",
    "RevokeCredential",
    "RotateKey",
    "SecretKey",
    "SetCreditLimit",
    "SetFrozen",
    "SetSecondKey",
    "Settlement",
    "SettlementReceipt",
    "SigningKey",
    "Transaction",
    "TransactionBody",
    "UnavailableError",
    "UnknownAccountError",
    "VatrenaError",
    "VerificationError",
    "encode_receipt_file",
    "verify_receipt_file",
]
