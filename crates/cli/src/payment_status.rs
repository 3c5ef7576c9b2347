//! Prints the status of one transaction.

use serde_json::{Value, json};
use vatrena_payments::{Decision, Rejection, Status};
use vatrena_types::{Genesis, Outcome, SettlementReceipt};

use crate::describe::{classify_outcome, convert_settlement_to_json, describe_settlement};
use crate::output::{Exit, print_line, warn_on_error};

/// The exit code, the text and the JSON object of a status.
pub type StatusOutput = (Exit, String, Value);

pub fn describe_decision(genesis: &Genesis, decision: &Decision) -> StatusOutput {
    match (decision.status, &decision.receipt) {
        (Status::Rejected(Rejection::Duplicate), Some(holder)) => (
            Exit::Rejected,
            format!(
                "rejected ({}): {}",
                Outcome::IdUsed,
                decision.describe_cause(genesis)
            ),
            json!({
                "status": "rejected",
                "reason": Outcome::IdUsed,
                "height": holder.proof.header.height,
                "sequence": null,
                "used_by": convert_settlement_to_json(genesis, holder),
            }),
        ),
        (Status::Settled | Status::Reserved | Status::Rejected(_), Some(receipt)) => (
            classify_outcome(receipt.proof.outcome).1,
            describe_settlement(genesis, receipt),
            convert_settlement_to_json(genesis, receipt),
        ),
        (_, holder) => {
            describe_withholding(genesis, &decision.describe_cause(genesis), holder.as_ref())
        }
    }
}

/// Describes a transaction that never executes, although `holder` may have been an earlier attempt of it.
pub fn describe_withholding(
    genesis: &Genesis,
    cause: &str,
    holder: Option<&SettlementReceipt>,
) -> StatusOutput {
    let (exit, text, mut object) = describe_unknown_status(cause, None);
    object["reason"] = json!("withheld");
    object["used_by"] = json!(holder.map(|holder| convert_settlement_to_json(genesis, holder)));
    (exit, text, object)
}

pub fn describe_unknown_status(cause: &str, sequence: Option<u64>) -> StatusOutput {
    (
        Exit::Unknown,
        format!("unknown: {cause}"),
        json!({ "status": "unknown", "error": cause, "height": null, "sequence": sequence }),
    )
}

/// Describes an attempt without an outcome. `repetition` names what a repetition of the command must keep.
pub fn describe_failure(
    cause: &str,
    may_be_sent: bool,
    sequence: Option<u64>,
    repetition: &str,
) -> StatusOutput {
    let (exit, text, mut object) = describe_unknown_status(cause, sequence);
    if may_be_sent {
        let advice = format!(
            "the transaction may still take effect; repeat the command with {repetition} to learn its outcome"
        );
        return (exit, format!("{text}\n{advice}"), object);
    }
    object["status"] = json!("not_sent");
    (
        Exit::Error,
        format!("{cause}\nthis attempt has no effect; repeat the command with {repetition}"),
        object,
    )
}

/// Adds whether the outcome is that of an earlier attempt.
pub fn mark_repetition(
    (exit, mut text, mut object): StatusOutput,
    is_repeated: bool,
) -> StatusOutput {
    if is_repeated {
        text.push_str("\nthis is the outcome of the first attempt; nothing was done twice");
    }
    object["repeated"] = json!(is_repeated);
    (exit, text, object)
}

/// A failure to print must not change the exit code, which would invite the caller to pay again.
pub fn print_status((exit, text, object): StatusOutput, is_json: bool) -> Exit {
    warn_on_error(if is_json {
        print_line(object)
    } else {
        print_line(text)
    });
    exit
}
