//! Sends a transaction with one id, other than a plain payment, and reports its outcome.

use std::path::Path;

use anyhow::{Context, Result};
use serde_json::json;
use vatrena_client::SubmitError;
use vatrena_keys::SigningKey;
use vatrena_node::signals::StopSignals;
use vatrena_types::{Outcome, SettlementReceipt, Transaction, TransactionBody};

use crate::describe::{
    classify_outcome, convert_settlement_to_json, describe_claims, describe_settlement,
};
use crate::output::{Exit, warn_on_error};
use crate::payment_status::{
    StatusOutput, describe_failure, describe_withholding, mark_repetition, print_status,
};
use crate::session::{Instruction, Session};
use crate::transact::write_receipt;

/// The receipt of this attempt, or of an earlier one with the same instruction, id and date.
pub struct Executed {
    pub receipt: SettlementReceipt,
    pub is_repeated: bool,
}

/// The error describes why the instruction has no receipt.
pub type Attempt = Result<Executed, Box<StatusOutput>>;

/// `instruction` must have details with an id.
pub async fn send_with_id(
    session: &Session,
    instruction: Instruction<'_>,
    key: &SigningKey,
) -> Result<Attempt> {
    let encrypted_details = session
        .encrypt_instruction(instruction)
        .await
        .context("nothing was sent")?;
    let (details, remittance) = instruction.select_signed_fields(encrypted_details.as_ref());
    let body = TransactionBody {
        expires_at_ms: session.compute_default_expiry_ms(),
        ..instruction.create_body(session.chain_id, key, 0)
    };
    let transaction = Transaction::sign_with_nonce(body, details, rand::random(), remittance, key)?;
    session.recognize_payload(instruction, &transaction);
    let date = transaction.get_business_date();
    (session.check_is_due(date, Some(transaction.get_claim()))).await?;
    let mut signals = StopSignals::install_handlers()?;
    let mut submission = session.get_reader().submit(transaction.clone());
    let report_failure = |cause: &str, may_be_sent| {
        Ok(Err(describe_failure(
            cause,
            may_be_sent,
            None,
            "the same arguments",
        )
        .into()))
    };
    let result = tokio::select! {
        result = submission.wait_for_settlement() => result.cloned(),
        () = signals.wait_for_signal() => return report_failure("interrupted", true),
    };
    let settled = match result {
        Ok(settled) => settled,
        Err(SubmitError::Invalid(error)) => return Err(error.into()),
        Err(error) => {
            return report_failure(
                &error.to_string(),
                !matches!(error, SubmitError::NotSent { .. }),
            );
        }
    };
    session.recognize_payload(instruction, settled.get_transaction());
    let first = match settled.receipt.proof.outcome.is_duplicate() {
        true => settled.holders.first(),
        false
            if settled
                .receipt
                .transaction
                .has_same_instruction(&transaction) =>
        {
            return Ok(Ok(Executed {
                receipt: settled.receipt,
                is_repeated: settled.is_other_transaction,
            }));
        }
        false => Some(&settled.receipt),
    };
    Ok(Err(describe_conflict(session, &transaction, first).into()))
}

/// Describes an attempt whose id `first` has used, with another date or another instruction. If that
/// transaction is unknown or may have moved the same funds, a rejection would invite a second transfer.
fn describe_conflict(
    session: &Session,
    transaction: &Transaction,
    first: Option<&SettlementReceipt>,
) -> StatusOutput {
    let (genesis, id) = (&session.genesis, describe_claims(transaction));
    let Some(first) = first else {
        return describe_withholding(
            genesis,
            &format!("withheld: {id} is used by a transaction that this client cannot read"),
            None,
        );
    };
    let cause = format!(
        "another transaction has used {id}\n  {}",
        describe_settlement(genesis, first)
    );
    let may_be_equal = matches!(first.proof.outcome, Outcome::Settled | Outcome::Reserved)
        && first.transaction.get_body().get_movement() == transaction.get_body().get_movement();
    let (exit, text, mut object) = match may_be_equal {
        true => describe_withholding(
            genesis,
            &format!("withheld: {cause}\nit may be this one; this attempt has no effect"),
            Some(first),
        ),
        false => {
            let reason = Outcome::IdUsed;
            let object = json!({ "status": "rejected", "reason": reason, "height": first.proof.header.height });
            (
                Exit::Rejected,
                format!("rejected ({reason}): {cause}"),
                object,
            )
        }
    };
    object["used_by"] = convert_settlement_to_json(genesis, first);
    (exit, text, object)
}

/// Prints the outcome of `attempt`, and writes its receipt to `receipt_path`.
pub fn report_attempt(
    session: &Session,
    attempt: Attempt,
    receipt_path: Option<&Path>,
    is_json: bool,
) -> Exit {
    session.save_high_water_mark();
    let genesis = &session.genesis;
    let output = attempt.map(
        |Executed {
             receipt,
             is_repeated,
         }| {
            if let Some(path) = receipt_path {
                warn_on_error(write_receipt(path, &receipt, genesis));
            }
            let exit = classify_outcome(receipt.proof.outcome).1;
            let output = (
                exit,
                describe_settlement(genesis, &receipt),
                convert_settlement_to_json(genesis, &receipt),
            );
            mark_repetition(output, is_repeated)
        },
    );
    print_status(output.unwrap_or_else(|output| *output), is_json)
}
