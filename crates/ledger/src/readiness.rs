//! The validators' declarations of readiness, and the activation that they permit.

use vatrena_types::{
    AccountStatus, Change, ChangeAction, Genesis, Outcome, ProtocolVersion, ReadinessDeclaration,
    TransactionBody, ValidatorIndex,
};

use crate::operations::{OperationResult, check_condition};
use crate::{Ledger, members};

impl Ledger {
    /// Returns the last declaration of the validator of `member`, or the default if there is none.
    pub fn get_readiness(&self, member: ValidatorIndex) -> ReadinessDeclaration {
        let index = members::find_account_index(self, member);
        index.map_or_else(Default::default, |index| {
            self.get_account(index).status.get_readiness()
        })
    }

    /// Returns the declaration that the validator of `member` must make, unless the ledger already shows
    /// that `version` is the one that it is ready for.
    pub fn find_missing_declaration(
        &self,
        member: ValidatorIndex,
        version: ProtocolVersion,
    ) -> Option<ReadinessDeclaration> {
        let current_version = self.network.get_genesis()?.get_rules().protocol_version;
        let stored = self.get_readiness(member);
        let serial = stored.serial.checked_add(1)?;
        (stored.version.max(current_version) != version)
            .then_some(ReadinessDeclaration { serial, version })
    }
}

/// Executes `DeclareReadiness`. The voting key signs it, so it uses none of the account's sequences.
#[cold]
pub(crate) fn declare_readiness(
    ledger: &mut Ledger,
    body: &TransactionBody,
    version: ProtocolVersion,
) -> Outcome {
    let member = ledger.network.get_genesis().and_then(|genesis| {
        let mut members = genesis.iter_active_members();
        members.find_map(|(member, entry)| {
            ((entry.name, entry.key) == (body.payer, body.key)).then_some(member)
        })
    });
    let Some(member) = member else {
        return Outcome::WrongKey;
    };
    match ledger.get_readiness(member).serial.checked_add(1) {
        Some(serial) if body.sequence == u64::from(serial) => {
            store_readiness(ledger, member, ReadinessDeclaration { serial, version });
            Outcome::ReadinessRecorded
        }
        _ => Outcome::WrongSerial,
    }
}

fn store_readiness(ledger: &mut Ledger, member: ValidatorIndex, readiness: ReadinessDeclaration) {
    let index = members::find_account_index(ledger, member).expect("every member has an account");
    let status = &mut ledger.edit_account(index).status;
    let record = match status {
        AccountStatus::Member(record) | AccountStatus::DeclaredMember { record, .. } => {
            record.clone()
        }
        _ => Default::default(),
    };
    *status = AccountStatus::DeclaredMember { record, readiness };
}

/// Fails if `change`, which leads to `next`, activates a version for which too few validators are ready.
pub(crate) fn check_activation(
    ledger: &Ledger,
    change: &Change,
    next: &Genesis,
) -> OperationResult {
    let get_version = |member| ledger.get_readiness(member).version;
    check_condition(
        change.check_readiness(next, get_version).is_ok(),
        Outcome::NotReady,
    )
}

/// Discards the declarations of the voting keys that `change` has replaced in `next`.
pub(crate) fn discard_retired_declarations(ledger: &mut Ledger, change: &Change, next: &Genesis) {
    for action in &change.actions {
        if let ChangeAction::SetValidatorKey { member, .. } = action
            && let Some(member) = next.find_member(member)
            && ledger.get_readiness(member).serial > 0
        {
            store_readiness(ledger, member, ReadinessDeclaration::default());
        }
    }
}
