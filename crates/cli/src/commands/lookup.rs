//! `vatrena lookup`: the outcome of a payment, by its UETR, its reference or its sequence.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::join_all;
use tokio::sync::SetOnce;
use vatrena_client::{ClientGroup, ReadError, Settled};
use vatrena_payments::Status;
use vatrena_types::{
    AccountId, Claim, FollowUp, Operation, Outcome, PaymentId, Role, SettlementReceipt, Uetr,
    ValidatorIndex,
};

use crate::commands::pay::ReferenceArgument;
use crate::describe::{convert_settlement_to_json, describe_details, describe_settlement};
use crate::output::{Exit, print_diagnostic};
use crate::payment_status::{StatusOutput, describe_decision, print_status};
use crate::session::{ConnectionArguments, Session};
use crate::transact::write_receipt;

/// How long the lookups outside the credential's scope continue once another has returned a receipt.
const DENIAL_TIMEOUT: Duration = Duration::from_secs(5);
const FOLLOW_UP_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("identity").required(true))]
pub struct Arguments {
    /// The account that signed the transaction; with an id, any account of the same member
    #[arg(long, visible_alias = "from", value_name = "ACCOUNT", value_parser = AccountId::parse_input)]
    payer: Option<AccountId>,
    /// The sequence of the payer's transaction
    #[arg(long, value_name = "NUMBER", group = "identity", requires = "payer")]
    sequence: Option<u64>,
    /// The payment's UETR
    #[arg(long, value_name = "UUID", group = "identity")]
    uetr: Option<Uetr>,
    /// The TxId of a pacs.008 transaction, its InstrId if that is an id, or the payment_id of a CSV row
    #[arg(
        long,
        visible_alias = "transaction-id",
        value_name = "TEXT",
        group = "identity",
        value_parser = ReferenceArgument::parse_for_lookup
    )]
    reference: Option<ReferenceArgument>,
    /// The payer's member bank, to which the id belongs [default: every member for a UETR, and
    /// this client's own for a reference]
    #[arg(long, value_name = "BANK", conflicts_with = "payer")]
    member: Option<AccountId>,
    /// Write the settlement receipt to this file
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Print the outcome as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run_command(arguments: Arguments) -> Result<Exit> {
    let session = Session::open_config(&arguments.connection)?;
    // The lookups follow the changes, which may add members whose claims must be looked up too.
    let (claims, settled, is_partial) = loop {
        let epoch = session.genesis.get_epoch();
        let result = search_claims(&session, &arguments).await;
        if session.genesis.get_epoch() == epoch {
            break result?;
        }
    };
    session.save_high_water_mark();
    let Some(settled) = settled else {
        return Ok(print_status(
            describe_absence(&session, &arguments, &claims, is_partial),
            arguments.json,
        ));
    };
    let decision = session
        .get_sender()
        .decide_current_status(settled.clone())
        .await?;
    let mut output = describe_decision(&session.genesis, &decision);
    let receipt = match (decision.status, &decision.receipt) {
        (Status::Settled, Some(holder)) => holder,
        _ => &settled.receipt,
    };
    output.1 += &describe_details(&receipt.transaction, "  ");
    add_follow_ups(&session, receipt, &mut output).await;
    if let Some(path) = arguments
        .receipt
        .as_ref()
        .filter(|_| output.0 != Exit::Unknown)
    {
        write_receipt(path, receipt, &session.genesis)?;
    }
    Ok(print_status(output, arguments.json))
}

/// Adds the recall, its refusal and the return of a settled payment. A receipt needs one node and an absence
/// a quorum, so an unproven absence is reported as unknown and does not withhold the payment's status.
async fn add_follow_ups(
    session: &Session,
    receipt: &SettlementReceipt,
    (_, text, object): &mut StatusOutput,
) {
    let (genesis, payment) = (&session.genesis, &receipt.transaction);
    if receipt.proof.outcome != Outcome::Settled
        || !matches!(
            payment.get_body().operation,
            Operation::Pay { .. } | Operation::Reserve { .. }
        )
        || !genesis.get_rules().has_payment_ids()
    {
        return;
    }
    let kinds = [FollowUp::Recall, FollowUp::RecallRefusal, FollowUp::Return];
    let look_up = |kind| {
        tokio::time::timeout(
            FOLLOW_UP_TIMEOUT,
            session.get_reader().get_follow_up(payment, kind),
        )
    };
    for (kind, result) in kinds.into_iter().zip(join_all(kinds.map(look_up)).await) {
        object[kind.to_string()] = match result {
            Ok(Ok(Some(follow_up))) => {
                *text += &format!("\n  {kind} {}", describe_settlement(genesis, &follow_up));
                convert_settlement_to_json(genesis, &follow_up)
            }
            Ok(Ok(None))
                if genesis.remembers_follow_ups(
                    &receipt.proof.header,
                    session.get_reader().get_ledger_time_ms(),
                ) =>
            {
                continue;
            }
            result => {
                let cause = match result {
                    Ok(Ok(_)) => "the payment is older than the id window",
                    _ => "too few nodes answer",
                };
                *text += &format!("\n  {kind} unknown: {cause}");
                serde_json::json!({ "status": "unknown" })
            }
        };
    }
}

