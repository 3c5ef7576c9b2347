//! `vatrena payment`: instant payments, returns and recalls.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use vatrena_node::signals::StopSignals;
use vatrena_payments::{Payment, PaymentKind, Rejection, Status, Transfer};
use vatrena_sender::{Answer, SendError};
use vatrena_types::{
    Account, AccountId, Claim, Original, Outcome, PaymentDetails, PaymentId, ReasonCode, Reference,
    ReservationKey, Role, SettlementReceipt, Uetr, ValidatorIndex,
};

use super::pay::send_payment;
use crate::describe::describe_settlement;
use crate::output::{Exit, UsageError, check_output_path};
use crate::payment_status::{StatusOutput, describe_failure, print_status};
use crate::session::{
    BusinessDateArguments, ConnectionArguments, Session, check_amount_syntax, parse_amount_argument,
};
use crate::transact::TransactionArguments;
use crate::transact_with_ids::{Executed, report_attempt};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start an instant payment, and wait until its payee answers or it times out
    Reserve(ReserveArguments),
    /// Settle an instant payment; signed by its payee
    Accept(PaymentArguments),
    /// Release the funds of an instant payment; signed by its payee
    Reject(RejectArguments),
    /// Pay a settled payment back, at most once; signed by its payee
    Return(ReturnArguments),
    /// Ask the payee to return a settled payment; signed by its payer
    Recall(FollowUpArguments),
    /// Refuse a recall; signed by the payment's payee
    RefuseRecall(FollowUpArguments),
}

#[derive(clap::Args)]
#[group(required = true)]
struct IdArguments {
    /// The payment's UETR
    #[arg(long, value_name = "UUID", value_parser = Uetr::parse_input)]
    uetr: Option<Uetr>,
    /// The payment's reference
    #[arg(long, value_name = "TEXT", value_parser = Reference::parse_lookup_input)]
    reference: Option<Reference>,
}

#[derive(clap::Args)]
pub struct PaymentArguments {
    /// The payment's payer. For an existing payment, its member bank can be named instead
    #[arg(long, value_name = "ACCOUNT", value_parser = AccountId::parse_input)]
    from: AccountId,
    #[command(flatten)]
    id: IdArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Write the settlement receipt to this file
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Print the outcome as JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct ReserveArguments {
    #[command(flatten)]
    payment: PaymentArguments,
    /// The payee
    #[arg(long, value_name = "ACCOUNT", value_parser = AccountId::parse_input)]
    to: AccountId,
    /// The amount in the payer's currency, such as 12.50
    #[arg(long, value_parser = check_amount_syntax, allow_negative_numbers = true)]
    amount: String,
    /// Text for the payee, such as an invoice number
    #[arg(
        long,
        value_name = "TEXT",
        default_value = "",
        hide_default_value = true
    )]
    remittance: String,
    #[command(flatten)]
    date: BusinessDateArguments,
    /// End once the funds are reserved, with exit code 4
    #[arg(long)]
    no_wait: bool,
}

#[derive(clap::Args)]
pub struct RejectArguments {
    #[command(flatten)]
    payment: PaymentArguments,
    /// A reason code of ISO 20022, such as AC04
    #[arg(long, value_name = "CODE")]
    reason: ReasonCode,
}

#[derive(clap::Args)]
pub struct FollowUpArguments {
    #[command(flatten)]
    payment: PaymentArguments,
    /// The id of this message, which takes effect at most once
    #[arg(long = "id", value_name = "TEXT", value_parser = Reference::parse_input)]
    message_id: Reference,
    /// A reason code of ISO 20022, such as FOCR, DUPL or NOAS
    #[arg(long, value_name = "CODE")]
    reason: ReasonCode,
    #[command(flatten)]
    date: BusinessDateArguments,
}

#[derive(clap::Args)]
pub struct ReturnArguments {
    #[command(flatten)]
    follow_up: FollowUpArguments,
    /// At most the payment's amount [default: all of it]
    #[arg(long, value_parser = check_amount_syntax, allow_negative_numbers = true)]
    amount: Option<String>,
}

