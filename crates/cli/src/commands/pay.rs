//! `vatrena pay`: one payment.

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use vatrena_client::{EncryptionError, SubmitError};
use vatrena_keys::SigningKey;
use vatrena_node::signals::StopSignals;
use vatrena_payments::{Payment, Rejection, Status, Transfer, check_settlement_account, legacy};
use vatrena_sender::{SendError, Sender};
use vatrena_types::{
    Account, AccountId, BusinessDateError, Claim, CurrencyCode, NameError, PaymentDetails,
    PaymentId, Reference, Role, RoutingId, TransactionError, Uetr, ValidatorIndex,
};

use crate::output::{Exit, check_output_path, print_diagnostic, print_line, warn_on_error};
use crate::payment_status::{
    StatusOutput, describe_decision, describe_failure, mark_repetition, print_status,
};
use crate::session::{
    BusinessDateArguments, Instruction, Session, check_amount_syntax, parse_amount_argument,
};
use crate::transact::{
    TransactionArguments, is_transient_error, retry_read, send_instruction, write_receipt,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The account to debit
    #[arg(long, value_name = "ACCOUNT", value_parser = AccountId::parse_input)]
    pub from: AccountId,
    /// The account to credit
    #[arg(long, value_name = "ACCOUNT", value_parser = AccountId::parse_input)]
    pub to: AccountId,
    /// The amount in the payer's currency, such as 12.50
    #[arg(long, value_parser = check_amount_syntax, allow_negative_numbers = true)]
    pub amount: String,
    /// Refuse the payment unless the payer holds this currency
    #[arg(long, value_name = "CODE")]
    pub currency: Option<CurrencyCode>,
    /// Text for the payee, such as an invoice number
    #[arg(
        long,
        value_name = "TEXT",
        default_value = "",
        hide_default_value = true
    )]
    pub remittance: String,
    #[command(flatten)]
    pub details: DetailArguments,
    #[command(flatten)]
    pub date: BusinessDateArguments,
    #[command(flatten)]
    pub transaction: TransactionArguments,
}

#[derive(clap::Args, Default, PartialEq)]
pub struct DetailArguments {
    /// The payment's own id, instead of a sequence; it takes effect at most once in the payer's bank
    #[arg(long, value_name = "TEXT", conflicts_with = "sequence", value_parser = ReferenceArgument::parse)]
    reference: Option<ReferenceArgument>,
    /// The payment's UETR, instead of a sequence; it takes effect at most once in the payer's bank
    #[arg(long, value_name = "UUID", conflicts_with = "sequence", value_parser = Uetr::parse_input)]
    uetr: Option<Uetr>,
    /// The BIC or routing id of the payee's bank; the ledger rejects the payment if it is another bank
    #[arg(long, value_name = "ID", value_parser = RoutingId::parse_input)]
    creditor_agent: Option<RoutingId>,
    /// The debtor's id of the payment, for the payee
    #[arg(long, value_name = "TEXT")]
    end_to_end_id: Option<String>,
    /// The debtor's name, for the payee
    #[arg(long, value_name = "TEXT")]
    debtor_name: Option<String>,
}

/// A reference as it was typed.
#[derive(Clone, PartialEq)]
pub struct ReferenceArgument {
    pub normal: Reference,
    /// The spelling that version 0.2.0 took as it is, if it is not the normal one.
    pub verbatim: Option<Reference>,
}

impl ReferenceArgument {
    pub fn parse(text: &str) -> Result<Self, NameError> {
        Reference::parse_input(text)?;
        Self::parse_for_lookup(text)
    }

    /// See [`Reference::parse_lookup_input`].
    pub fn parse_for_lookup(text: &str) -> Result<Self, NameError> {
        let normal = Reference::parse_lookup_input(text)?;
        let verbatim = text.parse().ok().filter(|verbatim| *verbatim != normal);
        Ok(Self { normal, verbatim })
    }

