//! Returns, recalls and the refusals of recalls.
//!
//! Each carries its original with a Merkle proof. The ledger trusts that proof only if its own index has the
//! digest of the proof's results, so execution never reads an old block and retired keys forge nothing.

use vatrena_types::{Day, FollowUp, Movement, Operation, Original, Outcome, Transaction};

use crate::operations::{OperationResult, check_condition};
use crate::{AccountIndex, Ledger, UsedIds, transfers};

/// What the index has about an original.
#[derive(Clone, Copy)]
pub(crate) struct OriginalState {
    is_known: bool,
    is_certified: bool,
    is_returned: bool,
    is_recalled: bool,
}

impl OriginalState {
    pub fn from_index(original: &Original, used_ids: &UsedIds) -> Self {
        let [is_known, is_returned, is_recalled] = original
            .list_probed_digests()
            .map(|digest| used_ids.get_claim(digest).is_some());
        Self {
            is_known,
            is_certified: original
                .compute_certificate_digest()
                .and_then(|digest| used_ids.get_claim(digest))
                .is_some(),
            is_returned,
            is_recalled,
        }
    }

    /// Returns a state that leads to the same checks as the one that has led to a certified `outcome`.
    pub fn from_outcome(outcome: Outcome) -> Self {
        Self {
            is_known: outcome != Outcome::UnknownOriginal,
            is_certified: outcome != Outcome::OriginalTooOld,
            is_returned: outcome == Outcome::AlreadyReturned,
            is_recalled: outcome != Outcome::NotRecalled,
        }
    }
}

/// Applies `transaction`, which has `original`, on the authority of the account at `signer`.
pub(crate) fn apply_follow_up(
    ledger: &mut Ledger,
    signer: AccountIndex,
    transaction: &Transaction,
    original: &Original,
    state: OriginalState,
    timestamp_ms: u64,
) -> OperationResult {
    let operation = transaction.get_body().operation;
    check_condition(
        !ledger.get_account(signer).status.is_frozen(),
        Outcome::PayerFrozen,
    )?;
    let movement = check_relation(transaction, original)?;
    check_authenticity(ledger, original, state, timestamp_ms)?;
    check_condition(!state.is_returned, Outcome::AlreadyReturned)?;
    match operation {
        Operation::Return {
            payee,
            currency,
            amount,
            ..
        } => {
            let original_currency = original.transaction.get_body().operation.get_currency();
            check_condition(
                original_currency == Some(currency),
                Outcome::CurrencyMismatch,
            )?;
            check_condition(amount <= movement.amount, Outcome::AboveOriginal)?;
            let (payee, _) = ledger.find_account(&payee).ok_or(Outcome::UnknownAccount)?;
            crate::operations::check_agents(ledger, transaction, payee)?;
            let credit_limit = ledger.get_account(signer).credit_limit;
            transfers::transfer_funds(ledger, signer, payee, amount, Some(credit_limit))
        }
        _ => {
            let target = operation
                .get_target()
                .and_then(|name| ledger.find_account(name));
            let (target, _) = target.ok_or(Outcome::UnknownAccount)?;
            crate::operations::check_agents(ledger, transaction, target)?;
            let is_refusal = matches!(operation, Operation::RefuseRecall { .. });
            check_condition(!is_refusal || state.is_recalled, Outcome::NotRecalled)
        }
    }
}

/// Returns the movement of `original` if its proof shows a settlement between the accounts of `transaction`.
fn check_relation(transaction: &Transaction, original: &Original) -> OperationResult<Movement> {
    let (body, proof) = (transaction.get_body(), &original.proof);
    let movement = original
        .transaction
        .get_body()
        .get_movement()
        .ok_or(Outcome::UnknownOriginal)?;
    let (signer, target) = match body.operation.get_follow_up() {
        Some(FollowUp::Recall) => (movement.source, movement.destination),
        _ => (movement.destination, movement.source),
    };
    let is_related = (body.payer, body.operation.get_target()) == (signer, Some(&target))
        && proof.outcome == Outcome::Settled
        && proof.check_outcome(&original.transaction.get_id()).is_ok();
    check_condition(is_related, Outcome::UnknownOriginal).map(|()| movement)
}

/// Checks that `original` settled at most W days ago, and that its proof is authentic. A raised W does not bring
/// back a forgotten block.
fn check_authenticity(
    ledger: &Ledger,
    original: &Original,
    state: OriginalState,
    timestamp_ms: u64,
) -> OperationResult {
    let (rules, header) = (ledger.rules, &original.proof.header);
    let genesis = ledger
        .network
        .get_genesis()
        .ok_or(Outcome::UnknownOriginal)?;
    let last_day = Day::from_timestamp_ms(header.timestamp_ms)
        .add_days(rules.id_window_days.unwrap_or(u16::MAX));
    let is_in_window = Day::from_timestamp_ms(timestamp_ms) <= last_day
        && rules.remembers_follow_ups(header, timestamp_ms, |height| {
            ledger.network.find_epoch(height)
        });
    check_condition(is_in_window, Outcome::OriginalTooOld)?;
    match Some(header.height) < rules.activation_height {
        true => check_condition(
            state.is_certified
                && original.has_current_signers(ledger.network.find_epoch(header.height), genesis),
            Outcome::OriginalTooOld,
        ),
        false => check_condition(state.is_known, Outcome::UnknownOriginal),
    }
}
