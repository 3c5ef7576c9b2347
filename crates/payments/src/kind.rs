//! The kinds of transactions that have a status like a payment's.

use vatrena_payment_file::MessageType;
use vatrena_types::{IdNamespace, Operation, ReasonCode, Transaction};

use crate::Transfer;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum PaymentKind {
    /// It settles in one phase.
    #[default]
    Credit,
    /// It reserves the amount, and the payee accepts or rejects it.
    Instant {
        accepted_at_ms: Option<u64>,
    },
    Return(ReasonCode),
    /// It moves nothing. Its transfer is from the signer to the other bank, with the amount 0.
    Recall(ReasonCode),
    /// Its transfer is like that of a recall.
    RecallRefusal(ReasonCode),
}

impl PaymentKind {
    /// Returns the kind and the transfer of `transaction`, or `None` if it has another operation.
    pub fn from_transaction(transaction: &Transaction) -> Option<(Self, Transfer)> {
        let body = transaction.get_body();
        let (kind, amount) = match body.operation {
            Operation::Pay { amount, .. } => (Self::Credit, amount),
            Operation::Reserve {
                amount,
                accepted_at_ms,
                ..
            } => (Self::Instant { accepted_at_ms }, amount),
            Operation::Return { amount, reason, .. } => (Self::Return(reason), amount),
            Operation::Recall { reason, .. } => (Self::Recall(reason), 0),
            Operation::RefuseRecall { reason, .. } => (Self::RecallRefusal(reason), 0),
            _ => return None,
        };
        let get_original_currency = || {
            transaction
                .get_original()?
                .transaction
                .get_body()
                .operation
                .get_currency()
        };
        let transfer = Transfer {
            payer: body.payer,
            payee: *body.operation.get_target()?,
            currency: body
                .operation
                .get_currency()
                .or_else(get_original_currency)?,
            amount,
        };
        Some((kind, transfer))
    }

    pub(crate) fn create_operation(self, transfer: Transfer) -> Operation {
        let Transfer {
            payee,
            currency,
            amount,
            ..
        } = transfer;
        match self {
            Self::Credit => transfer.to_operation(),
            Self::Instant { accepted_at_ms } => Operation::Reserve {
                payee,
                currency,
                amount,
                accepted_at_ms,
            },
            Self::Return(reason) => Operation::Return {
                payee,
                currency,
                amount,
                reason,
            },
            Self::Recall(reason) => Operation::Recall { payee, reason },
            Self::RecallRefusal(reason) => Operation::RefuseRecall {
                payer: payee,
                reason,
            },
        }
    }

    /// Compares all but the time of acceptance, which a resending may change.
    pub(crate) fn is_equivalent(self, other: Self) -> bool {
        self == other || matches!((self, other), (Self::Instant { .. }, Self::Instant { .. }))
    }

    pub fn get_namespace(self) -> IdNamespace {
        match self {
            Self::Credit | Self::Instant { .. } => IdNamespace::Payment,
            Self::Return(_) => IdNamespace::Return,
            Self::Recall(_) => IdNamespace::Recall,
            Self::RecallRefusal(_) => IdNamespace::RecallRefusal,
        }
    }

    pub fn get_message_type(self) -> MessageType {
        match self {
            Self::Credit | Self::Instant { .. } => MessageType::CreditTransfer,
            Self::Return(_) => MessageType::Return,
            Self::Recall(_) => MessageType::Recall,
            Self::RecallRefusal(_) => MessageType::RecallRefusal,
        }
    }

    pub fn get_reason(self) -> Option<ReasonCode> {
        match self {
            Self::Credit | Self::Instant { .. } => None,
            Self::Return(reason) | Self::Recall(reason) | Self::RecallRefusal(reason) => {
                Some(reason)
            }
        }
    }

    pub fn moves_money(self) -> bool {
        !matches!(self, Self::Recall(_) | Self::RecallRefusal(_))
    }
}
