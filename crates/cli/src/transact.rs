//! Sends one transaction and reports its outcome, for every command that signs one.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep_until};
use vatrena_client::ReadError;
use vatrena_keys::SigningKey;
use vatrena_node::signals::StopSignals;
use vatrena_types::{Genesis, Operation, Outcome, PaymentId, Receipt, SettlementReceipt};

use crate::added_ids::describe_unresolved_id;
use crate::describe::{classify_outcome, convert_settlement_to_json, describe_settlement};
use crate::output::{Exit, UsageError, print_line, warn_on_error};
use crate::output_file::{check_writable, replace_file};
use crate::payment_versions::Precheck;
use crate::session::{ConnectionArguments, Instruction, Resolution, Session, Validity};

/// The least time between two starts of a read that is repeated until a deadline.
const MIN_READ_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct TransactionArguments {
    #[command(flatten)]
    pub connection: ConnectionArguments,
    /// The idempotency key: each sequence of an account takes effect at most once [default: a new one]
    #[arg(long, value_name = "NUMBER")]
    pub sequence: Option<u64>,
    /// The latest time at which it may take effect, such as 2027-01-08T17:00:00+01:00 or, without a
    /// sequence and an id, 30s; the command then waits for the final outcome
    #[arg(long, value_name = "TIME", value_parser = Deadline::parse)]
    pub deadline: Option<Deadline>,
    /// Write the settlement receipt to this file
    #[arg(long, value_name = "FILE")]
    pub receipt: Option<PathBuf>,
    /// Print the outcome as JSON
    #[arg(long)]
    pub json: bool,
    /// Set by a rotation whose command line names no key. Like any omitted detail, the key is then
    /// not compared with that of an earlier attempt.
    #[arg(skip)]
    pub omits_new_key: bool,
}