    /// Returns the normal form. Fails if a payment of `member` has used the other one, which no longer can be claimed.
    async fn into_normal_form(
        self,
        session: &Session,
        member: ValidatorIndex,
    ) -> Result<Reference> {
        if let Some(verbatim) = self
            .verbatim
            .filter(|_| legacy::may_lack_ids(&session.genesis))
        {
            let claim = Claim::Payment {
                member,
                id: PaymentId::Reference(verbatim),
            };
            let settled = session
                .get_reader()
                .get_settlement_by_claim(claim.clone())
                .await;
            ensure!(
                settled
                    .with_context(|| format!(
                        "cannot check whether {claim} is used; nothing was sent"
                    ))?
                    .is_none(),
                "version 0.2.0 has used {claim} without normalizing it, and `vatrena lookup` shows the outcome; nothing was sent"
            );
        }
        Ok(self.normal)
    }
}

/// Checks who holds `payee`, if it has the name of a settlement account. With `has_agent`, the ledger
/// checks that too.
async fn check_payee(session: &Session, payee: AccountId, has_agent: bool) -> Result<()> {
    if session.genesis.find_settling_member(payee).is_none() {
        return Ok(());
    }
    // The ledger decides, so the repetition of a payment from before the change gets its receipt.
    if session.genesis.protects_names() {
        let substitute = session.genesis.resolve_name(payee);
        if substitute != payee {
            print_diagnostic(format_args!(
                "note: {payee} is another member's customer; the settlement account is {substitute}"
            ));
        }
        return Ok(());
    }
    let proof = match session.get_reader().get_account(payee).await {
        // Only version 0.1.0 let another member open such an account.
        Err(error)
            if error.is_outside_scope()
                && !has_agent
                && legacy::is_first_release_network(&session.genesis) =>
        {
            bail!(
                "cannot check which member holds {payee}: {error}; adopt a directory, or use the scope read-all"
            )
        }
        Err(error) if error.is_outside_scope() => None,
        result => result?,
    };
    proof.map_or(Ok(()), |proof| {
        check_settlement_account(&session.genesis, payee, proof.account.role)
    })
}

impl DetailArguments {
    async fn create_details(self, session: &Session, payer: &Account) -> Result<PaymentDetails> {
        let Role::Customer { member, .. } = payer.role else {
            bail!("{} is not a customer account", payer.id);
        };
        let reference = match self.reference {
            Some(argument) => Some(argument.into_normal_form(session, member).await?),
            None => None,
        };
        Ok(PaymentDetails {
            member,
            uetr: self.uetr,
            reference,
            creditor_agent: self.creditor_agent,
            end_to_end_id: self.end_to_end_id.unwrap_or_default(),
            debtor_name: self.debtor_name.unwrap_or_default(),
            ..PaymentDetails::default()
        })
    }
}

/// Prints `status` and `cause` for a command that ends before it signs the payment.
fn print_unsent_status(arguments: &TransactionArguments, status: &str, cause: &str) {
    let sequence = arguments.sequence;
    warn_on_error(if arguments.json {
        print_line(
            json!({ "status": status, "error": cause, "height": null, "sequence": sequence }),
        )
    } else {
        print_line(format_args!("{status}: {cause}\nthis command sent nothing"))
    });
}

