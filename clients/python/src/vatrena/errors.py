"""The exceptions of this package."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .status import Settlement


class VatrenaError(Exception):
    """Base class of every error that this package raises."""


class FormatError(VatrenaError, ValueError):
    """A value, a file or a byte string does not have the required format."""


class MissingKeyError(VatrenaError):
    """The details of a payment cannot be encrypted, so it was not sent."""


class VerificationError(VatrenaError):
    """A signature, a certificate or a proof is not valid for this network."""


class UnsupportedProtocolError(VatrenaError):
    """A certified change has activated a protocol version that this package lacks."""


class UnavailableError(VatrenaError):
    """No validator returned a verifiable answer to a read before the timeout."""


class AccessDeniedError(VatrenaError):
    """A quorum of validators finds the credential missing, invalid or insufficient.

    A validator that has received a signed transaction can still order it until it expires.
    """

    results: "Sequence[Settlement | VatrenaError]" = ()
    """Like `OutcomeUnknownError.results`."""


class OutsideScopeError(AccessDeniedError):
    """The credential is valid, and may not read the subject, which may or may not exist."""


class QuotaExceededError(AccessDeniedError):
    """The validators expect the ledger to reject the transaction, and that quota is exhausted."""


class OutcomeUnknownError(VatrenaError):
    """No outcome was proven before the timeout.

    The transaction may have taken effect, or may still do so. Repeat it with the same sequence.
    """

    results: "Sequence[Settlement | VatrenaError]" = ()
    """From `submit_transactions`: the settlement or the error of each transaction, in order."""


class NotSentError(OutcomeUnknownError):
    """This call gave the transaction to no validator. An earlier call may have."""


class WithheldError(OutcomeUnknownError):
    """The payment never executes, but another transaction may have paid it.

    A person must compare the two. If it is another payment, send it under new ids.
    """


class ExpiredError(VatrenaError):
    """The transaction's deadline has passed in the finalized log, and it will never take effect.

    From `send_payment` and `cancel_transaction`, neither will another with its sequence or ids.
    """


class UnknownAccountError(VatrenaError, LookupError):
    """The account does not exist, as a quorum of validators confirms."""
