//! Text and JSON descriptions of transactions.

use serde_json::{Value, json};
use vatrena_types::{
    Change, Claim, CurrencyCode, Directory, Genesis, Operation, Outcome, SettlementReceipt,
    Transaction, TransactionBody, decode,
};

use crate::output::{Exit, format_timestamp};

/// Formats minor units as a decimal number. A currency that the network lacks has no decimals.
pub fn format_amount(genesis: &Genesis, code: CurrencyCode, amount: impl Into<i128>) -> String {
    let decimals = genesis
        .find_currency(code)
        .map_or(0, |currency| currency.decimals);
    vatrena_types::format_amount(amount, decimals)
}

/// Returns the currency of the amount in `body`: that of the payment, or of the issuer.
fn find_currency(genesis: &Genesis, body: &TransactionBody) -> Option<CurrencyCode> {
    match body.operation.get_currency() {
        Some(currency) => Some(currency),
        None => {
            let mut currencies = genesis.currencies.iter();
            Some(
                currencies
                    .find(|currency| currency.issuer == body.payer)?
                    .code,
            )
        }
    }
}

/// Describes what `body` asks for, such as `alice pays 12.50 EUR to bob`.
pub fn describe_operation(genesis: &Genesis, body: &TransactionBody) -> String {
    let format_money = |amount: u64| match find_currency(genesis, body) {
        Some(code) => format!("{} {code}", format_amount(genesis, code, amount)),
        None => format!("{amount} minor units"),
    };
    let action = match body.operation {
        Operation::Pay { payee, amount, .. } => format!("pays {} to {payee}", format_money(amount)),
        Operation::OpenAccount {
            account, currency, ..
        } => {
            format!("opens {currency} account {account}")
        }
        Operation::SetFrozen {
            account,
            is_frozen: true,
        } => format!("freezes {account}"),
        Operation::SetFrozen { account, .. } => format!("unfreezes {account}"),
        Operation::RotateKey { account, key } => format!("sets the key of {account} to {key}"),
        Operation::SetCreditLimit {
            account,
            credit_limit,
        } => {
            format!(
                "sets the credit limit of {account} to {}",
                format_money(credit_limit)
            )
        }
        Operation::Issue { account, amount } => {
            format!("issues {} to {account}", format_money(amount))
        }
        Operation::Redeem { account, amount } => {
            format!("redeems {} from {account}", format_money(amount))
        }
        Operation::ApproveChange
        | Operation::ApproveExtendedChange
        | Operation::ApproveVersionedChange => "approves a change".to_owned(),
        Operation::DeclareReadiness { version } => {
            format!("declares its validator ready for protocol version {version}")
        }
        Operation::ApproveDirectory => "approves a directory".to_owned(),
        Operation::Void { reason } => format!("voids its ids ({})", reason.as_str()),
        Operation::Reserve { payee, amount, .. } => format!(
            "pays {} to {payee} as an instant payment",
            format_money(amount)
        ),
        Operation::Accept { .. } => "accepts an instant payment".to_owned(),
        Operation::Reject { reason, .. } => format!("rejects an instant payment ({reason})"),
        Operation::Return {
            payee,
            amount,
            reason,
            ..
        } => format!("returns {} to {payee} ({reason})", format_money(amount)),
        Operation::Recall { payee, reason } => format!("recalls a payment to {payee} ({reason})"),
        Operation::RefuseRecall { payer, reason } => {
            format!("refuses a recall by {payer} ({reason})")
        }
        Operation::SetBlocks { account, blocks } => match describe_blocks(blocks) {
            Some(directions) => format!("blocks the {directions} of {account}"),
            None => format!("unblocks {account}"),
        },
        Operation::SetMaxPayment {
            amount: Some(amount),
        } => format!("limits each payment to {}", format_money(amount)),
        Operation::SetMaxPayment { amount: None } => "removes the limit on each payment".to_owned(),
        Operation::Defund { issuer, amount, .. } => {
            format!("defunds {} to {issuer}", format_money(amount))
        }
        Operation::ReserveId => "reserves an id".to_owned(),
        Operation::RevokeCredential { serial } => format!("revokes credential {serial}"),
        Operation::SetSecondKey { key: Some(key) } => format!("sets its second key to {key}"),
        Operation::SetSecondKey { key: None } => "removes its second key".to_owned(),
    };
    format!("{} {action}", body.payer)
}

