//! The second key of an issuer: approving a transaction, and sending it with that approval.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use vatrena_keys::SigningKey;
use vatrena_types::{
    AccountId, Approval, Claim, Operation, PaymentDetails, PublicKey, Role, TransactionBody,
};

use crate::describe::describe_operation;
use crate::output::{Exit, UsageError, format_timestamp, print_line};
use crate::session::{Instruction, Session};
use crate::transact::{Deadline, Report, TransactionArguments, send_and_report};
use crate::transact_with_ids::{report_attempt, send_with_id};

const DEFAULT_VALIDITY_MS: u64 = 86_400_000;

#[derive(clap::Args, Default)]
pub struct ApprovalArguments {
    /// Send nothing, but print an approval by the issuer's second key in FILE, valid for a day or until --deadline
    #[arg(long, value_name = "FILE", conflicts_with = "approval")]
    pub approve_with: Option<PathBuf>,
    /// The approval that the holder of the issuer's second key printed for this command
    #[arg(long, value_name = "TEXT")]
    pub approval: Option<Approval>,
}

/// Sends `operation` on the authority of `signer`, with an approval if that account needs one. With
/// `--approve-with`, it only prints that approval.
pub async fn send_or_approve(
    session: &Session,
    (arguments, approval_arguments): (&TransactionArguments, &ApprovalArguments),
    signer: AccountId,
    operation: Operation,
) -> Result<Report> {
    send_or_approve_with_id(
        session,
        (arguments, approval_arguments),
        signer,
        operation,
        None,
    )
    .await
}

/// Like [`send_or_approve`]. With `details`, the transaction claims their id instead of a sequence.
pub async fn send_or_approve_with_id(
    session: &Session,
    (arguments, approval_arguments): (&TransactionArguments, &ApprovalArguments),
    signer: AccountId,
    operation: Operation,
    details: Option<&PaymentDetails>,
) -> Result<Report> {
    let ApprovalArguments {
        approve_with,
        approval,
    } = approval_arguments;
    ensure!(
        approval.is_none() || arguments.sequence.is_some() || details.is_some(),
        UsageError("--approval needs the approved --sequence or --reference".into())
    );
    let (mut account, key) = match approve_with {
        Some(path) => (
            session.read_account(signer).await?.account,
            SigningKey::read_file(path)?,
        ),
        None => session.load_signer(signer).await?,
    };
    if matches!(account.role, Role::Issuer { .. }) {
        // The previous command may have changed the second key.
        account = session.read_account(signer).await?.account;
    }
    let deadline_ms = arguments.deadline.map(Deadline::get_unix_ms);
    let mut body = TransactionBody {
        chain_id: session.chain_id,
        key: account.key,
        payer: signer,
        sequence: arguments.sequence.unwrap_or(0),
        expires_at_ms: deadline_ms.unwrap_or(session.compute_default_expiry_ms()),
        operation,
    };
    let mut instruction = Instruction {
        details,
        payer: signer,
        operation,
        remittance: &[],
    };
    match operation.find_approver(&account.status) {
        Some(second_key) if approve_with.is_some() => {
            ensure!(
                key.get_public_key() == second_key,
                "--approve-with has the key {}, expected {second_key}",
                key.get_public_key()
            );
            if arguments.sequence.is_none() && details.is_none() {
                body.sequence = session.generate_sequence(signer)?.sequence;
            }
            body.expires_at_ms = deadline_ms
                .unwrap_or(session.get_reader().get_ledger_time_ms() + DEFAULT_VALIDITY_MS);
            let exit = print_approval(session, &body, details, &key, arguments.json)?;
            return Ok(Report {
                exit,
                receipt: None,
            });
        }
        None if approve_with.is_some() => bail!(create_needless_approval_error(signer)),
        second_key => {
            // The first attempt may have replaced the second key, and its approval may have expired.
            // With a consumed claim, the transaction only fetches the outcome of that attempt.
            if let Err(error) = check_approval(session, &body, details, second_key, *approval)
                && !is_consumed(session, signer, arguments.sequence, details).await?
            {
                return Err(error);
            }
        }
    }
    let named_key = (operation.find_approver(&account.status))
        .filter(|_| session.genesis.get_rules().has_version_3());
    let remittance = match (approval, named_key) {
        (Some(approval), Some(key)) => approval.format_with_key(key),
        (Some(approval), None) => approval.to_string(),
        (None, _) => String::new(),
    };
    instruction.remittance = remittance.as_bytes();
    if details.is_none() {
        return send_and_report(session, arguments, instruction, &key).await;
    }
    let receipt_path = arguments.receipt.as_deref();
    receipt_path
        .into_iter()
        .try_for_each(crate::output::check_output_path)?;
    let attempt = send_with_id(session, instruction, &key).await?;
    let exit = report_attempt(session, attempt, receipt_path, arguments.json);
    Ok(Report {
        exit,
        receipt: None,
    })
}

