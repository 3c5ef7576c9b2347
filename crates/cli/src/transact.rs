//! Sends one transaction under a sequence and reports its outcome, for every command that signs one.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::{SignedDuration, Timestamp};
use serde_json::json;
use tokio::time::{Instant, sleep_until};
use vatrena_client::ReadError;
use vatrena_keys::SigningKey;
use vatrena_node::signals::StopSignals;
use vatrena_sender::output_file::replace_file;
use vatrena_types::{Genesis, Operation, Outcome, Receipt, SettlementReceipt};

use crate::client_state::create_first_nonce;
use crate::describe::{classify_outcome, convert_settlement_to_json, describe_settlement};
use crate::output::{Exit, UsageError, check_output_path, warn_on_error};
use crate::payment_status::{
    StatusOutput, describe_failure, describe_withholding, mark_repetition, print_status,
};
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
    /// Names what a repetition of the command must keep: `identity`, and the deadline.
    pub fn describe_repetition(&self, identity: String) -> String {
        match self.deadline {
            Some(Deadline { time, .. }) => format!("{identity} and --deadline {time:.3}"),
            None => identity,
        }
    }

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
        check_output_path(path)?;
    }
    let mut signals = StopSignals::install_handlers()?;
    arguments.check_deadline(false)?;
    let (sequence, nonce, mut resolution) = loop {
        let step = match arguments.sequence {
            Some(sequence) => session.state_file.find_step(instruction.payer, sequence)?,
            None => session.generate_sequence(instruction.payer)?,
        };
        let sequence = step.sequence;
        let nonce = match arguments.sequence {
            Some(_) => rand::random(),
            None => create_first_nonce(),
        };
        let validity = Validity {
            expires_at_ms: arguments
                .deadline
                .map_or(session.compute_default_expiry_ms(), Deadline::get_unix_ms),
            is_deadline: arguments.deadline.is_some(),
        };
        let resolution = tokio::select! {
            resolution = session.submit_with_deadline(instruction, step, nonce, key, validity) => resolution?,
            () = signals.wait_for_signal() => Resolution::Unknown("interrupted".to_owned()),
        };
        // A generated sequence stands for a new transaction, even if an equal one has used it.
        let is_taken = matches!(
            resolution,
            Resolution::Repeated(_)
                | Resolution::SequenceUsed(_)
                | Resolution::Expired(Outcome::SequenceRetired)
        );
        if arguments.sequence.is_some() || !is_taken {
            break (sequence, nonce, resolution);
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
    let (state_file, payer) = (&session.state_file, instruction.payer);
    if arguments.sequence.is_none() {
        if let Resolution::NotSent(_) | Resolution::Unknown(_) = resolution {
            warn_on_error(state_file.record_first_attempt(payer, sequence, nonce));
        }
    } else if let Resolution::Repeated(receipt) | Resolution::SequenceUsed(receipt) = &resolution
        && state_file.is_foreign_first_attempt(&receipt.transaction)?
    {
        resolution = Resolution::GeneratedTwice(receipt.clone());
    }
    session.save_high_water_mark();
    if let Some(path) = &arguments.receipt
        && let Resolution::Executed(receipt) | Resolution::Repeated(receipt) = &resolution
    {
        warn_on_error(write_receipt(path, receipt, &session.genesis));
    }
    let output = match &resolution {
        Resolution::SequenceUsed(receipt) if instruction.may_repeat_sequence(receipt) => {
            describe_withheld_sequence(&session.genesis, receipt, sequence)
        }
        _ => {
            let repetition = arguments.describe_repetition(format!("--sequence {sequence}"));
            describe_resolution(&session.genesis, sequence, &repetition, &resolution)
        }
    };
    let exit = print_status(output, arguments.json);
    let receipt = match resolution {
        Resolution::Executed(receipt) | Resolution::Repeated(receipt) => Some(receipt),
        _ => None,
    };
    Ok(Report { exit, receipt })
}

fn describe_withheld_sequence(
    genesis: &Genesis,
    receipt: &SettlementReceipt,
    sequence: u64,
) -> StatusOutput {
    let cause = format!(
        "withheld: sequence {sequence} is that of a payment which may be this one: {}; \
         if it is another payment, send this one under a new sequence",
        describe_settlement(genesis, receipt)
    );
    let (exit, text, mut object) = describe_withholding(genesis, &cause, Some(receipt));
    object["sequence"] = json!(sequence);
    (exit, text + "\nthis attempt has no effect", object)
}

fn describe_resolution(
    genesis: &Genesis,
    sequence: u64,
    repetition: &str,
    resolution: &Resolution,
) -> StatusOutput {
    match resolution {
        Resolution::Executed(receipt) | Resolution::Repeated(receipt) => {
            let output = (
                classify_outcome(receipt.proof.outcome).1,
                describe_settlement(genesis, receipt),
                convert_settlement_to_json(genesis, receipt),
            );
            mark_repetition(output, matches!(resolution, Resolution::Repeated(_)))
        }
        Resolution::SequenceUsed(receipt) | Resolution::GeneratedTwice(receipt) => {
            let reason = Outcome::SequenceUsed;
            let text = format!(
                "rejected ({reason}): a different transaction has used sequence {sequence}\n  {}",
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
        Resolution::Expired(reason) => (
            Exit::Rejected,
            match reason {
                Outcome::SequenceRetired => {
                    format!(
                        "rejected ({reason}): sequence {sequence} is unused, and can never be used"
                    )
                }
                _ => format!(
                    "rejected ({reason}): its deadline has passed, and sequence {sequence} is cancelled; a new attempt needs another"
                ),
            },
            json!({ "status": "rejected", "reason": reason, "height": null, "sequence": sequence }),
        ),
        Resolution::NotSent(cause) => describe_failure(cause, false, Some(sequence), repetition),
        Resolution::Unknown(cause) => describe_failure(cause, true, Some(sequence), repetition),
    }
}

pub fn write_receipt(path: &Path, receipt: &SettlementReceipt, genesis: &Genesis) -> Result<()> {
    let content = Receipt::Settlement(receipt.clone()).encode_file_with_changes(genesis);
    replace_file(path, |file| Ok(file.write_all(&content)?))
}
