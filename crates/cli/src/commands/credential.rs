//! `vatrena credential`: a member issues and revokes the credentials of its systems.
//!
//! The certificate of each issued credential, without its key, is kept in the key directory, so that
//! the credential can be listed and revoked by name after its file has left the machine.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use vatrena_client::{Credential, CredentialCertificate, Grant, Scope, compute_revocation_delay};
use vatrena_keys::KeyDirectory;
use vatrena_keys::SigningKey;
use vatrena_node::key_file::write_private_file;
use vatrena_sender::output_file::write_file;
use vatrena_storage::read_bounded_text;
use vatrena_types::{AccountId, Operation};

use crate::output::{Exit, format_timestamp, print_diagnostic, print_line};
use crate::session::{ConnectionArguments, Instruction, Session};
use crate::transact::{TransactionArguments, send_instruction};

const RECORD_EXTENSION: &str = "crt";
const PRIVATE_KEY_MARKER: &str = "-----BEGIN PRIVATE KEY-----";
const DAY_MS: u64 = 86_400_000;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a credential for one of the member's systems; needs no network
    Issue(IssueArguments),
    /// Make every node refuse a credential and end its open calls; signed by the member bank
    Revoke(RevokeArguments),
    /// Print the terms of every credential that was issued from the key directory
    List(ConnectionArguments),
    /// Print the terms of a credential file
    Show { file: PathBuf },
}