pub async fn run_command(command: Command) -> Result<Exit> {
    let payment = match &command {
        Command::Accept(payment)
        | Command::Reserve(ReserveArguments { payment, .. })
        | Command::Reject(RejectArguments { payment, .. }) => payment,
        Command::Return(ReturnArguments { follow_up, .. })
        | Command::Recall(follow_up)
        | Command::RefuseRecall(follow_up) => &follow_up.payment,
    };
    payment
        .receipt
        .iter()
        .try_for_each(|path| check_output_path(path))?;
    let session = &Session::open_config(&payment.connection)?;
    let output = match &command {
        Command::Reserve(arguments) => reserve_funds(session, arguments).await,
        Command::Accept(_) => return answer_payment(session, payment, None).await,
        Command::Reject(arguments) => {
            return answer_payment(session, payment, Some(arguments.reason)).await;
        }
        Command::Return(ReturnArguments { follow_up, amount }) => {
            send_follow_up(
                session,
                follow_up,
                PaymentKind::Return(follow_up.reason),
                amount.as_deref(),
            )
            .await
        }
        Command::Recall(arguments) => {
            send_follow_up(
                session,
                arguments,
                PaymentKind::Recall(arguments.reason),
                None,
            )
            .await
        }
        Command::RefuseRecall(arguments) => {
            send_follow_up(
                session,
                arguments,
                PaymentKind::RecallRefusal(arguments.reason),
                None,
            )
            .await
        }
    };
    Ok(print_status(output?, payment.json))
}

async fn reserve_funds(session: &Session, arguments: &ReserveArguments) -> Result<StatusOutput> {
    let PaymentArguments { from, id, .. } = &arguments.payment;
    if let Some(reference) = &id.reference {
        Reference::parse_input(reference.as_str())
            .map_err(|error| UsageError(error.to_string()))?;
    }
    let (account, key) = session.load_signer(*from).await?;
    let currency = session.get_currency(&account)?;
    let transfer = Transfer {
        payer: *from,
        payee: arguments.to,
        currency: currency.code,
        amount: parse_amount_argument(&arguments.amount, currency)?,
    };
    let details = PaymentDetails {
        member: get_member(&account)?,
        uetr: id.uetr,
        reference: id.reference.clone(),
        business_date: arguments.date.business_date,
        ..PaymentDetails::default()
    };
    let payment = Payment {
        kind: PaymentKind::Instant {
            accepted_at_ms: None,
        },
        ..Payment::new(transfer, details, &arguments.remittance)
    };
    let sender = session
        .get_sender()
        .clone()
        .with_resolution_wait(!arguments.no_wait);
    let sender = sender.with_unpaid_before_upgrade(arguments.date.unpaid_before_upgrade);
    send_payment(
        session,
        &sender,
        &arguments.payment.to_transaction_arguments(),
        &payment,
        &key,
    )
    .await
}

/// Accepts the payment, or with a `reason` rejects it. The result is the payment's final state, whichever
/// answer has led to it.
async fn answer_payment(
    session: &Session,
    arguments: &PaymentArguments,
    rejection: Option<ReasonCode>,
) -> Result<Exit> {
    let mut receipt = find_payment(session, arguments).await?;
    let reserve = receipt.transaction.clone();
    let (Some(payment), Some(transfer)) = (
        ReservationKey::from_transaction(&reserve),
        Transfer::from_transaction(&reserve),
    ) else {
        bail!(
            "this is not an instant payment: {}",
            describe_settlement(&session.genesis, &receipt)
        );
    };
    if receipt.proof.outcome == Outcome::Reserved {
        let (account, key) = session.load_signer(transfer.payee).await?;
        let answer = Answer {
            member: get_member(&account)?,
            payee: transfer.payee,
            payment,
            rejection,
        };
        let resolve_payment = async {
            session.get_sender().send_answer(answer, &key).await?;
            session
                .get_reader()
                .wait_for_resolution(&reserve)
                .await
                .map_err(SendError::Unresolved)
        };
        let mut signals = StopSignals::install_handlers()?;
        let result = tokio::select! {
            result = resolve_payment => result.map_err(|error| (error.to_string(), error.may_be_sent())),
            () = signals.wait_for_signal() => Err(("interrupted".to_owned(), true)),
        };
        match result {
            Ok(resolution) => receipt = resolution,
            Err((cause, may_be_sent)) => {
                return Ok(print_status(
                    describe_failure(&cause, may_be_sent, None, "the same arguments"),
                    arguments.json,
                ));
            }
        }
    }
    let executed = Executed {
        receipt,
        is_repeated: false,
    };
    Ok(report_attempt(
        session,
        Ok(executed),
        arguments.receipt.as_deref(),
        arguments.json,
    ))
}

