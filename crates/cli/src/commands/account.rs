//! `vatrena account`, `issue` and `redeem`: administrative transactions.
//!
//! Each command finds the account that must sign from the verified state of its target.

use anyhow::{Context, Result, bail};
use vatrena_types::{Account, AccountId, CurrencyCode, Operation, PublicKey, Role};

use super::approval::{ApprovalArguments, send_or_approve};
use super::credential::print_revocation_delay;
use crate::output::{Exit, UsageError, print_diagnostic, warn_on_error};
use crate::session::{Session, check_amount_syntax, parse_amount_argument};
use crate::transact::TransactionArguments;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Open a customer account; signed by the member bank
    Open(OpenArguments),
    /// Refuse all payments from and to an account; signed by its member bank
    Freeze(TargetArguments),
    /// Undo `freeze`
    Unfreeze(TargetArguments),
    /// Replace the key of an account; signed by the account or its member bank
    RotateKey(RotateKeyArguments),
    /// Set how far the balance may go below zero; signed by the currency's issuer
    SetLimit(AmountArguments),
    /// Make every transaction of an issuer need the approval of a second key; signed by the issuer
    SetSecondKey(SecondKeyArguments),
}

#[derive(clap::Args)]
pub struct TargetArguments {
    #[arg(value_parser = AccountId::parse_input)]
    account: AccountId,
    #[command(flatten)]
    transaction: TransactionArguments,
}

#[derive(clap::Args)]
pub struct OpenArguments {
    #[command(flatten)]
    target: TargetArguments,
    /// The account's currency [default: the only one of the network]
    #[arg(long, value_name = "CODE")]
    currency: Option<CurrencyCode>,
    /// The member bank [default: of those whose key is in the key directory, the name's owner or the first]
    #[arg(long, value_name = "NAME")]
    member: Option<AccountId>,
    /// The holder's public key [default: generate a key in the key directory]
    #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
    public_key: Option<PublicKey>,
}

#[derive(clap::Args)]
pub struct RotateKeyArguments {
    #[command(flatten)]
    target: TargetArguments,
    /// The new public key [default: generate a key in the key directory]
    #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
    public_key: Option<PublicKey>,
    /// Sign as the account's member bank, because the current key is lost or compromised
    #[arg(long)]
    as_member: bool,
    #[command(flatten)]
    approval: ApprovalArguments,
}

#[derive(clap::Args)]
pub struct SecondKeyArguments {
    #[command(flatten)]
    target: TargetArguments,
    /// The public second key
    #[arg(long, value_name = "HEX", value_parser = parse_public_key, required_unless_present = "remove")]
    public_key: Option<PublicKey>,
    /// Let the issuer key sign alone again
    #[arg(long, conflicts_with = "public_key")]
    remove: bool,
    #[command(flatten)]
    approval: ApprovalArguments,
}

#[derive(clap::Args)]
pub struct AmountArguments {
    #[command(flatten)]
    target: TargetArguments,
    /// The amount in the account's currency, such as 12.50
    #[arg(long, value_parser = check_amount_syntax, allow_negative_numbers = true)]
    amount: String,
    #[command(flatten)]
    approval: ApprovalArguments,
}

fn parse_public_key(text: &str) -> Result<PublicKey> {
    let key: PublicKey = text.parse()?;
    if key.has_small_order() {
        bail!("the key has small order, so anyone can sign for it");
    } else if !key.is_on_curve() {
        bail!("the key is not a point of the Ed25519 curve, so nobody can sign for it");
    }
    Ok(key)
}

pub async fn run_command(command: Command) -> Result<Exit> {
    match command {
        Command::Open(arguments) => open_account(arguments).await,
        Command::Freeze(target) => set_frozen(target, true).await,
        Command::Unfreeze(target) => set_frozen(target, false).await,
        Command::RotateKey(arguments) => rotate_key(arguments).await,
        Command::SetSecondKey(arguments) => set_second_key(arguments).await,
        Command::SetLimit(arguments) => {
            send_as_issuer(arguments, |account, credit_limit| {
                Operation::SetCreditLimit {
                    account,
                    credit_limit,
                }
            })
            .await
        }
    }
}

pub async fn issue_funds(arguments: AmountArguments) -> Result<Exit> {
    send_as_issuer(arguments, |account, amount| Operation::Issue {
        account,
        amount,
    })
    .await
}

pub async fn redeem_funds(arguments: AmountArguments) -> Result<Exit> {
    send_as_issuer(arguments, |account, amount| Operation::Redeem {
        account,
        amount,
    })
    .await
}