impl TransactionArguments {
    /// Fails if the command can be repeated, and each repetition would move its deadline.
    pub fn check_deadline(&self, has_ids: bool) -> Result<(), UsageError> {
        match self.deadline {
            Some(Deadline {
                time,
                is_relative: true,
            }) if has_ids || self.sequence.is_some() => Err(UsageError(format!(
                "--deadline is a duration, so a repetition of this command could take effect after \
                     the first deadline; pass a time, such as --deadline {time:.0}"
            ))),
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Deadline {
    time: Timestamp,
    /// Whether it was given as a duration from now.
    is_relative: bool,
}

impl Deadline {
    /// Parses a time with its offset, or a duration from now.
    fn parse(text: &str) -> Result<Self> {
        let duration = text.parse::<SignedDuration>().ok();
        let time = match duration {
            Some(duration) => Timestamp::now().checked_add(duration)?,
            None => (text.parse())
                .context("expected a duration such as 30s, or a time with its UTC offset")?,
        };
        ensure!(time >= Timestamp::UNIX_EPOCH, "the time is before 1970");
        Ok(Self {
            time,
            is_relative: duration.is_some(),
        })
    }

    pub fn get_unix_ms(self) -> u64 {
        self.time.as_millisecond().unsigned_abs()
    }
}

/// Returns whether `error` is that of a read whose retry can succeed.
pub fn is_transient_error(error: &anyhow::Error) -> bool {
    (error.downcast_ref::<ReadError>()).is_some_and(|error| !error.is_access_denied())
}

/// Calls `read`, and repeats it after each transient error that precedes `deadline`.
pub async fn retry_read<T>(
    deadline: Option<Deadline>,
    mut read: impl AsyncFnMut() -> Result<T>,
) -> Result<T> {
    loop {
        let retry_at = Instant::now() + MIN_READ_INTERVAL;
        match read().await {
            Err(error)
                if deadline.is_some_and(|deadline| Timestamp::now() < deadline.time)
                    && is_transient_error(&error) =>
            {
                sleep_until(retry_at).await;
            }
            result => return result,
        }
    }
}

/// What makes a repetition of the command harmless.
struct IdempotencyKey {
    /// `None` if the instruction has a payment id.
    sequence: Option<u64>,
    /// For example `sequence 7`.
    description: String,
    /// For example `--sequence 7`.
    arguments: String,
}

impl IdempotencyKey {
    fn new(ids: &[PaymentId], sequence: u64) -> Self {
        if ids.is_empty() {
            return Self {
                sequence: Some(sequence),
                description: format!("sequence {sequence}"),
                arguments: format!("--sequence {sequence}"),
            };
        }
        let ids: Vec<_> = ids.iter().map(PaymentId::to_string).collect();
        Self {
            sequence: None,
            description: ids.join(" or "),
            arguments: ids.join(" and "),
        }
    }
}

/// The outcome that a command has printed.
pub struct Report {
    pub exit: Exit,
    /// That of this attempt, or of an earlier one with the same instruction.
    pub receipt: Option<SettlementReceipt>,
}

/// Sends `instruction`, prints its outcome and returns the matching exit code.
pub async fn send_instruction(
    session: &Session,
    arguments: &TransactionArguments,
    instruction: Instruction<'_>,
    key: &SigningKey,
) -> Result<Exit> {
    Ok(send_and_report(session, arguments, instruction, key)
        .await?
        .exit)
}

/// Like [`send_instruction`], and also returns the receipt.
pub async fn send_and_report(
    session: &Session,
    arguments: &TransactionArguments,
    instruction: Instruction<'_>,
    key: &SigningKey,
) -> Result<Report> {
    if let Some(path) = &arguments.receipt {
        check_writable(path)?;
    }
    let mut signals = StopSignals::install_handlers()?;
    let ids: Vec<_> = instruction
        .details
        .iter()
        .flat_map(|details| details.iter_ids())
        .collect();
    arguments.check_deadline(!ids.is_empty())?;
    let fixed_sequence = if ids.is_empty() {
        arguments.sequence
    } else {
        Some(0)
    };
    let (sequence, mut resolution) = loop {
        let sequence = match fixed_sequence {
            Some(sequence) => sequence,
            None => tokio::select! {
                sequence = session.generate_sequence(instruction, key) => sequence?,
                () = signals.wait_for_signal() => bail!("interrupted; this command sent nothing"),
            },
        };
        let resolution = tokio::select! {
            resolution = submit_attempt(session, instruction, sequence, key, arguments.deadline) => resolution?,
            () = signals.wait_for_signal() => Resolution::Unknown("interrupted".to_owned()),
        };
        // A generated sequence stands for a new transaction, even if an equal one has used it.
        let is_taken = matches!(
            resolution,
            Resolution::Repeated(_)
                | Resolution::SequenceUsed(_)
                | Resolution::Expired(Outcome::SequenceRetired)
        );
        if fixed_sequence.is_some() || !is_taken {
            break (sequence, resolution);
        }
        session
            .state_file
            .reset_sequences(instruction.payer, sequence)?;
    };
    if let Resolution::SequenceUsed(receipt) = &resolution
        && let Operation::RotateKey { account, .. } = receipt.transaction.get_body().operation
        && arguments.omits_new_key
        && instruction.operation.get_target() == Some(&account)
    {
        resolution = Resolution::Repeated(receipt.clone());
    }
    let mut withholding_cause = None;
    if !ids.is_empty() {
        let result = tokio::select! {
            result = decide_ids(session, instruction, &mut resolution, key) => result,
            () = signals.wait_for_signal() => Err(anyhow::anyhow!("interrupted")),
        };
        match result {
            Ok(cause) => withholding_cause = cause,
            Err(error) => resolution = Resolution::Unknown(format!("{error:#}")),
        }
    } else if let Resolution::SequenceUsed(receipt) = &resolution
        && instruction.may_repeat_sequence(receipt)
    {
        withholding_cause = Some(format!(
            "sequence {sequence} is that of a payment which may be this one: {}; \
             if it is another payment, send this one under a new sequence",
            describe_settlement(&session.genesis, receipt)
        ));
    }
    session.save_high_water_mark();
    if let Some(path) = &arguments.receipt
        && let Resolution::Executed(receipt)
        | Resolution::Repeated(receipt)
        | Resolution::SequenceUsed(receipt) = &resolution
    {
        warn_on_error(write_receipt(path, receipt, &session.genesis));
    }
    let mut idempotency_key = IdempotencyKey::new(&ids, sequence);
    if let Some(Deadline { time, .. }) = arguments.deadline {
        idempotency_key.arguments += &format!(" and --deadline {time:.3}");
    }
    let (exit, mut text, object) = match &withholding_cause {
        Some(cause) => describe_withholding(cause, idempotency_key.sequence),
        None => describe_resolution(&session.genesis, idempotency_key, &resolution),
    };
    if ids.len() > 1 && exit == Exit::Rejected {
        text.push_str("\nboth ids are used now, so a new attempt must replace both");
    }
    warn_on_error(if arguments.json {
        print_line(object)
    } else {
        print_line(text)
    });
    let receipt = match resolution {
        Resolution::Executed(receipt) | Resolution::Repeated(receipt) => Some(receipt),
        _ => None,
    };
    Ok(Report { exit, receipt })
}

/// Submits `instruction`, unless a version of it may have settled.
async fn submit_attempt(
    session: &Session,
    instruction: Instruction<'_>,
    sequence: u64,
    key: &SigningKey,
    deadline: Option<Deadline>,
) -> Result<Resolution> {
    let precheck_payment = async || {
        tokio::try_join!(
            Box::pin(session.precheck_payment(instruction, key)),
            Box::pin(session.list_missing_markers(instruction, key))
        )
    };
    let (precheck, markers) = match retry_read(deadline, precheck_payment).await {
        Ok(precheck) => precheck,
        Err(error) => return Ok(Resolution::NotSent(format!("{error:#}"))),
    };
    // The reference precedes the UETR, as in a file, or each of two versions could obtain one reservation.
    let reserve_ids = async {
        let deadline_ms = deadline.map(Deadline::get_unix_ms);
        (session.reserve_missing_markers(instruction, &markers.other_transfers, key, deadline_ms))
            .await?;
        let is_withheld = match precheck {
            Precheck::ReserveReference => {
                (session.reserve_payment_reference(instruction, key, deadline_ms)).await?
                    && !session.has_used_id(instruction, key).await?
            }
            _ => precheck == Precheck::Withhold,
        };
        session.reserve_uncommon_uuid(instruction, key).await?;
        anyhow::Ok(is_withheld)
    };
    let is_withheld = match reserve_ids.await {
        Ok(is_withheld) => is_withheld,
        Err(error) => return Ok(Resolution::NotSent(format!("{error:#}"))),
    };
    // `reconcile_ids` then reports the other version.
    if is_withheld {
        return Ok(Resolution::IdUsed);
    }
    let validity = Validity {
        expires_at_ms: deadline.map_or(session.compute_default_expiry_ms()?, Deadline::get_unix_ms),
        is_deadline: deadline.is_some(),
    };
    Ok(
        match (session.submit_with_deadline(instruction, sequence, key, validity)).await? {
            Resolution::SequenceUsed(receipt)
                if instruction.is_cancelled_by(&receipt.transaction)
                    && (instruction.describe_partial_cancellation(&receipt.transaction))
                        .is_none() =>
            {
                Resolution::Expired(Outcome::Expired)
            }
            Resolution::Executed(receipt) if receipt.proof.outcome != Outcome::Settled => {
                let reservation =
                    session.reserve_missing_markers(instruction, &markers.own_transfer, key, None);
                // The receipt proves the rejection even if a reservation fails.
                warn_on_error(Box::pin(reservation).await);
                Resolution::Executed(receipt)
            }
            // `decide_ids` may cancel a lapsed id, which hides its earlier use.
            resolution if !instruction.list_undecided_ids(&resolution).is_empty() => {
                let reservation =
                    session.reserve_missing_markers(instruction, &markers.own_transfer, key, None);
                warn_on_error(Box::pin(reservation).await);
                resolution
            }
            resolution => resolution,
        },
    )
}

/// Like [`reconcile_ids`], and cancels the unused id of a payment that is rejected under its other one.
async fn decide_ids(
    session: &Session,
    instruction: Instruction<'_>,
    resolution: &mut Resolution,
    key: &SigningKey,
) -> Result<Option<String>> {
    if let Resolution::SequenceUsed(receipt) = resolution
        && let Some(original) = (session.find_original_as_payer(instruction, receipt, key)).await?
        && let repeated @ Resolution::Repeated(_) = instruction.classify_receipt(original, false)
    {
        *resolution = repeated;
    }
    (session.skip_cancelled_id(instruction, resolution, key)).await?;
    let cause = reconcile_ids(session, instruction, resolution, key).await?;
    if cause.is_some() || instruction.list_undecided_ids(resolution).is_empty() {
        return Ok(cause);
    }
    (session.cancel_undecided_ids(instruction, resolution, key)).await?;
    // An attempt may have come before the cancellation.
    reconcile_ids(session, instruction, resolution, key).await
}

/// Reserves the ids that `instruction` adds to a settled payment. Returns why another payment may be a
/// version of it, unless `resolution` shows that it has settled.
async fn reconcile_ids(
    session: &Session,
    instruction: Instruction<'_>,
    resolution: &Resolution,
    key: &SigningKey,
) -> Result<Option<String>> {
    let (first, is_repeated) = match resolution {
        Resolution::Repeated(receipt) => (Some(receipt), true),
        Resolution::SequenceUsed(receipt) => (Some(receipt), false),
        // Each of these is concluded from one id.
        Resolution::IdUsed | Resolution::Expired(_) => (None, false),
        _ => return Ok(None),
    };
    let first =
        first.filter(|first| instruction.may_be_version(&first.transaction, first.proof.outcome));
    let is_confirmed = is_repeated && first.is_some();
    let version = match first {
        Some(first) => Some(first.clone()),
        None => session.find_version(instruction, key, is_repeated).await?,
    };
    let (added_ids, cause) = if let Some(version) = &version {
        let cause = describe_possible_version(&session.genesis, version);
        (instruction.list_added_ids(&version.transaction), cause)
    } else if !is_repeated
        && let Some(added_ids) = session.find_instruction_holder(instruction, key).await?
    {
        let cause = format!(
            "its reference is the InstrId of an equal transaction with {}, or they share another id, \
             so it may be this one; if it is another payment, send this one under new ids",
            added_ids.original_id
        );
        (Some(added_ids), cause)
    } else {
        return Ok(None);
    };
    if let Some(added_ids) = added_ids {
        (session.reserve_added_ids(instruction, &added_ids, is_confirmed, key)).await?;
    }
    Ok((!is_confirmed).then_some(cause))
}

fn describe_possible_version(genesis: &Genesis, receipt: &SettlementReceipt) -> String {
    describe_unresolved_id(receipt).unwrap_or_else(|| {
        format!(
            "one of its ids is that of a payment which may be this one: {}; \
             if it is another payment, send this one under new ids",
            describe_settlement(genesis, receipt)
        )
    })
}

fn describe_withholding(cause: &str, sequence: Option<u64>) -> (Exit, String, Value) {
    (
        Exit::Unknown,
        format!("unknown: {cause}\nthis attempt has no effect"),
        json!({ "status": "unknown", "error": cause, "height": null, "sequence": sequence }),
    )
}

fn describe_resolution(
    genesis: &Genesis,
    key: IdempotencyKey,
    resolution: &Resolution,
) -> (Exit, String, Value) {
    let IdempotencyKey {
        sequence,
        description,
        arguments,
    } = key;
    match resolution {
        Resolution::Executed(receipt) | Resolution::Repeated(receipt) => {
            let is_repeated = matches!(resolution, Resolution::Repeated(_));
            let mut text = describe_settlement(genesis, receipt);
            if is_repeated {
                text.push_str("\nthis is the outcome of the first attempt; nothing was done twice");
            }
            let mut object = convert_settlement_to_json(genesis, receipt);
            object["repeated"] = json!(is_repeated);
            (classify_outcome(receipt.proof.outcome).1, text, object)
        }
        Resolution::SequenceUsed(receipt) => {
            let reason = sequence.map_or(Outcome::IdUsed, |_| Outcome::SequenceUsed);
            let text = format!(
                "rejected ({reason}): a different transaction has used {description}\n  {}",
                describe_settlement(genesis, receipt)
            );
            let object = json!({
                "status": "rejected",
                "reason": reason,
                "height": receipt.proof.header.height,
                "sequence": sequence,
                "used_by": convert_settlement_to_json(genesis, receipt),
            });
            (Exit::Rejected, text, object)
        }
        Resolution::IdUsed => (
            Exit::Rejected,
            format!("rejected (id_used): another payer's payment has used {description}"),
            json!({ "status": "rejected", "reason": Outcome::IdUsed, "height": null, "sequence": sequence }),
        ),
        Resolution::Expired(reason) => (
            Exit::Rejected,
            match reason {
                Outcome::SequenceRetired => {
                    format!("rejected ({reason}): {description} is unused, and can never be used")
                }
                _ => format!(
                    "rejected ({reason}): its deadline has passed, and {description} is cancelled; a new attempt needs another"
                ),
            },
            json!({ "status": "rejected", "reason": reason, "height": null, "sequence": sequence }),
        ),
        Resolution::NotSent(cause) => (
            Exit::Error,
            format!("{cause}\nthis attempt has no effect; repeat the command with {arguments}"),
            json!({ "status": "not_sent", "error": cause, "height": null, "sequence": sequence }),
        ),
        Resolution::Unknown(cause) => (
            Exit::Unknown,
            format!(
                "unknown: {cause}\nthe transaction may still take effect; \
                 repeat the command with {arguments} to learn its outcome"
            ),
            json!({ "status": "unknown", "error": cause, "height": null, "sequence": sequence }),
        ),
    }
}

pub fn write_receipt(path: &Path, receipt: &SettlementReceipt, genesis: &Genesis) -> Result<()> {
    let content = Receipt::Settlement(receipt.clone()).encode_file_with_changes(genesis);
    replace_file(path, |file| Ok(file.write_all(&content)?))
}