/// Returns the period for which the absence of an id holds.
pub fn describe_remembered_period(session: &Session) -> String {
    let now_ms = session.get_reader().get_ledger_time_ms();
    match session.genesis.find_first_remembered_day(now_ms) {
        Some(day) => format!("since {day} (earlier ids are forgotten)"),
        None => "so far".to_owned(),
    }
}

/// With `is_partial`, some of `claims` are denied rather than unused.
fn describe_absence(
    session: &Session,
    arguments: &Arguments,
    claims: &[Claim],
    is_partial: bool,
) -> StatusOutput {
    let period = describe_remembered_period(session);
    let omits_members = claims.len() < session.genesis.validators.len()
        && arguments.member.is_none()
        && arguments.payer.is_none();
    let mut cause = match &claims[0] {
        Claim::Sequence { payer, sequence } => {
            format!("no transaction of {payer} has used sequence {sequence} so far")
        }
        claim if is_partial => format!(
            "no payment of this credential's member has used {claim} {period}; access to other members' payments is denied"
        ),
        claim if omits_members => format!(
            "no payment of this client's member has used {claim} {period}; pass --member for another bank's"
        ),
        claim => format!("no payment that this client may read has used {claim} {period}"),
    };
    let uuid = (arguments.uetr).or_else(|| arguments.reference.as_ref()?.normal.parse_uuid());
    if uuid.is_some_and(|uuid| !uuid.is_standard()) {
        cause += "; a UUID of another version than 4 that was sent before protocol version 3 in an uncommon \
                  encoding, such as mixed case, is found only in that encoding";
    }
    let object =
        serde_json::json!({ "status": "unknown", "height": null, "sequence": arguments.sequence });
    (Exit::Unknown, format!("unknown: {cause}"), object)
}

/// Returns the claims of the known members, the receipt of one, and whether a claim is left out.
async fn search_claims(
    session: &Session,
    arguments: &Arguments,
) -> Result<(Vec<Claim>, Option<Settled>, bool)> {
    let (reference, mut receipt) = (arguments.reference.as_ref(), None);
    let mut is_partial = false;
    if let Some(verbatim) = reference.and_then(|reference| reference.verbatim.as_ref()) {
        let claims = list_claims(
            session,
            arguments,
            Some(PaymentId::Reference(verbatim.clone())),
        )
        .await?;
        receipt = find_receipt(session, &claims, &mut is_partial).await?;
    }
    let normal = reference.map(|reference| &reference.normal);
    let claims = list_claims(
        session,
        arguments,
        normal.cloned().map(PaymentId::Reference),
    )
    .await?;
    if receipt.is_none() {
        receipt = find_receipt(session, &claims, &mut is_partial).await?;
    }
    let uuid = (arguments.uetr.or_else(|| normal?.parse_uuid()))
        .filter(|uuid| session.genesis.get_rules().may_have_text_claim(uuid));
    // The UUID as a UETR also stands for its uncommon encodings.
    let texts = uuid.iter().flat_map(Uetr::list_references);
    let uetr = uuid.filter(|_| arguments.uetr.is_none());
    for id in (texts.map(PaymentId::Reference)).chain(uetr.map(PaymentId::Uetr)) {
        if receipt.is_none() {
            let claims = list_claims(session, arguments, Some(id)).await?;
            receipt = find_receipt(session, &claims, &mut is_partial).await?;
        }
    }
    Ok((claims, receipt, is_partial))
}

/// Returns the claims that the arguments may denote: at least one.
async fn list_claims(
    session: &Session,
    arguments: &Arguments,
    id: Option<PaymentId>,
) -> Result<Vec<Claim>> {
    if let Some((payer, sequence)) = arguments.payer.zip(arguments.sequence) {
        return Ok(vec![Claim::Sequence { payer, sequence }]);
    }
    let id = (id.or(arguments.uetr.map(PaymentId::Uetr))).context("an id is required")?;
    let members = match (arguments.member, arguments.payer) {
        (Some(name), _) => vec![session.find_member(name).await?],
        (_, Some(payer)) => match session.read_account(payer).await?.account.role {
            Role::Customer { member, .. } => vec![member],
            _ => bail!("{payer} is not a customer account"),
        },
        // Another member's payment can have the same reference, and be readable as a credit.
        _ if arguments.uetr.is_none() => list_own_members(session),
        _ => ValidatorIndex::iter_below(session.genesis.validators.len()).collect(),
    };
    let create_claim = |member| Claim::Payment {
        member,
        id: id.clone(),
    };
    Ok(members.into_iter().map(create_claim).collect())
}