async fn open_account(arguments: OpenArguments) -> Result<Exit> {
    let target = &arguments.target;
    let session = Session::open_config(&target.transaction.connection)?;
    let currency = match (arguments.currency, &session.genesis.currencies[..]) {
        (Some(code), _) => code,
        (None, [currency]) => currency.code,
        (None, _) => bail!(UsageError(
            "the network has several currencies; pass --currency".into()
        )),
    };
    let directory = session.get_reader().get_directory().await?;
    let owner = (directory.as_ref())
        .and_then(|directory| Some(directory.find_owner(&target.account)?.name))
        .filter(|&owner| session.keys.check_key_exists(owner).is_ok());
    let member = session.select_member(arguments.member.or(owner))?;
    // The ledger decides; its outcome has no text.
    if let Some(Err(error)) =
        directory.map(|directory| directory.check_ownership(member, target.account))
    {
        print_diagnostic(format_args!("{error}; see `vatrena member directory`"));
    }
    let key = match arguments.public_key {
        Some(key) => key,
        None => session.keys.prepare_first_key(target.account)?,
    };
    let operation = Operation::OpenAccount {
        account: target.account,
        currency,
        key,
    };
    send_operation(&session, target, member, operation).await
}

async fn set_frozen(target: TargetArguments, is_frozen: bool) -> Result<Exit> {
    let session = Session::open_config(&target.transaction.connection)?;
    let account = session.read_account(target.account).await?.account;
    let operation = Operation::SetFrozen {
        account: account.id,
        is_frozen,
    };
    send_operation(
        &session,
        &target,
        get_member(&session, &account)?,
        operation,
    )
    .await
}

async fn rotate_key(arguments: RotateKeyArguments) -> Result<Exit> {
    let target = &arguments.target;
    let session = Session::open_config(&target.transaction.connection)?;
    let account = session.read_account(target.account).await?.account;
    let signer = if arguments.as_member {
        get_member(&session, &account)?
    } else {
        account.id
    };
    // An earlier rotation may have taken effect after its command ended.
    session.keys.promote_next_key(account.id, account.key)?;
    let is_approving = arguments.approval.approve_with.is_some();
    let key = match arguments.public_key {
        Some(key) => key,
        None if is_approving => bail!(UsageError(
            "--approve-with needs the new key in --public-key".into()
        )),
        None => session.keys.prepare_next_key(account.id)?,
    };
    let operation = Operation::RotateKey {
        account: account.id,
        key,
    };
    if matches!(account.role, Role::Member { .. }) && !is_approving {
        print_revocation_delay(&session, "the credentials of the previous key");
    }
    let exit = send_or_approve(
        &session,
        (&target.transaction, &arguments.approval),
        signer,
        operation,
    )
    .await?;
    if exit == Exit::Success && !is_approving {
        warn_on_error(session.keys.promote_next_key(account.id, key));
    } else if exit == Exit::Unknown && arguments.public_key.is_none() {
        print_diagnostic("both keys are kept; later commands use the one that the ledger has");
    }
    Ok(exit)
}

async fn set_second_key(arguments: SecondKeyArguments) -> Result<Exit> {
    let SecondKeyArguments {
        target,
        public_key,
        approval,
        ..
    } = &arguments;
    let session = Session::open_config(&target.transaction.connection)?;
    if !matches!(
        session.read_account(target.account).await?.account.role,
        Role::Issuer { .. }
    ) {
        bail!("{} is not an issuer", target.account);
    }
    let operation = Operation::SetSecondKey { key: *public_key };
    send_or_approve(
        &session,
        (&target.transaction, approval),
        target.account,
        operation,
    )
    .await
}

async fn send_as_issuer(
    arguments: AmountArguments,
    create_operation: fn(AccountId, u64) -> Operation,
) -> Result<Exit> {
    let target = &arguments.target;
    let session = Session::open_config(&target.transaction.connection)?;
    let account = session.read_account(target.account).await?.account;
    let currency = session.get_currency(&account)?;
    let operation = create_operation(
        account.id,
        parse_amount_argument(&arguments.amount, currency)?,
    );
    let arguments = (&target.transaction, &arguments.approval);
    send_or_approve(&session, arguments, currency.issuer, operation).await
}

/// Returns the administrative account of the bank that holds a customer's account.
fn get_member(session: &Session, account: &Account) -> Result<AccountId> {
    let Role::Customer { member, .. } = account.role else {
        bail!("{} is not a customer account", account.id);
    };
    let validator = session.genesis.validators.get(usize::from(member));
    Ok(validator
        .with_context(|| format!("the genesis file has no member {member}"))?
        .name)
}

async fn send_operation(
    session: &Session,
    target: &TargetArguments,
    signer: AccountId,
    operation: Operation,
) -> Result<Exit> {
    let arguments = (&target.transaction, &ApprovalArguments::default());
    send_or_approve(session, arguments, signer, operation).await
}
