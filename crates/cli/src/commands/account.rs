//! `vatrena account`, `issue` and `redeem`: administrative transactions.
//!
//! Each command finds the account that must sign from the verified state of its target.

use anyhow::{Context, Result, bail};
use vatrena_keys::GeneratedKey;
use vatrena_keys::read_public_key;
use vatrena_types::{
    Account, AccountId, Blocks, Currency, CurrencyCode, Day, Operation, PaymentDetails, PublicKey,
    Reference, Role, SecretKey,
};

use super::approval::{ApprovalArguments, send_or_approve, send_or_approve_with_id};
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
    /// Stop the debits, the credits or both of an account; signed by the currency's issuer
    Block(BlockArguments),
    /// Undo `block`
    Unblock(IssuerArguments),
    /// Set or remove the largest payment in an issuer's currency; signed by the issuer
    SetMaxPayment(MaxPaymentArguments),
    /// Return funds of a settlement account to the issuer; signed by the account
    Defund(FundingArguments),
}

#[derive(clap::Args)]
pub struct IssuerArguments {
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    approval: ApprovalArguments,
}

#[derive(clap::Args)]
pub struct BlockArguments {
    #[command(flatten)]
    issuer: IssuerArguments,
    /// Block the debits, and allow the credits
    #[arg(long, conflicts_with = "only_credits")]
    only_debits: bool,
    /// Block the credits, and allow the debits
    #[arg(long)]
    only_credits: bool,
}

#[derive(clap::Args)]
pub struct MaxPaymentArguments {
    #[command(flatten)]
    issuer: IssuerArguments,
    /// The largest amount of one payment, such as 100000.00
    #[arg(long, value_parser = check_amount_syntax, required_unless_present = "remove")]
    amount: Option<String>,
    /// Allow any amount again
    #[arg(long, conflicts_with = "amount")]
    remove: bool,
}

#[derive(clap::Args)]
pub struct FundingArguments {
    #[command(flatten)]
    amount: AmountArguments,
    /// An id instead of a sequence: each reference takes effect at most once
    #[arg(long, value_name = "TEXT", value_parser = Reference::parse_input, conflicts_with_all = ["sequence", "deadline"])]
    reference: Option<Reference>,
    /// The day to which the reference belongs. A rerun must keep it. Required on a network that forgets ids
    #[arg(long, value_name = "YYYY-MM-DD", requires = "reference")]
    business_date: Option<Day>,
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
        Command::Block(arguments) => {
            let blocks = Blocks {
                debits: !arguments.only_credits,
                credits: !arguments.only_debits,
            };
            set_blocks(arguments.issuer, blocks).await
        }
        Command::Unblock(arguments) => set_blocks(arguments, Blocks::default()).await,
        Command::SetMaxPayment(arguments) => set_max_payment(arguments).await,
        Command::Defund(arguments) => {
            send_amount(arguments, |_, currency, amount| Operation::Defund {
                issuer: currency.issuer,
                currency: currency.code,
                amount,
            })
            .await
        }
        Command::SetLimit(amount) => {
            let arguments = FundingArguments {
                amount,
                reference: None,
                business_date: None,
            };
            send_amount(arguments, |account, _, credit_limit| {
                Operation::SetCreditLimit {
                    account,
                    credit_limit,
                }
            })
            .await
        }
    }
}

pub async fn issue_funds(arguments: FundingArguments) -> Result<Exit> {
    send_amount(arguments, |account, _, amount| Operation::Issue {
        account,
        amount,
    })
    .await
}

pub async fn redeem_funds(arguments: FundingArguments) -> Result<Exit> {
    send_amount(arguments, |account, _, amount| Operation::Redeem {
        account,
        amount,
    })
    .await
}