pub async fn run_command(mut arguments: Arguments) -> Result<Exit> {
    let has_ids = arguments.details.reference.is_some() || arguments.details.uetr.is_some();
    arguments.transaction.check_deadline(has_ids)?;
    let session = Session::open_config(&arguments.transaction.connection)?;
    let deadline = arguments.transaction.deadline;
    let load_payer = async || session.load_payer(arguments.from, arguments.currency).await;
    let (mut account, mut key) = match retry_read(deadline, load_payer).await {
        Err(error) if is_transient_error(&error) => {
            // Nothing was sent now, but an earlier attempt with this sequence or id may have been.
            let cause = format!("cannot read account {}: {error}", arguments.from);
            print_unsent_status(&arguments.transaction, "unknown", &cause);
            return Ok(Exit::Unknown);
        }
        result => result?,
    };
    let currency = session.get_currency(&account)?;
    if let Some(stated) = arguments.currency.filter(|&stated| stated != currency.code) {
        bail!(
            "--currency is {stated}, but {} holds {}",
            arguments.from,
            currency.code
        );
    }
    if arguments.details.creditor_agent.is_none() {
        let find_agent = async || session.find_settling_agent(arguments.to).await;
        arguments.details.creditor_agent = retry_read(deadline, find_agent).await?;
    }
    let has_agent = arguments.details.creditor_agent.is_some();
    let check_holder = async || check_payee(&session, arguments.to, has_agent).await;
    retry_read(deadline, check_holder).await?;
    // An encrypted remittance is a part of the details.
    let has_details =
        arguments.details != DetailArguments::default() || !arguments.remittance.is_empty();
    if has_details {
        let correct_member = async || session.correct_member(&mut account, &mut key).await;
        match retry_read(deadline, correct_member).await {
            Err(error) if is_transient_error(&error) => {
                let cause = format!("cannot confirm the member of {}: {error}", arguments.from);
                print_unsent_status(&arguments.transaction, "not_sent", &cause);
                return Ok(Exit::Error);
            }
            result => result?,
        }
    }
    let mut details = match has_details {
        true => Some(arguments.details.create_details(&session, &account).await?),
        false => None,
    };
    let transfer = Transfer {
        payer: arguments.from,
        payee: arguments.to,
        currency: currency.code,
        amount: parse_amount_argument(&arguments.amount, currency)?,
    };
    if let Some(mut details) = details.take_if(|_| has_ids) {
        details.business_date = arguments.date.business_date;
        let payment = Payment::new(transfer, details, &arguments.remittance);
        let sender = session
            .get_sender()
            .clone()
            .with_unpaid_before_upgrade(arguments.date.unpaid_before_upgrade);
        let output =
            send_payment(&session, &sender, &arguments.transaction, &payment, &key).await?;
        return Ok(print_status(output, arguments.transaction.json));
    }
    let claim = (arguments.transaction.sequence).map(|sequence| Claim::Sequence {
        payer: arguments.from,
        sequence,
    });
    (session.check_is_due(arguments.date.business_date, claim)).await?;
    let instruction = Instruction {
        details: details.as_ref(),
        payer: arguments.from,
        operation: transfer.to_operation(),
        remittance: arguments.remittance.as_bytes(),
    };
    send_instruction(&session, &arguments.transaction, instruction, &key).await
}

/// Sends `payment`, which has ids, and describes its status.
pub async fn send_payment(
    session: &Session,
    sender: &Sender,
    arguments: &TransactionArguments,
    payment: &Payment,
    key: &SigningKey,
) -> Result<StatusOutput> {
    arguments
        .receipt
        .as_deref()
        .map(check_output_path)
        .transpose()?;
    let mut signals = StopSignals::install_handlers()?;
    let ids = Vec::from_iter(payment.details.iter_ids().map(|id| id.to_string()));
    let repetition = arguments.describe_repetition(ids.join(" and "));
    let submission = async {
        match arguments.deadline {
            Some(deadline) => {
                sender
                    .send_with_deadline(payment, key, deadline.get_unix_ms())
                    .await
            }
            None => sender.send_payment(payment, key).await,
        }
    };
    let result = tokio::select! {
        result = submission => result,
        () = signals.wait_for_signal() => return Ok(describe_failure("interrupted", true, None, &repetition)),
    };
    session.save_high_water_mark();
    let decision = match result {
        Ok(decision) => decision,
        Err(
            error @ (SendError::WrongKey { .. }
            | SendError::MaybeUnrecorded
            | SendError::Deferred(_)
            | SendError::Encryption(EncryptionError::Payload(_))),
        ) => bail!(error),
        Err(SendError::Submit(SubmitError::Invalid(error))) => match error {
            TransactionError::BusinessDate(BusinessDateError::Missing(_)) => {
                bail!("{error}; pass --business-date, and keep it in a rerun")
            }
            _ => bail!(error),
        },
        Err(error) => {
            return Ok(describe_failure(
                &error.to_string(),
                error.may_be_sent(),
                None,
                &repetition,
            ));
        }
    };
    if let Some((path, receipt)) = arguments.receipt.as_ref().zip(decision.receipt.as_ref())
        && decision.status.is_own_outcome()
    {
        warn_on_error(write_receipt(path, receipt, &session.genesis));
    }
    let mut output = describe_decision(&session.genesis, &decision);
    match decision.status {
        Status::Withheld(_) => output.1 += "\nthis attempt has no effect",
        Status::Reserved | Status::Rejected(Rejection::Duplicate) => {}
        Status::Settled | Status::Rejected(_) => {
            output = mark_repetition(output, decision.is_repeated)
        }
    }
    if ids.len() > 1 && output.0 == Exit::Rejected {
        output.1 += "\nboth ids are used now, so a new attempt must replace both";
    }
    Ok(output)
}