/// Returns the member of the credential and those whose administrative key the client holds, or all if
/// there is none.
fn list_own_members(session: &Session) -> Vec<ValidatorIndex> {
    let granted = (session.get_reader().get_group().get_grant()).map(|grant| grant.member);
    let members = ValidatorIndex::iter_below(session.genesis.validators.len());
    let has_key = session.keys.create_key_filter();
    let (own, others): (Vec<_>, Vec<_>) = members.partition(|&member| {
        let name = session.genesis.validators[member].name;
        granted == Some(name) || has_key(name)
    });
    if own.is_empty() { others } else { own }
}

/// Returns the receipt of the one claim that is consumed. Sets `is_partial` if a claim is left out.
async fn find_receipt(
    session: &Session,
    claims: &[Claim],
    is_partial: &mut bool,
) -> Result<Option<Settled>> {
    let client = session.get_reader();
    let receipt_found = SetOnce::new();
    // A denial needs a quorum of nodes, but a receipt only one. So a lookup for which a denial is expected
    // returns `None` if it stays undecided beside the receipt of a settled payment.
    let look_up_claim = async |claim: &Claim| {
        let expects_denial = is_outside_scope(client.get_group(), claim);
        let denial_timeout = async {
            receipt_found.wait().await;
            tokio::time::sleep(DENIAL_TIMEOUT).await;
        };
        let result = tokio::select! {
            result = client.get_settlement_by_claim(claim.clone()) => result,
            () = denial_timeout, if expects_denial => return None,
        };
        // A rejection does not suffice: it would report that no money moved, although a credit may have settled.
        if matches!(&result, Ok(Some(settled)) if settled.receipt.proof.outcome == Outcome::Settled)
        {
            _ = receipt_found.set(());
        }
        let is_undecided = (result.as_ref()).is_err_and(|error| !error.is_access_denied());
        (!(is_undecided && expects_denial && receipt_found.initialized())).then_some(result)
    };
    let results = join_all(claims.iter().map(look_up_claim)).await;
    if results.iter().any(Option::is_none) {
        print_diagnostic(format_args!(
            "note: too few nodes answer to exclude a credit from another member with {}",
            claims[0]
        ));
    }
    let (claims, mut results): (Vec<_>, Vec<_>) = (claims.iter().zip(results))
        .filter_map(|(claim, result)| Some((claim.clone(), result?)))
        .unzip();
    *is_partial |= remove_expected_denials(client.get_group(), &claims, &mut results);
    let mut receipts = results
        .into_iter()
        .filter_map(Result::transpose)
        .collect::<Result<Vec<_>, _>>()?;
    if receipts.len() > 1 {
        let payers = receipts
            .iter()
            .map(|settled| settled.get_transaction().get_body().payer.to_string());
        bail!(
            "{} names payments at several members, by {}; pass --member or --payer",
            claims[0],
            Vec::from_iter(payers).join(", ")
        );
    }
    Ok(receipts.pop())
}

/// Returns whether `claim` is an id of a member of which the credential can read only credits.
fn is_outside_scope(group: &ClientGroup, claim: &Claim) -> bool {
    matches!(*claim, Claim::Payment { member, .. } if !group.can_read_member(member))
}

/// Removes the denials of the claims that are outside the credential's scope, unless all are denied, and
/// returns whether there was one. Any other denial is an error, and none is an absence.
fn remove_expected_denials<T>(
    group: &ClientGroup,
    claims: &[Claim],
    results: &mut Vec<Result<T, ReadError>>,
) -> bool {
    let is_denied =
        |result: &Result<T, ReadError>| result.as_ref().is_err_and(ReadError::is_outside_scope);
    if results.iter().all(is_denied) {
        return false;
    }
    let mut remaining_claims = claims.iter();
    results.retain(|result| {
        !(remaining_claims.next())
            .is_some_and(|claim| is_outside_scope(group, claim) && is_denied(result))
    });
    results.len() < claims.len()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use vatrena_client::NodeError;
    use vatrena_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn denial_within_the_scope_remains_an_error() {
        let id = PaymentId::Reference("INV-17".parse().unwrap());
        let claims = [0, 1].map(|index| Claim::Payment {
            member: ValidatorIndex(index),
            id: id.clone(),
        });
        let denial = ReadError {
            timeout: Duration::ZERO,
            validator_index: 0,
            last_error: NodeError::AccessDenied("refused".to_owned()),
        };
        // A group without a credential has every scope.
        let group = ClientGroup::new(&TestNetwork::new(2).genesis);
        let mut results = vec![Err(denial), Ok(())];
        assert!(!remove_expected_denials(&group, &claims, &mut results));
        assert!(results[0].is_err());
    }
}
