//! A validator's signed statement of the protocol version that it is ready for; see `docs/upgrades.md`.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AccountId, Operation, ProtocolVersion, Signer, Transaction, TransactionBody};

/// The last declaration of a validator, which its member's account stores.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadinessDeclaration {
    /// Counts the declarations of one voting key from 1, so that none takes effect twice.
    pub serial: u32,
    /// A version that is not above the one in force withdraws the readiness.
    pub version: ProtocolVersion,
}

impl ReadinessDeclaration {
    /// Returns the transaction that records this declaration for `member`, whose validator `signer` is.
    pub fn sign_transaction(self, member: AccountId, signer: &Signer) -> Transaction {
        let body = TransactionBody {
            chain_id: signer.get_committee().get_chain_id(),
            key: signer.secret_key.get_public_key(),
            payer: member,
            sequence: self.serial.into(),
            expires_at_ms: u64::MAX,
            operation: Operation::DeclareReadiness {
                version: self.version,
            },
        };
        Transaction::sign_body(body, &[], &signer.secret_key)
            .expect("the body is small and consistent")
    }
}
