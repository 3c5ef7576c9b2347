//! `accounts.csv`: the customer accounts with which a ledger opens.
//!
//! ```text
//! account,member,currency,key,balance,credit_limit
//! alice,bank-a,EUR,3b6a27bc...8b59da29,1000000.00,0.00
//! ```
//!
//! `member` is a validator's name, `key` is hexadecimal and amounts are decimal. Each opening balance is
//! issued by the currency's issuer. The genesis file pins the file's bytes with `accounts_sha256`.

mod row_reader;

use std::fmt::Display;
use std::io::{self, BufRead, BufReader, Read, Seek, Write};

use foldhash::HashMap;
use sha2::{Digest as _, Sha256};
use vatrena_types::{
    AccountId, CurrencyCode, Digest, Directory, Genesis, PublicKey, Role, ValidatorIndex,
    format_amount, parse_amount,
};

use self::row_reader::{RowReader, Rows};
use crate::{AccountState, Ledger, LedgerError, Workers, salts};

/// About 600 million typical rows. The file is never in memory as a whole.
pub const MAX_FILE_BYTES: u64 = 64 << 30;
pub const MAX_LINE_BYTES: u64 = 64 << 10;
const BUFFER_BYTES: usize = 64 << 10;

const FILE_NAME: &str = "accounts.csv";

const COLUMNS: [&str; 6] = [
    "account",
    "member",
    "currency",
    "key",
    "balance",
    "credit_limit",
];
/// No valid row is shorter.
const MIN_ROW_BYTES: usize = 77;

#[derive(Debug, thiserror::Error)]
pub enum AccountsFileError {
    #[error("the genesis file requires {FILE_NAME} with SHA-256 {0}, but there is none")]
    Missing(Digest),
    #[error("{FILE_NAME} is present, but the genesis file has no accounts_sha256")]
    NotPinned,
    #[error("{FILE_NAME} has SHA-256 {actual}, but the genesis file requires {expected}")]
    DigestMismatch { actual: Digest, expected: Digest },
    #[error("{FILE_NAME} has no column {0}: expected the comma-separated header {header}", header = COLUMNS.join(","))]
    MissingColumn(&'static str),
    #[error("cannot read {FILE_NAME}: {0}")]
    Read(#[from] io::Error),
    #[error("cannot read {FILE_NAME}: it has more than {MAX_FILE_BYTES} bytes")]
    TooLarge,
    #[error("{FILE_NAME} line {0}: it has more than {MAX_LINE_BYTES} bytes")]
    LongLine(u64),
    #[error("{FILE_NAME} is malformed: {0}")]
    Syntax(csv::Error),
    #[error("{FILE_NAME} line {line}: {reason}")]
    Row { line: u64, reason: String },
    #[error(transparent)]
    Ledger(#[from] LedgerError),
}

/// One opening account. Amounts are in minor units.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AccountRow {
    pub account: AccountId,
    /// The name of the member's validator.
    pub member: AccountId,
    pub currency: CurrencyCode,
    pub key: PublicKey,
    pub balance: u64,
    pub credit_limit: u64,
}

/// Builds the contents of an accounts file.
#[derive(Debug)]
pub struct AccountsWriter {
    contents: Vec<u8>,
}

impl Default for AccountsWriter {
    fn default() -> Self {
        Self {
            contents: format!("{}\n", COLUMNS.join(",")).into_bytes(),
        }
    }
}

impl AccountsWriter {
    /// Appends `row`, whose currency has `decimals` decimal digits. No field needs quoting.
    pub fn write_row(&mut self, row: &AccountRow, decimals: u8) {
        let AccountRow {
            account,
            member,
            currency,
            key,
            ..
        } = row;
        let [balance, credit_limit] =
            [row.balance, row.credit_limit].map(|amount| format_amount(amount, decimals));
        writeln!(
            self.contents,
            "{account},{member},{currency},{key},{balance},{credit_limit}"
        )
        .expect("writing to a vector succeeds");
    }

    /// Returns the contents, and their digest for `accounts_sha256`.
    pub fn finish_file(self) -> (Vec<u8>, Digest) {
        let digest = compute_sha256(&self.contents);
        (self.contents, digest)
    }
}

/// Returns the value of `accounts_sha256` for a file; `sha256sum` prints the same.
pub fn compute_sha256(contents: &[u8]) -> Digest {
    Digest::hash_parts(&[contents])
}

/// Computes the SHA-256 of the bytes that pass through it.
struct HashingReader<R>(R, Sha256);

impl<R: Read> Read for HashingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.0.read(buffer)?;
        self.1.update(&buffer[..length]);
        Ok(length)
    }
}

