//! `vatrena payment`: instant payments, returns and recalls.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use vatrena_types::{
    Account, AccountId, Claim, Day, FollowUp, Movement, Operation, Original, Outcome,
    PaymentDetails, PaymentId, ReasonCode, Reference, ReservationKey, Role, SettlementReceipt,
    Uetr, ValidatorIndex,
};

use crate::describe::describe_settlement;
use crate::output::{Exit, print_diagnostic};
use crate::output_file::check_writable;
use crate::session::{
    BusinessDateArguments, ConnectionArguments, Instruction, Session, check_amount_syntax,
    parse_amount_argument,
};
use crate::transact_with_ids::{Attempt, Executed, report_attempt, send_with_id};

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
#[group(required = true, multiple = false)]
struct IdArguments {
    /// The payment's UETR
    #[arg(long, value_name = "UUID", value_parser = Uetr::parse_input)]
    uetr: Option<Uetr>,
    /// The payment's reference
    #[arg(long, value_name = "TEXT", value_parser = Reference::parse_input)]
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
        .try_for_each(|path| check_writable(path))?;
    let session = &Session::open_config(&payment.connection)?;
    let attempt = match &command {
        Command::Reserve(arguments) => reserve_funds(session, arguments).await,
        Command::Accept(_) => answer_payment(session, payment, None).await,
        Command::Reject(arguments) => {
            answer_payment(session, payment, Some(arguments.reason)).await
        }
        Command::Return(arguments) => {
            send_follow_up(
                session,
                &arguments.follow_up,
                FollowUp::Return,
                arguments.amount.as_deref(),
            )
            .await
        }
        Command::Recall(arguments) => {
            send_follow_up(session, arguments, FollowUp::Recall, None).await
        }
        Command::RefuseRecall(arguments) => {
            send_follow_up(session, arguments, FollowUp::RecallRefusal, None).await
        }
    };
    Ok(report_attempt(
        session,
        attempt?,
        payment.receipt.as_deref(),
        payment.json,
    ))
}

async fn reserve_funds(session: &Session, arguments: &ReserveArguments) -> Result<Attempt> {
    let PaymentArguments { from, id, .. } = &arguments.payment;
    let currency = session.get_currency(&session.load_signer(*from).await?.0)?;
    let operation = Operation::Reserve {
        payee: arguments.to,
        currency: currency.code,
        amount: parse_amount_argument(&arguments.amount, currency)?,
        accepted_at_ms: None,
    };
    let details = PaymentDetails {
        uetr: id.uetr,
        reference: id.reference.clone(),
        business_date: arguments.date.business_date,
        ..PaymentDetails::default()
    };
    let mut attempt =
        send_operation(session, *from, operation, details, &arguments.remittance).await?;
    if let Ok(Executed { receipt, .. }) = &mut attempt
        && receipt.proof.outcome == Outcome::Reserved
    {
        let (client, reserve) = (session.get_reader(), &receipt.transaction);
        let resolution = match arguments.no_wait {
            true => client.get_follow_up(reserve, FollowUp::Resolution).await,
            false => client.wait_for_resolution(reserve).await.map(Some),
        };
        match resolution {
            Ok(Some(resolution)) => *receipt = resolution,
            Ok(None) => {}
            Err(error) => print_diagnostic(format_args!(
                "the final state is unknown, so repeat the command: {error}"
            )),
        }
    }
    Ok(attempt)
}