/// Names the blocked directions, if there are any.
pub fn describe_blocks(blocks: vatrena_types::Blocks) -> Option<&'static str> {
    match (blocks.debits, blocks.credits) {
        (true, true) => Some("debits and credits"),
        (true, false) => Some("debits"),
        (false, true) => Some("credits"),
        (false, false) => None,
    }
}

/// Like [`describe_operation`], with the remittance.
pub fn describe_transaction(genesis: &Genesis, transaction: &Transaction) -> String {
    let body = transaction.get_body();
    match (body.operation, transaction.get_remittance()) {
        (Operation::ApproveDirectory, bytes) => match decode::<Directory>(bytes) {
            Ok(directory) => format!(
                "{} approves directory {}",
                body.payer,
                directory.compute_digest()
            ),
            Err(_) => format!("{} approves a malformed directory", body.payer),
        },
        (
            Operation::ApproveChange
            | Operation::ApproveExtendedChange
            | Operation::ApproveVersionedChange,
            bytes,
        ) => match decode::<Change>(bytes) {
            Ok(change) => format!("{} approves change {}", body.payer, change.compute_digest()),
            Err(_) => format!("{} approves a malformed change", body.payer),
        },
        _ if transaction.has_unreadable_payload() => format!(
            "{} with encrypted details",
            describe_operation(genesis, body)
        ),
        (_, []) => describe_operation(genesis, body),
        // Debug formatting escapes terminal control sequences.
        (_, bytes) => format!(
            "{} for {:?}",
            describe_operation(genesis, body),
            String::from_utf8_lossy(bytes)
        ),
    }
}