#[derive(clap::Args)]
pub struct IssueArguments {
    /// The name of the system that will hold the credential
    name: AccountId,
    /// What it allows: submit, read-own or read-all, separated by commas
    #[arg(long, required = true, value_delimiter = ',')]
    scope: Vec<Scope>,
    /// The number of days until it expires
    #[arg(long, value_name = "DAYS", default_value_t = 365, value_parser = clap::value_parser!(u64).range(1..=36_500))]
    valid_days: u64,
    /// The file to create, with mode 600 [default: NAME.pem]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// The file of the member's next administrative key; the credential then survives the rotation to that key
    #[arg(long, value_name = "KEY")]
    also_sign_with: Option<PathBuf>,
    /// The member bank [default: the first one whose key is in the key directory]
    #[arg(long, value_name = "NAME")]
    member: Option<AccountId>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct RevokeArguments {
    /// The name under which the credential was issued from the key directory
    #[arg(required_unless_present_any = ["serial", "file"], conflicts_with_all = ["serial", "file", "member"])]
    name: Option<AccountId>,
    /// The credential's file, or its certificate alone
    #[arg(long, value_name = "FILE", conflicts_with_all = ["serial", "member"])]
    file: Option<PathBuf>,
    /// The credential's serial, which `credential list` prints
    #[arg(long, value_name = "NUMBER")]
    serial: Option<u64>,
    /// Accept a serial that was not issued from the key directory; a mistyped one revokes nothing
    #[arg(long, requires = "serial")]
    unrecorded: bool,
    /// With --serial, the member bank [default: the first one whose key is in the key directory]
    #[arg(long, value_name = "NAME")]
    member: Option<AccountId>,
    #[command(flatten)]
    transaction: TransactionArguments,
}

pub async fn run_command(command: Command) -> Result<Exit> {
    match command {
        Command::Issue(arguments) => issue_credential(arguments).await?,
        Command::Revoke(arguments) => return revoke_credential(arguments).await,
        Command::List(connection) => list_credentials(&Session::open_config(&connection)?.keys)?,
        Command::Show { file } => print_line(describe_grant(&read_grant(&file)?))?,
    }
    Ok(Exit::Success)
}

/// A signature of a pending key would let the credential survive the rotation to that key.
async fn load_admin_key(session: &Session, member: AccountId) -> Result<SigningKey> {
    let mut keys = session.keys.load_candidate_keys(member)?;
    if keys.len() > 1 {
        match session.read_account(member).await {
            Ok(proof) => return session.keys.load_key(member, proof.account.key),
            Err(error) => print_diagnostic(format_args!(
                "warning: cannot read which key of {member} is in force, so {} signs: {error:#}",
                keys[0].get_public_key()
            )),
        }
    }
    Ok(keys.swap_remove(0))
}

async fn issue_credential(arguments: IssueArguments) -> Result<()> {
    let session = Session::open_config(&arguments.connection)?;
    let member = session.select_member(arguments.member)?;
    let mut admin_keys = vec![load_admin_key(&session, member).await?];
    if let Some(path) = &arguments.also_sign_with {
        admin_keys.push(SigningKey::read_file(path)?);
    }
    let mut scopes = arguments.scope;
    scopes.sort_unstable();
    scopes.dedup();
    let now_ms = u64::try_from(jiff::Timestamp::now().as_millisecond())?;
    let grant = Grant {
        expires_at_ms: now_ms + arguments.valid_days * DAY_MS,
        scopes,
        ..Grant::create_unrestricted(session.chain_id, member)
    };
    let name = arguments.name;
    let record_path = get_record_path(&session.keys, name);
    ensure!(
        !record_path.exists(),
        "a credential named {name} was issued before, as {} records; choose another name",
        record_path.display()
    );
    let keys = session
        .keys
        .read_keyring(&[member])?
        .format_pem(grant.has_scope(Scope::ReadOwn));
    if keys.is_empty() {
        print_diagnostic(format_args!(
            "warning: {} does not exist, so the credential can neither send nor read encrypted details; \
             copy it here or, if {member} has none, run `vatrena member new-encryption-key`",
            session.keys.get_keyring_path(member).display()
        ));
    }
    let text = Credential::try_issue_pem(grant.clone(), &admin_keys)? + &keys;
    let (certificate, _) = text
        .split_once(PRIVATE_KEY_MARKER)
        .expect("the key follows the certificate");
    // The record comes first, so that no credential exists whose serial is unknown.
    write_file(&record_path, certificate.as_bytes())?;
    let path = arguments.out.unwrap_or(format!("{name}.pem").into());
    if let Err(error) = write_private_file(&path, &text) {
        std::fs::remove_file(&record_path)?;
        return Err(error).with_context(|| format!("cannot create {}", path.display()));
    }
    print_line(format_args!("{name}: {}", describe_grant(&grant)))?;
    print_line(format_args!(
        "{} is secret; give it only to that system",
        path.display()
    ))
}

async fn revoke_credential(arguments: RevokeArguments) -> Result<Exit> {
    let session = Session::open_config(&arguments.transaction.connection)?;
    let (member, serial) = identify_credential(&session, &arguments)?;
    let (_, key) = session.load_signer(member).await?;
    let instruction = Instruction {
        payer: member,
        operation: Operation::RevokeCredential { serial },
        details: None,
        remittance: &[],
    };
    print_revocation_delay(&session, "the credential");
    send_instruction(&session, &arguments.transaction, instruction, &key).await
}

pub fn compute_current_revocation_delay(session: &Session) -> std::time::Duration {
    compute_revocation_delay(&session.genesis, vatrena_node::get_unix_time_ms())
}

/// Explains why the outcome of a transaction that ends `credentials` takes long.
pub fn print_revocation_delay(session: &Session, credentials: &str) {
    let delay = compute_current_revocation_delay(session);
    print_diagnostic(format_args!(
        "this takes {delay:.0?}, after which even a node that is behind refuses {credentials}"
    ));
}

/// Returns the member and the serial. Credentials are issued offline, so the ledger accepts any
/// serial, and only a certificate shows that one exists.
fn identify_credential(session: &Session, arguments: &RevokeArguments) -> Result<(AccountId, u64)> {
    let record_path = arguments
        .name
        .map(|name| get_record_path(&session.keys, name));
    if let Some(path) = record_path.as_ref().or(arguments.file.as_ref()) {
        let grant = read_grant(path)?;
        ensure!(
            grant.chain_id == session.chain_id,
            "{} is for network {}, but the genesis file has chain id {}",
            path.display(),
            grant.chain_id,
            session.chain_id
        );
        return Ok((grant.member, grant.serial));
    }
    let member = session.select_member(arguments.member)?;
    let serial = arguments.serial.expect("clap requires it");
    if arguments.unrecorded {
        print_diagnostic(format_args!(
            "warning: nothing confirms that {member} has issued serial {serial}"
        ));
        return Ok((member, serial));
    }
    let is_match = |(_, grant): &(_, Grant)| {
        (grant.chain_id, grant.member, grant.serial) == (session.chain_id, member, serial)
    };
    ensure!(
        read_records(&session.keys)?.iter().any(is_match),
        "{} records no credential of {member} with serial {serial}, so nothing was revoked; \
         if it was issued elsewhere, pass its certificate with --file, or add --unrecorded",
        session.keys.0.display()
    );
    Ok((member, serial))
}

fn list_credentials(keys: &KeyDirectory) -> Result<()> {
    for (path, grant) in read_records(keys)? {
        let name = path.file_stem().unwrap_or_default().display();
        print_line(format_args!("{name}: {}", describe_grant(&grant)))?;
    }
    Ok(())
}

/// Reads the certificates that were issued from the key directory, in the order of their names.
fn read_records(keys: &KeyDirectory) -> Result<Vec<(PathBuf, Grant)>> {
    let entries = keys.0.read_dir();
    let mut paths = entries
        .and_then(|entries| {
            entries
                .map(|entry| Ok(entry?.path()))
                .collect::<Result<Vec<_>, _>>()
        })
        .with_context(|| format!("cannot read key directory {}", keys.0.display()))?;
    paths.retain(|path| path.extension() == Some(RECORD_EXTENSION.as_ref()));
    paths.sort();
    let read_record = |path: PathBuf| read_grant(&path).map(|grant| (path, grant));
    paths.into_iter().map(read_record).collect()
}

fn get_record_path(keys: &KeyDirectory, name: AccountId) -> PathBuf {
    keys.0.join(format!("{name}.{RECORD_EXTENSION}"))
}

fn read_grant(path: &Path) -> Result<Grant> {
    let parse_file = || -> Result<Grant> {
        let certificate = CredentialCertificate::parse_pem(&read_bounded_text(path)?)?;
        Ok(certificate.get_grant().clone())
    };
    parse_file().with_context(|| format!("cannot use {}", path.display()))
}

fn describe_grant(grant: &Grant) -> String {
    let scopes: Vec<_> = grant.scopes.iter().map(|scope| scope.as_str()).collect();
    format!(
        "member {}, serial {}, scope {}, expires {}",
        grant.member,
        grant.serial,
        scopes.join(","),
        format_timestamp(grant.expires_at_ms)
    )
}