/// Accepts the payment, or with a `reason` rejects it. The result is the payment's final state, whichever
/// answer has led to it.
async fn answer_payment(
    session: &Session,
    arguments: &PaymentArguments,
    reason: Option<ReasonCode>,
) -> Result<Attempt> {
    let receipt = find_payment(session, arguments).await?;
    let reserve = &receipt.transaction;
    let (Some(payment), Some(movement)) = (
        ReservationKey::from_transaction(reserve),
        reserve.get_body().get_movement(),
    ) else {
        bail!(
            "this is not an instant payment: {}",
            describe_settlement(&session.genesis, &receipt)
        );
    };
    if receipt.proof.outcome != Outcome::Reserved {
        return Ok(Ok(Executed {
            receipt,
            is_repeated: false,
        }));
    }
    let operation = match reason {
        Some(reason) => Operation::Reject { payment, reason },
        None => Operation::Accept { payment },
    };
    let now_ms = session.get_reader().get_ledger_time_ms();
    let business_date: Day = session.genesis.get_rules().compute_block_date(now_ms);
    let details = PaymentDetails {
        uetr: Some(Uetr::from_random_bytes(rand::random())),
        business_date: Some(business_date),
        ..PaymentDetails::default()
    };
    if let Err(output) =
        send_operation(session, movement.destination, operation, details, "").await?
    {
        return Ok(Err(output));
    }
    let resolution = session.get_reader().wait_for_resolution(reserve).await;
    let resolution = resolution
        .inspect_err(|error| print_diagnostic(format_args!("the final state is unknown: {error}")));
    Ok(Ok(Executed {
        receipt: resolution.unwrap_or(receipt),
        is_repeated: false,
    }))
}

async fn send_follow_up(
    session: &Session,
    arguments: &FollowUpArguments,
    kind: FollowUp,
    amount: Option<&str>,
) -> Result<Attempt> {
    let receipt = find_payment(session, &arguments.payment).await?;
    let (body, reason) = (receipt.transaction.get_body(), arguments.reason);
    let (Outcome::Settled, Some(movement), Some(currency)) = (
        receipt.proof.outcome,
        body.get_movement(),
        body.operation.get_currency(),
    ) else {
        bail!(
            "the payment has not settled: {}",
            describe_settlement(&session.genesis, &receipt)
        );
    };
    let Movement {
        source: payer,
        destination: payee,
        ..
    } = movement;
    let (signer, operation) = match kind {
        FollowUp::Recall => (payer, Operation::Recall { payee, reason }),
        FollowUp::RecallRefusal => (payee, Operation::RefuseRecall { payer, reason }),
        _ => {
            let definition = session
                .genesis
                .find_currency(currency)
                .context("the payment's currency is unknown")?;
            let amount = amount.map_or(Ok(movement.amount), |text| {
                parse_amount_argument(text, definition)
            })?;
            (
                payee,
                Operation::Return {
                    payee: payer,
                    currency,
                    amount,
                    reason,
                },
            )
        }
    };
    let details = PaymentDetails {
        reference: Some(arguments.message_id.clone()),
        business_date: arguments.date.business_date,
        original: Some(Original::from_receipt(&receipt)),
        ..PaymentDetails::default()
    };
    send_operation(session, signer, operation, details, "").await
}

/// Completes `details` with the signer's member and the operation's namespace.
async fn send_operation(
    session: &Session,
    signer: AccountId,
    operation: Operation,
    details: PaymentDetails,
    remittance: &str,
) -> Result<Attempt> {
    let (account, key) = session.load_signer(signer).await?;
    let details = PaymentDetails {
        member: get_member(&account)?,
        namespace: operation.get_namespace().unwrap_or_default(),
        ..details
    };
    let instruction = Instruction {
        payer: signer,
        operation,
        details: Some(&details),
        remittance: remittance.as_bytes(),
    };
    send_with_id(session, instruction, &key).await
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
    let id = id
        .uetr
        .map(PaymentId::Uetr)
        .or(id.reference.clone().map(PaymentId::Reference));
    let claim = Claim::Payment {
        member,
        id: id.context("an id is required")?,
    };
    let settled = session
        .get_reader()
        .get_settlement_by_claim(claim.clone())
        .await?;
    let receipt = settled
        .with_context(|| format!("no payment of {from} has {claim}"))?
        .receipt;
    let payer = receipt.transaction.get_body().payer;
    ensure!(
        named_member.is_some() || payer == *from,
        "the payment with {claim} is from {payer}, expected {from}"
    );
    Ok(receipt)
}