fn check_digest(hasher: Sha256, expected: Digest) -> Result<(), AccountsFileError> {
    match Digest(hasher.finalize().into()) {
        actual if actual == expected => Ok(()),
        actual => Err(AccountsFileError::DigestMismatch { actual, expected }),
    }
}

/// Checks the limits and the digest of `file`.
fn check_file(file: impl Read, expected: Digest) -> Result<(), AccountsFileError> {
    let mut reader = BufReader::with_capacity(BUFFER_BYTES, HashingReader(file, Sha256::new()));
    let mut size_bytes = 0;
    for line in 1.. {
        let length = (&mut reader).take(MAX_LINE_BYTES + 1).skip_until(b'\n')?;
        size_bytes += length as u64;
        match length as u64 {
            0 => break,
            _ if size_bytes > MAX_FILE_BYTES => return Err(AccountsFileError::TooLarge),
            1..=MAX_LINE_BYTES => {}
            _ => return Err(AccountsFileError::LongLine(line)),
        }
    }
    check_digest(reader.into_inner().1, expected)
}

/// Checks `contents` against the genesis file and adds its accounts to `ledger`.
pub(crate) fn open_accounts(
    ledger: &mut Ledger,
    genesis: &Genesis,
    contents: Option<impl Read + Seek + Send>,
    workers: &Workers,
) -> Result<(), AccountsFileError> {
    let (mut contents, expected) = match (contents, genesis.accounts_sha256) {
        (None, None) => return Ok(()),
        (None, Some(expected)) => return Err(AccountsFileError::Missing(expected)),
        (Some(_), None) => return Err(AccountsFileError::NotPinned),
        (Some(contents), Some(expected)) => (contents, expected),
    };
    let size_bytes = contents.seek(io::SeekFrom::End(0))?;
    if size_bytes > MAX_FILE_BYTES {
        return Err(AccountsFileError::TooLarge);
    }
    contents.rewind()?;
    // Unused capacity takes no memory. If the system refuses that much, the vector grows instead.
    _ = ledger
        .accounts
        .try_reserve(size_bytes as usize / MIN_ROW_BYTES);
    let result = read_accounts(
        ledger,
        genesis,
        (&mut contents).take(size_bytes),
        expected,
        workers,
    );
    if !matches!(result, Ok(..=MAX_LINE_BYTES)) {
        // A wrong file or a long line explains more than the error that it has caused.
        contents.rewind()?;
        check_file(contents, expected)?;
    }
    result.map(drop)
}

/// Adds the accounts of each block of rows while the next one is read. Returns the size of the longest record.
fn read_accounts(
    ledger: &mut Ledger,
    genesis: &Genesis,
    contents: impl Read + Send,
    expected: Digest,
    workers: &Workers,
) -> Result<u64, AccountsFileError> {
    let (mut reader, parser) = (
        RowReader::read_header(contents)?,
        RowParser::new(ledger, genesis),
    );
    let (mut hasher, mut seed_hasher) = (Sha256::new(), salts::create_seed_hasher());
    let (first_index, mut lines) = (ledger.accounts.len(), Vec::new());
    let mut block = reader.read_block()?;
    while !block.bytes.is_empty() || !block.parts.is_empty() {
        let is_large = block.parts.len() > 1;
        let hash_block = || {
            workers.join_tasks(
                is_large,
                || hasher.update(&block.bytes),
                || seed_hasher.update(&block.bytes),
            )
        };
        let add_accounts = || {
            let parts = workers.map_parts(&block.parts, |rows| parser.parse_rows(rows));
            block
                .parts
                .iter()
                .zip(parts)
                .try_for_each(|(rows, accounts)| {
                    lines.extend(&rows.lines);
                    issue_balances(ledger, accounts?, &rows.lines)
                })
        };
        let (next_block, (_, result)) = workers.join_tasks(
            is_large,
            || reader.read_block(),
            || workers.join_tasks(is_large, hash_block, add_accounts),
        );
        block = result.and(next_block)?;
    }
    check_digest(hasher, expected)?;
    ledger
        .register_accounts(first_index, workers)
        .map_err(|index| AccountsFileError::Row {
            line: lines[index as usize - first_index],
            reason: LedgerError::DuplicateAccount(ledger.get_account(index).id).to_string(),
        })?;
    if ledger.get_directory().is_some() {
        salts::salt_opening_accounts(&mut ledger.accounts, seed_hasher, workers);
    }
    Ok(reader.get_max_record_bytes())
}