/// Returns the fields of `transaction` as a JSON object. Amounts are decimal strings.
pub fn convert_transaction_to_json(genesis: &Genesis, transaction: &Transaction) -> Value {
    let currency = find_currency(genesis, transaction.get_body());
    let describe_amount = |name: &str, account_field: &str, account, amount: u64| {
        let amount = currency.map_or(amount.to_string(), |code| {
            format_amount(genesis, code, amount)
        });
        json!({ "operation": name, account_field: account, "amount": amount, "currency": currency })
    };
    let body = transaction.get_body();
    let mut object = match body.operation {
        Operation::Pay { payee, amount, .. } => describe_amount("pay", "payee", payee, amount),
        Operation::OpenAccount {
            account,
            currency,
            key,
        } => {
            json!({ "operation": "open_account", "account": account, "currency": currency, "key": key })
        }
        Operation::SetFrozen { account, is_frozen } => {
            json!({ "operation": "set_frozen", "account": account, "is_frozen": is_frozen })
        }
        Operation::RotateKey { account, key } => {
            json!({ "operation": "rotate_key", "account": account, "key": key })
        }
        Operation::SetCreditLimit {
            account,
            credit_limit,
        } => describe_amount("set_credit_limit", "account", account, credit_limit),
        Operation::Issue { account, amount } => {
            describe_amount("issue", "account", account, amount)
        }
        Operation::Redeem { account, amount } => {
            describe_amount("redeem", "account", account, amount)
        }
        Operation::ApproveDirectory => {
            let directory = decode::<Directory>(transaction.get_remittance()).ok();
            json!({ "operation": "approve_directory", "directory": directory })
        }
        Operation::ApproveChange
        | Operation::ApproveExtendedChange
        | Operation::ApproveVersionedChange => {
            let change = decode::<Change>(transaction.get_remittance()).ok();
            json!({ "operation": "approve_change", "change": change })
        }
        Operation::Void { reason } => json!({ "operation": "void", "reason": reason.as_str() }),
        Operation::DeclareReadiness { version } => {
            json!({ "operation": "declare_readiness", "protocol_version": version })
        }
        Operation::Reserve { payee, amount, .. } => {
            describe_amount("reserve", "payee", payee, amount)
        }
        Operation::Accept { .. } => json!({ "operation": "accept" }),
        Operation::Reject { reason, .. } => {
            json!({ "operation": "reject", "reason_code": reason.as_str() })
        }
        Operation::Return {
            payee,
            amount,
            reason,
            ..
        } => {
            let mut object = describe_amount("return", "payee", payee, amount);
            object["reason_code"] = json!(reason.as_str());
            object
        }
        Operation::Recall { payee, reason } => {
            json!({ "operation": "recall", "account": payee, "reason_code": reason.as_str() })
        }
        Operation::RefuseRecall { payer, reason } => {
            json!({ "operation": "refuse_recall", "account": payer, "reason_code": reason.as_str() })
        }
        Operation::SetBlocks { account, blocks } => {
            json!({ "operation": "set_blocks", "account": account, "blocks_debits": blocks.debits, "blocks_credits": blocks.credits })
        }
        Operation::SetMaxPayment { amount } => {
            let amount = amount
                .zip(currency)
                .map(|(amount, code)| format_amount(genesis, code, amount));
            json!({ "operation": "set_max_payment", "amount": amount, "currency": currency })
        }
        Operation::Defund { issuer, amount, .. } => {
            describe_amount("defund", "account", issuer, amount)
        }
        Operation::ReserveId => json!({ "operation": "reserve_id" }),
        Operation::RevokeCredential { serial } => {
            json!({ "operation": "revoke_credential", "serial": serial })
        }
        Operation::SetSecondKey { key } => json!({ "operation": "set_second_key", "key": key }),
    };
    if let Some(details) = transaction.get_details() {
        let member = genesis.validators.get(usize::from(details.member));
        object["member"] = json!(member.map(|validator| validator.name));
        object["uetr"] = json!(details.uetr);
        object["reference"] = json!(details.reference);
        object["instruction_id"] = json!(details.instruction_id);
        object["business_date"] = json!(details.business_date.map(|date| date.to_string()));
        object["debtor_agent"] = json!(details.debtor_agent);
        object["creditor_agent"] = json!(details.creditor_agent);
        object["end_to_end_id"] = json!(details.end_to_end_id);
        object["debtor_name"] = json!(details.debtor_name);
        object["creditor_name"] = json!(details.creditor_name);
        object["attributes"] = json!(details.attributes);
        object["has_unreadable_payload"] = json!(transaction.has_unreadable_payload());
    }
    if let Some(original) = transaction.get_original() {
        object["original"] = convert_transaction_to_json(genesis, &original.transaction);
    }
    object["id"] = json!(transaction.get_id());
    object["payer"] = json!(body.payer);
    object["sequence"] = json!(
        transaction
            .get_id_digests()
            .is_empty()
            .then_some(body.sequence)
    );
    object["remittance"] = json!(match body.operation {
        Operation::ApproveDirectory
        | Operation::ApproveChange
        | Operation::ApproveExtendedChange
        | Operation::ApproveVersionedChange => "".into(),
        _ => String::from_utf8_lossy(transaction.get_remittance()),
    });
    object
}

/// Returns the status word and the exit code of a final outcome.
pub fn classify_outcome(outcome: Outcome) -> (&'static str, Exit) {
    match outcome {
        Outcome::Settled => ("settled", Exit::Success),
        Outcome::Reserved => ("pending", Exit::Unknown),
        // Its payment has the status that follows from the holders of its ids.
        Outcome::Duplicate(_) => ("duplicate", Exit::Unknown),
        _ => ("rejected", Exit::Rejected),
    }
}