async fn send_follow_up(
    session: &Session,
    arguments: &FollowUpArguments,
    kind: PaymentKind,
    amount: Option<&str>,
) -> Result<StatusOutput> {
    let receipt = find_payment(session, &arguments.payment).await?;
    let (Outcome::Settled, Some(original)) = (
        receipt.proof.outcome,
        Transfer::from_transaction(&receipt.transaction),
    ) else {
        bail!(
            "the payment has not settled: {}",
            describe_settlement(&session.genesis, &receipt)
        );
    };
    let currency = session
        .genesis
        .find_currency(original.currency)
        .context("the payment's currency is unknown")?;
    let reversed = Transfer {
        payer: original.payee,
        payee: original.payer,
        ..original
    };
    let transfer = match (kind, amount) {
        (PaymentKind::Recall(_), _) => Transfer {
            amount: 0,
            ..original
        },
        (PaymentKind::RecallRefusal(_), _) => Transfer {
            amount: 0,
            ..reversed
        },
        (_, Some(text)) => Transfer {
            amount: parse_amount_argument(text, currency)?,
            ..reversed
        },
        (_, None) => reversed,
    };
    let (account, key) = session.load_signer(transfer.payer).await?;
    let details = PaymentDetails {
        namespace: kind.get_namespace(),
        member: get_member(&account)?,
        reference: Some(arguments.message_id.clone()),
        business_date: (arguments.date.business_date)
            .map(|date| session.genesis.select_follow_up_date(date)),
        original: Some(Original::from_receipt(&receipt)),
        ..PaymentDetails::default()
    };
    let payment = Payment {
        kind,
        ..Payment::new(transfer, details, "")
    };
    // No release before 0.6.0 has sent one.
    let sender = session
        .get_sender()
        .clone()
        .with_unpaid_before_upgrade(true);
    send_payment(
        session,
        &sender,
        &arguments.payment.to_transaction_arguments(),
        &payment,
        &key,
    )
    .await
}

impl PaymentArguments {
    fn to_transaction_arguments(&self) -> TransactionArguments {
        TransactionArguments {
            connection: self.connection.clone(),
            sequence: None,
            deadline: None,
            receipt: self.receipt.clone(),
            json: self.json,
            omits_new_key: false,
        }
    }
}

fn get_member(account: &Account) -> Result<ValidatorIndex> {
    match account.role {
        Role::Customer { member, .. } => Ok(member),
        _ => bail!("{} is not a customer account", account.id),
    }
}

/// Returns the latest receipt of the payment that `arguments` name.
async fn find_payment(
    session: &Session,
    PaymentArguments { from, id, .. }: &PaymentArguments,
) -> Result<SettlementReceipt> {
    session.follow_changes().await?;
    let named_member = session.genesis.find_member(from);
    let member = match named_member.or(session.genesis.find_settling_member(*from)) {
        Some(member) => member,
        None => {
            let proof = session.read_account(*from).await;
            get_member(
                &proof
                    .context("cannot read the payer; --from can name its member bank instead")?
                    .account,
            )?
        }
    };
    let ids = [
        id.uetr.map(PaymentId::Uetr),
        id.reference.clone().map(PaymentId::Reference),
    ];
    let claims = Vec::from_iter(
        ids.into_iter()
            .flatten()
            .map(|id| Claim::Payment { member, id }),
    );
    let claim = Vec::from_iter(claims.iter().map(Claim::to_string)).join(" and ");
    let mut settled = None;
    // A resending may have added one id, and then only the lookup of that one finds both.
    for claim in &claims {
        settled = session
            .get_reader()
            .get_settlement_by_claim(claim.clone())
            .await?;
        settled.take_if(|found| {
            !claims
                .iter()
                .all(|claim| found.receipt.transaction.has_claim(claim))
        });
        if settled.is_some() {
            break;
        }
    }
    let settled = settled.with_context(|| {
        let period = super::lookup::describe_remembered_period(session);
        format!("no payment of {from} has {claim} {period}")
    })?;
    let decision = session.get_sender().decide_current_status(settled).await?;
    let receipt = match (decision.status, &decision.receipt) {
        (Status::Withheld(_) | Status::Rejected(Rejection::Duplicate), _) | (_, None) => {
            bail!(
                "{claim} names no executed payment: {}",
                decision.describe_cause(&session.genesis)
            )
        }
        (_, Some(receipt)) => receipt.clone(),
    };
    let payer = receipt.transaction.get_body().payer;
    ensure!(
        named_member.is_some() || payer == *from,
        "the payment with {claim} is from {payer}, expected {from}"
    );
    Ok(receipt)
}