/// Appends `accounts`, and debits their balances to the issuers.
fn issue_balances(
    ledger: &mut Ledger,
    accounts: Vec<AccountState>,
    lines: &[u64],
) -> Result<(), AccountsFileError> {
    for (account, &line) in accounts.iter().zip(lines) {
        let currency = account.get_currency().expect("it is a customer's");
        let issuer = ledger
            .find_issuer(currency)
            .expect("the genesis file has the currency");
        let supply = &mut ledger.edit_account(issuer).balance;
        *supply = supply
            .checked_sub(account.balance)
            .filter(|&balance| balance != i64::MIN)
            .ok_or_else(|| AccountsFileError::Row {
                line,
                reason: format!("the {currency} balances exceed 2^63 - 1 minor units in total"),
            })?;
    }
    ledger.accounts.extend(accounts);
    Ok(())
}

struct RowParser<'a> {
    genesis: &'a Genesis,
    members: HashMap<&'a str, ValidatorIndex>,
    directory: Option<Directory>,
}

impl<'a> RowParser<'a> {
    fn new(ledger: &Ledger, genesis: &'a Genesis) -> Self {
        let names = genesis
            .validators
            .iter()
            .map(|validator| validator.name.as_str());
        Self {
            genesis,
            members: names
                .zip(ValidatorIndex::iter_below(genesis.validators.len()))
                .collect(),
            directory: ledger.get_directory().cloned(),
        }
    }

    fn parse_rows(&self, rows: &Rows) -> Result<Vec<AccountState>, AccountsFileError> {
        let mut accounts = Vec::with_capacity(rows.lines.len());
        for (line, fields) in rows.iter_rows() {
            accounts.push(
                self.parse_row(fields)
                    .map_err(|reason| AccountsFileError::Row { line, reason })?,
            );
        }
        Ok(accounts)
    }

    fn parse_row(
        &self,
        [account, member, currency, key, balance, credit_limit]: [&str; COLUMNS.len()],
    ) -> Result<AccountState, String> {
        let genesis = self.genesis;
        let id: AccountId = name_column("account", account.parse())?;
        if genesis.has_only_checked_ids() {
            name_column("account", id.check_normal_form())?;
        }
        let member = *self
            .members
            .get(member)
            .ok_or_else(|| format!("member {member:?} is not in the genesis file"))?;
        if let Some(directory) = &self.directory {
            name_column(
                "account",
                directory.check_ownership(genesis.validators[member].name, id),
            )?;
        }
        let currency = name_column("currency", currency.parse())?;
        let decimals = genesis
            .find_currency(currency)
            .ok_or_else(|| format!("currency {currency} is not in the genesis file"))?
            .decimals;
        let key: PublicKey = name_column("key", key.parse())?;
        if key.has_small_order() {
            return Err(format!(
                "key {key} has small order, so anyone can sign for it"
            ));
        }
        let balance = name_column("balance", parse_amount(balance, decimals))?;
        Ok(AccountState {
            balance: name_column("balance", i64::try_from(balance))?,
            credit_limit: name_column("credit_limit", parse_amount(credit_limit, decimals))?,
            ..AccountState::new(id, Role::Customer { member, currency }, key)
        })
    }
}

fn name_column<T>(column: &str, parsed: Result<T, impl Display>) -> Result<T, String> {
    parsed.map_err(|error| format!("column {column}: {error}"))
}