/// Describes the sequence or the ids of `transaction`, such as `sequence 7`.
pub fn describe_claims(transaction: &Transaction) -> String {
    let claims = transaction.get_claims().map(|claim| match claim {
        Claim::Sequence { sequence, .. } => format!("sequence {sequence}"),
        // A reader would take it for the id of the payment that is answered.
        claim @ Claim::Namespaced {
            namespace: vatrena_types::IdNamespace::Answer,
            ..
        } => format!("this answer's own {claim}"),
        claim => claim.to_string(),
    });
    claims.collect::<Vec<_>>().join(", ")
}

/// Lists the details that the creditor's bank needs, other than the UETR and the reference, as (name, text).
pub fn list_details(transaction: &Transaction) -> Vec<(&str, &str)> {
    let Some(details) = transaction.get_details() else {
        return Vec::new();
    };
    let fields = [
        ("end_to_end_id", details.end_to_end_id.as_str()),
        (
            "instruction_id",
            details.instruction_id.as_ref().map_or("", |id| id.as_str()),
        ),
        ("debtor_name", &details.debtor_name),
        ("creditor_name", &details.creditor_name),
        (
            "debtor_agent",
            details.debtor_agent.as_ref().map_or("", |id| id.as_str()),
        ),
        (
            "creditor_agent",
            details.creditor_agent.as_ref().map_or("", |id| id.as_str()),
        ),
    ];
    let attributes = (details.attributes.iter()).map(|(name, text)| (name.as_str(), text.as_str()));
    let fields = fields.into_iter().filter(|(_, text)| !text.is_empty());
    fields.chain(attributes).collect()
}

/// Describes each of [`list_details`] on a new line that starts with `indentation`.
pub fn describe_details(transaction: &Transaction, indentation: &str) -> String {
    // Escaping keeps third-party text on its line, and away from the terminal.
    (list_details(transaction).into_iter())
        .map(|(name, text)| format!("\n{indentation}{}: {text:?}", name.escape_debug()))
        .collect()
}

/// Describes a final outcome, such as `rejected (insufficient_funds)`.
pub fn describe_outcome(outcome: Outcome) -> String {
    match outcome {
        Outcome::Settled => "settled".to_owned(),
        Outcome::Reserved => "pending (reserved)".to_owned(),
        Outcome::Duplicate(_) => "duplicate".to_owned(),
        reason => format!("rejected ({reason})"),
    }
}

/// Returns the outcome of the claims that `receipt` has consumed.
fn get_claim_outcome(receipt: &SettlementReceipt) -> Outcome {
    match receipt.transaction.is_cancellation() && !receipt.proof.outcome.is_duplicate() {
        true => Outcome::Expired,
        false => receipt.proof.outcome,
    }
}

/// Describes a verified settlement receipt in one line.
pub fn describe_settlement(genesis: &Genesis, receipt: &SettlementReceipt) -> String {
    let status = match receipt.proof.reason {
        Some(code) => format!("rejected ({}, {code})", receipt.proof.outcome),
        None => describe_outcome(get_claim_outcome(receipt)),
    };
    format!(
        "{status}: {} ({}, height {}, {})",
        describe_transaction(genesis, &receipt.transaction),
        describe_claims(&receipt.transaction),
        receipt.proof.header.height,
        format_timestamp(receipt.proof.header.timestamp_ms),
    )
}

/// Returns the fields of a verified settlement receipt as a JSON object.
pub fn convert_settlement_to_json(genesis: &Genesis, receipt: &SettlementReceipt) -> Value {
    let (outcome, header) = (get_claim_outcome(receipt), &receipt.proof.header);
    let mut object = convert_transaction_to_json(genesis, &receipt.transaction);
    object["status"] = json!(classify_outcome(outcome).0);
    object["reason"] = json!((outcome != Outcome::Settled).then_some(outcome));
    if let Some(code) = receipt.proof.reason {
        object["reason_code"] = json!(code.as_str());
    }
    object["height"] = json!(header.height);
    object["time"] = json!(format_timestamp(header.timestamp_ms));
    object
}