async fn open_account(arguments: OpenArguments) -> Result<Exit> {
    let target = &arguments.target;
    let session = Session::open_config(&target.transaction.connection)?;
    // This read follows the changes, which may have added a currency or a member.
    let directory = session.get_reader().get_directory().await?;
    let currency = match (arguments.currency, &session.genesis.currencies[..]) {
        (Some(code), _) => code,
        (None, [currency]) => currency.code,
        (None, _) => bail!(UsageError(
            "the network has several currencies; pass --currency".into()
        )),
    };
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
    let (mut _lock, mut generated_key) = (None, None);
    let key = match arguments.public_key {
        Some(key) => key,
        // The ledger rejects the name, and a file with it would pass for that member's administrative key.
        None if session.genesis.find_member(&target.account).is_some() => {
            SecretKey::generate().get_public_key()
        }
        None => match session.keys.read_unlocked_key(target.account) {
            Some(key) => key,
            None => {
                let lock = (session.keys).lock_account(target.account, session.get_timeout());
                generated_key = _lock.insert(lock.await?).generate_first_key()?;
                read_public_key(&session.keys.get_key_path(target.account))?
            }
        },
    };
    let operation = Operation::OpenAccount {
        account: target.account,
        currency,
        key,
    };
    let exit = send_operation(&session, target, member, operation)
        .await
        .inspect_err(|_| delete_unsent_key(&session, generated_key.as_ref()))?;
    if let (Some(key), Exit::Rejected | Exit::Error) = (generated_key, exit) {
        warn_on_error(key.delete_file());
    }
    Ok(exit)
}