/// Returns whether a transaction has consumed the id of `details`, or else `sequence` of `payer`.
async fn is_consumed(
    session: &Session,
    payer: AccountId,
    sequence: Option<u64>,
    details: Option<&PaymentDetails>,
) -> Result<bool> {
    let id_claim = details.and_then(|details| {
        Some(Claim::from_id(
            details.namespace,
            details.member,
            details.iter_ids().next()?,
        ))
    });
    match id_claim.or(sequence.map(|sequence| Claim::Sequence { payer, sequence })) {
        Some(claim) => Ok(session
            .get_reader()
            .get_settlement_by_claim(claim)
            .await?
            .is_some()),
        None => Ok(false),
    }
}

fn create_needless_approval_error(signer: AccountId) -> UsageError {
    UsageError(format!(
        "{signer} has no second key, so it needs no approval"
    ))
}

/// Fails unless `approval` is what the ledger requires of `body`, whose signer has `second_key`.
fn check_approval(
    session: &Session,
    body: &TransactionBody,
    details: Option<&PaymentDetails>,
    second_key: Option<PublicKey>,
    approval: Option<Approval>,
) -> Result<()> {
    let signer = body.payer;
    let Some(second_key) = second_key else {
        ensure!(approval.is_none(), create_needless_approval_error(signer));
        return Ok(());
    };
    let approval = approval.with_context(|| format!(
        "{signer} needs an approval by the key {second_key}; its holder runs this command with --approve-with"
    ))?;
    ensure!(
        body.expires_at_ms <= approval.expires_at_ms,
        "the approval expires at {}, before the transaction would; pass an earlier --deadline, or a new approval of the same sequence",
        format_timestamp(approval.expires_at_ms)
    );
    ensure!(
        approval.verify_with_ids(body, details, second_key),
        "the approval is not a signature by {second_key} of: {} ({})",
        describe_operation(&session.genesis, body),
        details.map_or(format!("sequence {}", body.sequence), |_| {
            "with this reference and business date".to_owned()
        })
    );
    Ok(())
}

fn print_approval(
    session: &Session,
    body: &TransactionBody,
    details: Option<&PaymentDetails>,
    key: &SigningKey,
    is_json: bool,
) -> Result<Exit> {
    let approval = Approval::sign_with_ids(body, details, key)?;
    let sequence = details.is_none().then_some(body.sequence);
    let sequence_option =
        sequence.map_or(String::new(), |sequence| format!("--sequence {sequence} "));
    let description = describe_operation(&session.genesis, body);
    if is_json {
        print_line(
            json!({ "description": description, "sequence": sequence, "approval": approval.to_string() }),
        )?;
    } else {
        print_line(format_args!(
            "approved until {}: {description}\nthe holder of the issuer key runs the same command with\n{sequence_option}--approval {approval}",
            format_timestamp(body.expires_at_ms)
        ))?;
    }
    Ok(Exit::Success)
}