/// Deletes the key that a failed command has generated, unless a validator may have its transaction.
fn delete_unsent_key(session: &Session, key: Option<&GeneratedKey>) {
    if let Some(key) = key.filter(|_| !session.has_submitted()) {
        warn_on_error(key.delete_file());
    }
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

async fn rotate_key(mut arguments: RotateKeyArguments) -> Result<Exit> {
    let (name, connection) = (
        arguments.target.account,
        &arguments.target.transaction.connection,
    );
    let is_approving = arguments.approval.approve_with.is_some();
    if is_approving && arguments.public_key.is_none() {
        bail!(UsageError(
            "--approve-with needs the new key in --public-key".into()
        ));
    }
    let mut session = Session::open_config(connection)?;
    let pending_paths = session.keys.list_pending_paths(name);
    let mut lock = None;
    if !is_approving && (arguments.public_key.is_none() || !pending_paths.is_empty()) {
        lock = Some(
            session
                .keys
                .lock_account(name, session.get_timeout())
                .await?,
        );
        // The previous holder may have raised the high-water mark, or replaced the key of the credential.
        session = Session::open_config(connection)?;
    }
    let proof = session.read_account(name).await?;
    let account = &proof.account;
    let signer = if arguments.as_member {
        get_member(&session, account)?
    } else {
        name
    };
    let is_member = matches!(account.role, Role::Member { .. });
    let mut generated_key = None;
    if let Some(lock) = &lock {
        // An earlier rotation may have taken effect after its command ended.
        lock.promote_key(account.key)?;
    }
    let key = match (arguments.public_key, &lock) {
        (Some(key), _) => key,
        (None, Some(lock)) if arguments.approval.approval.is_none() => {
            // Otherwise the new file would pass for the key of an account that this client does not hold.
            session.keys.check_key_exists(signer)?;
            if is_member {
                lock.check_pending_key_count()?;
            }
            generated_key
                .insert(lock.generate_pending_key()?)
                .public_key
        }
        // An approval is valid only for the key that its signer has seen.
        (None, _) => match session.keys.list_pending_paths(name).first() {
            Some(path) => read_public_key(path)?,
            None => read_public_key(&session.keys.get_key_path(name))?,
        },
    };
    if is_member && !is_approving {
        print_revocation_delay(&session, "the credentials of the previous key");
    }
    arguments.target.transaction.omits_new_key = arguments.public_key.is_none();
    let report = send_or_approve(
        &session,
        (&arguments.target.transaction, &arguments.approval),
        signer,
        Operation::RotateKey { account: name, key },
    )
    .await
    .inspect_err(|_| delete_unsent_key(&session, generated_key.as_ref()))?;
    let mut settled_key = None;
    if let Some(receipt) = report.receipt.filter(|_| report.exit == Exit::Success)
        && let Operation::RotateKey { key, .. } = receipt.transaction.get_body().operation
    {
        settled_key = Some(key);
        // The key of an older rotation is in `proof`, or has been replaced.
        if let Some(lock) = &lock
            && receipt.proof.header.height > proof.certificate.statement.height
        {
            warn_on_error(lock.promote_key(key));
        }
    }
    match generated_key {
        Some(key) if report.exit == Exit::Unknown => print_diagnostic(format_args!(
            "both keys are kept, the new one as {}; later commands use the one that the ledger has",
            key.path.display()
        )),
        // The attempt was rejected or not sent, or an earlier one with another key has settled.
        Some(key)
            if report.exit != Exit::Success
                || settled_key.is_some_and(|settled| settled != key.public_key) =>
        {
            warn_on_error(key.delete_file());
        }
        // A member signs its own rotations, so every earlier attempt is signed with a replaced key.
        Some(key) if is_member && settled_key == Some(key.public_key) => {
            if let Some(lock) = &lock {
                warn_on_error(lock.supersede_pending_keys(key.public_key));
            }
        }
        _ => {}
    }
    Ok(report.exit)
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
    .map(|report| report.exit)
}

async fn send_amount(
    arguments: FundingArguments,
    create_operation: fn(AccountId, &Currency, u64) -> Operation,
) -> Result<Exit> {
    let AmountArguments {
        target,
        amount,
        approval,
    } = arguments.amount;
    let details = arguments.reference.map(|reference| PaymentDetails {
        reference: Some(reference),
        business_date: arguments.business_date,
        ..PaymentDetails::default()
    });
    send_in_currency(
        IssuerArguments { target, approval },
        details,
        |account, currency| {
            Ok(create_operation(
                account,
                currency,
                parse_amount_argument(&amount, currency)?,
            ))
        },
    )
    .await
}

async fn set_blocks(arguments: IssuerArguments, blocks: Blocks) -> Result<Exit> {
    send_in_currency(arguments, None, |account, _| {
        Ok(Operation::SetBlocks { account, blocks })
    })
    .await
}

async fn set_max_payment(
    MaxPaymentArguments { issuer, amount, .. }: MaxPaymentArguments,
) -> Result<Exit> {
    send_in_currency(issuer, None, |account, currency| {
        if account != currency.issuer {
            bail!("{account} is not an issuer, expected {}", currency.issuer);
        }
        let amount = amount
            .map(|text| parse_amount_argument(&text, currency))
            .transpose()?;
        Ok(Operation::SetMaxPayment { amount })
    })
    .await
}

/// Sends an operation in the currency of the target account. The issuer signs it, unless it is a `Defund`.
/// `details` are completed with the signer's namespace.
async fn send_in_currency(
    IssuerArguments { target, approval }: IssuerArguments,
    details: Option<PaymentDetails>,
    create_operation: impl FnOnce(AccountId, &Currency) -> Result<Operation>,
) -> Result<Exit> {
    let session = Session::open_config(&target.transaction.connection)?;
    let account = session.read_account(target.account).await?.account;
    let currency = session.get_currency(&account)?;
    let operation = create_operation(account.id, currency)?;
    let (signer, id_owner) = match (operation, account.role) {
        (Operation::Defund { .. }, Role::Customer { member, .. }) => (account.id, Some(member)),
        (Operation::Defund { .. }, _) => bail!("{} is not a settlement account", account.id),
        _ => (
            currency.issuer,
            session.genesis.find_currency_index(currency.code),
        ),
    };
    let details = details
        .zip(id_owner)
        .map(|(details, member)| PaymentDetails {
            member,
            namespace: operation.get_namespace().unwrap_or_default(),
            ..details
        });
    let arguments = (&target.transaction, &approval);
    Ok(
        send_or_approve_with_id(&session, arguments, signer, operation, details.as_ref())
            .await?
            .exit,
    )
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
    Ok(send_or_approve(session, arguments, signer, operation)
        .await?
        .exit)
}
